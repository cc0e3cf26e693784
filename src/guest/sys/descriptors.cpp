#include "guest/sys/descriptors.hpp"

#include <fcntl.h>
#include <sys/resource.h>

#include <algorithm>

namespace nearwire::guest {

namespace {

// The kernel's table grows to the highest descriptor, and every fork copies it.
constexpr rlim_t kHighestPrivate = 32768;
constexpr rlim_t kMostPrivate = 640;
// Under a lower hard limit the program needs every descriptor itself.
constexpr rlim_t kLeastLimit = 256;

File private_file{0, File::Kind::kPrivate, Path::kSlow, -1, 0, {}, {}, nullptr};
int limit = 0;
int lowest_private = kMaxDescriptors;
int highest_private = -1;

}  // namespace

int descriptor_limit() {
  return limit;
}

void raise_descriptor_limit(int descriptor) {
  limit = std::max(limit, std::min(descriptor + 1, kMaxDescriptors));
}

// Where the hard limit allows, the copy lies above the soft one, and takes nothing from the program.
int private_copy(int descriptor) {
  rlimit limits{};
  if (sys(SYS_prlimit64, 0, RLIMIT_NOFILE, nullptr, &limits) != 0 || limits.rlim_max < kLeastLimit) return -1;
  const rlim_t top = std::min(limits.rlim_max, kHighestPrivate);
  const rlimit raised{top, limits.rlim_max};
  if (limits.rlim_cur < top) sys(SYS_prlimit64, 0, RLIMIT_NOFILE, &raised, nullptr);
  const long result = sys(SYS_fcntl, descriptor, F_DUPFD_CLOEXEC, top - std::min(top / 8, kMostPrivate));
  if (limits.rlim_cur < top) sys(SYS_prlimit64, 0, RLIMIT_NOFILE, &limits, nullptr);
  if (result < 0) return -1;
  const int placed = static_cast<int>(result);
  if (!make_room_in_table(placed)) return sys(SYS_close, placed), -1;
  set_file_at(placed, &private_file);
  lowest_private = std::min(lowest_private, placed);
  highest_private = std::max(highest_private, placed);
  return placed;
}

int make_private(long descriptor) {
  if (descriptor < 0) return -1;
  const int placed = private_copy(static_cast<int>(descriptor));
  sys(SYS_close, descriptor);
  return placed;
}

void make_room_for_private(int open) {
  if (highest_private >= 0 || *channel::single_threaded == 0) return;
  int copy = private_copy(open);
  close_private(copy);
}

void close_private(int& descriptor) {
  const int closing = descriptor;
  if (closing < 0) return;
  descriptor = -1;
  set_file_at(closing, nullptr);
  sys(SYS_close, closing);
}

bool takes_programs_descriptors() {
  rlimit limits{};
  const int lowest = next_private(0);
  return lowest >= 0 && sys(SYS_prlimit64, 0, RLIMIT_NOFILE, nullptr, &limits) == 0 &&
         static_cast<rlim_t>(lowest) < limits.rlim_cur;
}

int next_private(uint32_t first) {
  for (long descriptor = std::max<long>(first, lowest_private); descriptor <= highest_private; ++descriptor) {
    if (file_at(descriptor) == &private_file) return static_cast<int>(descriptor);
  }
  return -1;
}

}  // namespace nearwire::guest
