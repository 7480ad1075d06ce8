#pragma once

#include <fmt/core.h>

#include <cstdint>
#include <stdexcept>
#include <string>
#include <utility>

namespace loomsplit {

/// What the caller can do about an error. The API maps each kind to an HTTP status, and Python to an exception.
enum class ErrorKind : uint8_t {
  invalid,      ///< The request or data is wrong; repeating it won't help.
  not_found,    ///< There is no such thing, or it belongs to someone else.
  denied,       ///< The credentials are missing or wrong.
  refused,      ///< A limit is reached: a full queue, a full disk.
  unavailable,  ///< Something didn't answer. The outcome is unknown, and a retry may succeed.
  run_failed,   ///< The user's program failed, as with an index out of range.
  internal,     ///< A bug in Loomsplit.
};

class Error : public std::runtime_error {
 public:
  Error(ErrorKind kind, const std::string& message) : std::runtime_error(message), kind_(kind) {}
  ErrorKind kind() const { return kind_; }

 private:
  ErrorKind kind_;
};

template <class... Args>
[[noreturn]] void fail(ErrorKind kind, fmt::format_string<Args...> format, Args&&... args) {
  throw Error(kind, fmt::format(format, std::forward<Args>(args)...));
}

/// Rejects bad input.
template <class... Args>
void require(bool ok, fmt::format_string<Args...> format, Args&&... args) {
  if (!ok) [[unlikely]] {
    fail(ErrorKind::invalid, format, std::forward<Args>(args)...);
  }
}

/// Checks an invariant, in every build.
template <class... Args>
void ensure(bool ok, fmt::format_string<Args...> format, Args&&... args) {
  if (!ok) [[unlikely]] {
    fail(ErrorKind::internal, format, std::forward<Args>(args)...);
  }
}

}  // namespace loomsplit
