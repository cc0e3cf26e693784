// Failures as exceptions, whose text is fit to show to a user.
#pragma once

#include <fmt/format.h>

#include <cerrno>
#include <stdexcept>
#include <system_error>
#include <utility>

namespace nearwire::base {

// Throws std::runtime_error.
template <typename... Args>
[[noreturn]] void fail(fmt::format_string<Args...> what, Args&&... args) {
  throw std::runtime_error(fmt::format(what, std::forward<Args>(args)...));
}

// Throws std::system_error for errno: "WHAT: No such file or directory".
template <typename... Args>
[[noreturn]] void fail_errno(fmt::format_string<Args...> what, Args&&... args) {
  const int error = errno;
  throw std::system_error(error, std::generic_category(), fmt::format(what, std::forward<Args>(args)...));
}

// Returns a system call's result, or throws as fail_errno does if it is negative.
template <typename Result, typename... Args>
Result check(Result result, fmt::format_string<Args...> what, Args&&... args) {
  if (result < 0) fail_errno(what, std::forward<Args>(args)...);
  return result;
}

}  // namespace nearwire::base
