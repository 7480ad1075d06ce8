#pragma once

#include <exception>
#include <new>
#include <system_error>

#include "base/error.h"

namespace loomsplit {

/// Whether the system refused memory or a thread.
inline bool is_shortage(const std::exception_ptr& thrown) {
  try {
    if (thrown) std::rethrow_exception(thrown);
    return false;
  } catch (const std::bad_alloc&) {
    return true;
  } catch (const std::system_error& error) {
    return error.code() == std::errc::resource_unavailable_try_again || error.code() == std::errc::not_enough_memory;
  } catch (const std::exception&) {
    return false;
  }
}

/// What `work` gives. A shortage becomes `unavailable`, since it is no bug and may pass.
auto unless_short(const auto& work) {
  try {
    return work();
  } catch (const std::exception&) {
    if (!is_shortage(std::current_exception())) throw;
    fail(ErrorKind::unavailable, "the coordinator is short of memory or threads");
  }
}

}  // namespace loomsplit
