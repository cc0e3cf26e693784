#include "guest/sys/descriptors.hpp"

#include <fcntl.h>
#include <sys/resource.h>

#include <algorithm>

#include "guest/sys/standard_numbers.hpp"

namespace nearwire::guest {

namespace {

// Every fork copies the kernel's table up to the highest open descriptor. That adds 12 us at this height, and
// 78 us at 19,000 (journal/private-descriptors.md).
constexpr rlim_t kUsualTop = 4096;
constexpr rlim_t kMostPrivate = 640;
// Under a lower limit the program needs every descriptor itself.
constexpr rlim_t kLeastLimit = 256;
// How many numbers must be free below the guest's own, for it to take any that the program could use.
constexpr long kHeadroom = 32;

File private_file{0, File::Kind::kPrivate, Path::kSlow, false, false, -1, 0, {}, {}, nullptr};
int limit = 0;
int lowest_private = kMaxDescriptors;
int highest_private = -1;
Atomic<uint32_t> attempts;
Atomic<long> highest_made;  // of the program's descriptors, as far as the guest has seen
// The soft limit when the guest last took a descriptor under it, or 0.
Atomic<long> limit_above_private;
// kHeadroom below those that the guest has taken under the soft limit since it last gave way, or 0.
Atomic<long> start_of_headroom;
// Likewise the lowest soft limit above which it has taken any.
Atomic<long> limit_below_private;
// Where the last brief copy came from, and the lowest number that it could have got.
Atomic<long> brief_from;
Atomic<long> brief_to;

// Only while the process has one thread, since another could see the limit raised, or set its own meanwhile.
long copy_above_soft_limit(int descriptor, const rlimit& limits) {
  const rlimit raised{std::min(limits.rlim_max, limits.rlim_cur + kMostPrivate), limits.rlim_max};
  rlimit programs{};
  if (sys(SYS_prlimit64, 0, RLIMIT_NOFILE, &raised, &programs) != 0) return -1;
  const long copy = sys(SYS_fcntl, descriptor, F_DUPFD_CLOEXEC, limits.rlim_cur);
  rlimit displaced = raised;
  sys(SYS_prlimit64, 0, RLIMIT_NOFILE, &programs, &displaced);
  // Another process has set the limit in between.
  if (displaced.rlim_cur != raised.rlim_cur || displaced.rlim_max != raised.rlim_max)
    sys(SYS_prlimit64, 0, RLIMIT_NOFILE, &displaced, nullptr);
  const auto soft = static_cast<long>(limits.rlim_cur);
  if (const long lowest = limit_below_private.load(); copy >= 0 && (lowest == 0 || soft < lowest))
    limit_below_private.store(soft);
  return copy;
}

rlim_t top_for_private(long lowest_free, rlim_t soft) {
  const long in_use = std::max({long{limit}, lowest_free, highest_made.load()});
  return std::min(soft, std::max<rlim_t>(kUsualTop, 4 * in_use));
}

// The number that `descriptor` was made with shows how far up the program has come, since it is as a rule the
// lowest that was free.
long copy_below_soft_limit(int descriptor, rlim_t soft) {
  if (soft < kLeastLimit) return -1;
  const bool was_moved =
      brief_to.load() != 0 && descriptor >= brief_to.load() && file_at(descriptor) == nullptr;
  const long made_with = was_moved ? brief_from.load() : descriptor;
  const rlim_t top = top_for_private(made_with, soft);
  for (const rlim_t band : {std::min(top / 8, kMostPrivate), top / 2}) {
    const auto first = static_cast<long>(top - band);
    if (band == top / 2 && has_program_reached(first - kHeadroom)) break;
    const bool has_headroom = is_a(File::Kind::kPrivate, descriptor) || made_with + kHeadroom <= first;
    const long copy = has_headroom ? sys(SYS_fcntl, descriptor, F_DUPFD_CLOEXEC, first) : -1;
    if (copy < 0) continue;
    if (!is_in_headroom(first - kHeadroom)) start_of_headroom.store(first - kHeadroom);
    limit_above_private.store(static_cast<long>(std::min<rlim_t>(soft, kMaxDescriptors)));
    return copy;
  }
  return -1;
}

long copy_out_of_the_way(int descriptor) {
  attempts.fetch_add(1);
  rlimit limits{};
  if (sys(SYS_prlimit64, 0, RLIMIT_NOFILE, nullptr, &limits) != 0) return -1;
  const bool fits_above = limits.rlim_cur <= kUsualTop && limits.rlim_cur < limits.rlim_max;
  const long copy =
      fits_above && *channel::single_threaded != 0 ? copy_above_soft_limit(descriptor, limits) : -1;
  return copy >= 0 ? copy : copy_below_soft_limit(descriptor, limits.rlim_cur);
}

long copy_high_between(long descriptor, long above, long below) {
  long copy = -1;
  for (long number = below - 1; number > above && copy < 0; number -= 1 + (below - number) / kHeadroom)
    copy = sys(SYS_fcntl, descriptor, F_DUPFD_CLOEXEC, number);
  return copy;
}

int enter_as_private(long result) {
  if (result < 0) return -1;
  const int placed = static_cast<int>(result);
  if (!make_room_in_table(placed)) {
    sys(SYS_close, placed);
    return -1;
  }
  set_file_at(placed, &private_file);
  lowest_private = std::min(lowest_private, placed);
  highest_private = std::max(highest_private, placed);
  return placed;
}

}  // namespace

long soft_limit() {
  rlimit limits{};
  sys(SYS_prlimit64, 0, RLIMIT_NOFILE, nullptr, &limits);
  return static_cast<long>(std::min<rlim_t>(limits.rlim_cur, kMaxDescriptors));
}

int descriptor_limit() {
  return limit;
}

void raise_descriptor_limit(int descriptor) {
  limit = std::max(limit, std::min(descriptor + 1, kMaxDescriptors));
}

long brief_copy(int descriptor) {
  constexpr long kMostAtOnce = 16;
  const long first = static_cast<long>(top_for_private(descriptor, soft_limit())) - kMostAtOnce;
  brief_from.store(descriptor);
  if (descriptor >= first) return -1;
  brief_to.store(first);
  return sys(SYS_fcntl, descriptor, F_DUPFD_CLOEXEC, first);
}

int private_copy(int descriptor) {
  return enter_as_private(copy_out_of_the_way(descriptor));
}

int private_copy_anywhere(int descriptor) {
  if (const int copy = private_copy(descriptor); copy >= 0) return copy;
  const GuestTakesNumbers taking;
  const long soft = soft_limit();
  const int copy = enter_as_private(copy_high_between(descriptor, kStandardNumbers - 1, soft));
  if (copy >= 0) limit_above_private.store(soft);
  return copy;
}

// It moves by itself, so the others need not give way for it.
void keep_program_file(int descriptor) {
  program_file = private_copy(descriptor);
  forget_headroom();
}

// At the highest number of all it is never skipped, and EMFILE has it given up.
void move_program_file() {
  const long soft = soft_limit();
  long wanted = std::min(soft - 1, 4L * program_file);
  while (wanted > program_file && is_a(File::Kind::kPrivate, wanted)) --wanted;
  if (wanted <= program_file) return;
  int other = enter_as_private(sys(SYS_fcntl, program_file, F_DUPFD_CLOEXEC, wanted));
  if (other < 0) return;
  limit_above_private.store(soft);
  other = __atomic_exchange_n(&program_file, other, __ATOMIC_SEQ_CST);
  close_private(other);
}

int make_private(long descriptor) {
  if (descriptor < 0) return -1;
  int placed = private_copy(static_cast<int>(descriptor));
  sys(SYS_close, descriptor);
  if (has_program_reached_headroom()) close_private(placed);
  return placed;
}

void close_private(int& descriptor) {
  const int closing = descriptor;
  if (closing < 0) return;
  descriptor = -1;
  set_file_at(closing, nullptr);
  sys(SYS_close, closing);
}

int count_private_under_limit() {
  const long soft = soft_limit();
  int count = 0;
  for (int own = next_private(0); own >= 0 && own < soft; own = next_private(own + 1)) ++count;
  return count;
}

// The kernel gives out the lowest free number, so the highest are the last to go.
bool has_free_numbers(size_t count) {
  pollfd highest[256];
  size_t found = 0;
  for (long number = soft_limit() - 1; number >= 0 && found < count; --number) {
    if (!is_a(File::Kind::kPrivate, number)) highest[found++] = {static_cast<int>(number), 0, 0};
  }
  return found == count && sys(SYS_poll, highest, count, 0) >= 0 &&
         std::all_of(highest, highest + count, [](const pollfd& entry) { return entry.revents == POLLNVAL; });
}

long highest_programs_descriptor() {
  return highest_made.load();
}

void note_programs_descriptor(long descriptor) {
  if (descriptor > highest_made.load()) highest_made.store_release(descriptor);
}

// A free number further down may be a mere hole, and the guest would have to give way again at once.
bool has_program_reached(long number) {
  return !is_a(File::Kind::kPrivate, number) && sys(SYS_fcntl, number, F_GETFD) >= 0;
}

bool is_in_headroom(long descriptor) {
  const long start = start_of_headroom.load();
  return start != 0 && descriptor >= start;
}

bool is_near_program_file(long descriptor) {
  return program_file >= 0 && descriptor + kHeadroom >= program_file;
}

bool is_near_those_above_limit(long descriptor) {
  const long lowest = limit_below_private.load();
  return lowest != 0 && descriptor + kHeadroom >= lowest && soft_limit() > lowest;
}

void forget_headroom() {
  limit_below_private.store(0);
  start_of_headroom.store(0);
}

bool may_be_near_limit() {
  constexpr long kFar = 1024;
  const long soft = limit_above_private.load();
  return soft != 0 && std::max<long>(highest_made.load(), limit) + kFar > soft;
}

bool may_be_at_limit() {
  return may_be_near_limit() && sys(SYS_fcntl, limit_above_private.load() - 1, F_GETFD) >= 0;
}

long lowest_free_number() {
  const GuestTakesNumbers taking;
  const long spare = sys(SYS_eventfd2, 0, O_CLOEXEC);
  if (spare >= 0) sys(SYS_close, spare);
  return spare;
}

int take_free_number(long below) {
  const GuestTakesNumbers taking;
  const long lowest = sys(SYS_eventfd2, 0, O_CLOEXEC);
  if (lowest < 0) return -1;
  const long copy = copy_high_between(lowest, lowest, below);
  if (copy >= 0) sys(SYS_close, lowest);
  return enter_as_private(copy >= 0 ? copy : lowest);
}

bool has_program_reached_headroom() {
  const long start = start_of_headroom.load();
  return start != 0 && has_program_reached(start);
}

uint32_t private_attempts() {
  return attempts.load();
}

int next_private(uint32_t first) {
  for (long descriptor = std::max<long>(first, lowest_private); descriptor <= highest_private; ++descriptor) {
    if (file_at(descriptor) == &private_file) return static_cast<int>(descriptor);
  }
  return -1;
}

}  // namespace nearwire::guest
