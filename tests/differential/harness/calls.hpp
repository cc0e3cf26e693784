// Short forms of the calls that cases and generated sequences make.
#pragma once

#include <poll.h>
#include <sys/socket.h>

#include <cerrno>
#include <chrono>
#include <cstdint>
#include <functional>
#include <ostream>
#include <string>

namespace nearwire::differential {

// A call's result in the kernel's form: a count, or -errno.
struct Outcome {
  long value;
  bool operator==(const Outcome&) const = default;
};
std::ostream& operator<<(std::ostream& out, Outcome outcome);

inline Outcome outcome_of(long result) {
  return {result == -1 ? -errno : result};
}

// Returns `result`, and throws if a call that only sets the scene has failed.
int must(long result, const char* what);

inline constexpr int kIn = POLLIN, kOut = POLLOUT, kPri = POLLPRI, kRdHup = POLLRDHUP, kHup = POLLHUP,
                     kErr = POLLERR;

// What poll reports.
int mask(int socket, int events = kIn | kOut | kPri | kRdHup, int timeout_ms = 0);
// The integer that an ioctl or a socket option gives, or -1.
int ioctl_value(int socket, unsigned long request);
int option(int socket, int name, int level = SOL_SOCKET);

template <typename Value>
void set_option(int socket, int name, Value value, int level = SOL_SOCKET) {
  must(setsockopt(socket, level, name, &value, sizeof value), "setsockopt");
}
void set_nonblocking(int socket, bool nonblocking = true);
// Closes with linger {1,0}.
void close_with_reset(int socket);

int file_with(std::string_view bytes);

// The end of a page that can be used, and the start of one that cannot.
char* edge_of_memory();

// The bytes from `offset` on of an endless stream that repeats at no power of two.
std::string pattern(size_t size, uint64_t offset = 0);

// A case that takes longer has hung. An emulated machine, which is many times slower, sets
// NEARWIRE_HANG_SECONDS.
unsigned hang_seconds();

// Tries `condition` until it holds. False if it never did within `limit`.
bool eventually(const std::function<bool()>& condition,
                std::chrono::milliseconds limit = std::chrono::seconds(hang_seconds() / 3));

}  // namespace nearwire::differential
