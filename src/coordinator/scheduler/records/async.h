// Work that the scheduler has done elsewhere.
#pragma once

#include <functional>
#include <stop_token>
#include <variant>

#include "coordinator/records.h"

namespace loomsplit::coordinator {

template <class T>
using Result = std::variant<T, Problem>;
template <class T>
using Done = std::function<void(Result<T>)>;

/// What `work` gives, or what it throws.
auto result_of(const auto& work) -> Result<decltype(work())> {
  try {
    return work();
  } catch (const Error& error) {
    return Problem{error.kind(), error.what()};
  } catch (const std::exception& error) {
    return Problem{ErrorKind::internal, error.what()};
  }
}

/// Its tokens are stopped when it is replaced or destroyed.
class CancelScope {
 public:
  CancelScope() = default;
  CancelScope(CancelScope&&) = default;
  CancelScope& operator=(CancelScope&& other) noexcept {
    source_.swap(other.source_);
    other.source_.request_stop();
    return *this;
  }
  ~CancelScope() { source_.request_stop(); }

  std::stop_token token() const { return source_.get_token(); }

 private:
  std::stop_source source_;
};

/// For whom a graph is read or compiled.
struct Requester {
  std::string user;
  std::stop_token stop;     ///< Once nobody wants the result.
  bool is_restart = false;  ///< The run has had its turn already.
};

}  // namespace loomsplit::coordinator
