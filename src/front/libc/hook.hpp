// The libc front end: each hook turns a libc call into the system call that it stands for. A call that is not
// the guest's business goes to the next definition of the name, so other preloaded libraries keep working.
#pragma once

#include <pthread.h>
#include <sys/single_threaded.h>

#include <cerrno>

#include "guest/sys/kernel.hpp"

// Defines a function that is exported as `name`, whatever libc's headers declare under that name.
#define NEARWIRE_HOOK(result, name, parameters)                                       \
  extern "C" [[gnu::visibility("default")]] result hook_##name parameters asm(#name); \
  extern "C" result hook_##name parameters

// Another name that libc exports for the same function, which is hooked in the same file.
#define NEARWIRE_ALIAS(alias, name) \
  asm(".globl " #alias "\n.type " #alias ", @function\n.set " #alias ", " #name)

// The definition that `name`'s hook hides.
#define NEARWIRE_NEXT(name) reinterpret_cast<decltype(&hook_##name)>(NEARWIRE_NEXT_ADDRESS(#name))
#define NEARWIRE_NEXT_ADDRESS(name)                                                                      \
  ({                                                                                                     \
    [[gnu::section("nearwire_next"), gnu::used]] static ::nearwire::preload::Next hidden{name, nullptr}; \
    hidden.get();                                                                                        \
  })

// The body of a hook that stands for one system call.
#define NEARWIRE_FORWARD(how, name, arguments, ...)                             \
  const ::nearwire::guest::Call call = ::nearwire::guest::call_of(__VA_ARGS__); \
  if (!::nearwire::guest::concerns(call)) return NEARWIRE_NEXT(name) arguments; \
  return ::nearwire::preload::how(call)

namespace nearwire::preload {

// All are looked up at load. A library that starts before this one may need one sooner.
struct alignas(16) Next {
  const char* name;
  void* address;

  void* get() { return address != nullptr ? address : look_up(); }
  void* look_up();
};

// Has libc tell the guest of every fork. Does nothing the second time.
void watch_forks();

// Converts to the result type of any hook.
struct Result {
  long value;

  operator int() const { return static_cast<int>(value); }  // NOLINT(google-explicit-constructor)
  operator long() const { return value; }                   // NOLINT(google-explicit-constructor)
};

inline Result with_errno(long result) {
  constexpr long kLastError = -4095;
  if (result >= 0 || result < kLastError) return {result};
  errno = static_cast<int>(-result);
  return {-1};
}

inline Result plain(const guest::Call& call) {
  return with_errno(guest::dispatch(call));
}

inline Result cancellable(const guest::Call& call) {
  if (__libc_single_threaded == 0) pthread_testcancel();
  return plain(call);
}

}  // namespace nearwire::preload
