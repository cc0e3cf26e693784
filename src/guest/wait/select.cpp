// select, as a poll.
#include <fcntl.h>
#include <sys/time.h>

#include <algorithm>

#include "guest/socket/readiness.hpp"
#include "guest/wait/poll.hpp"

namespace nearwire::guest {
namespace {

constexpr int kSets = 3;
constexpr short kAsked[kSets] = {POLLIN, POLLOUT, POLLPRI};
constexpr uint32_t kCounted[kSets] = {POLLIN | kAlwaysReported, POLLOUT | POLLERR, POLLPRI};

int64_t timeout_of(const Call& call) {
  if (call.number == SYS_pselect6) return read_timeout(pointer<timespec>(call.arg[4]));
  timeval timeout{};
  if (call.arg[4] == 0) return Deadline::kNever;
  if (!copy(&timeout, pointer<void>(call.arg[4]), sizeof timeout)) return -EFAULT;
  if (timeout.tv_sec < 0 || timeout.tv_usec < 0) return -EINVAL;
  return Deadline::duration(timeout.tv_sec + timeout.tv_usec / 1000000,
                            timeout.tv_usec % 1000000 * kMicrosecond);
}

uint64_t* set_of(const Call& call, int set) {
  return pointer<uint64_t>(call.arg[1 + set]);
}

bool read_sets(const Call& call, int limit, PollList& list) {
  for (int base = 0; base < limit; base += 64) {
    uint64_t bits[kSets] = {};
    for (int set = 0; set < kSets; ++set) {
      if (set_of(call, set) != nullptr && !copy(&bits[set], set_of(call, set) + base / 64, sizeof bits[set]))
        return false;
    }
    for (uint64_t any = bits[0] | bits[1] | bits[2]; any != 0 && base + __builtin_ctzll(any) < limit;
         any &= any - 1) {
      const int bit = __builtin_ctzll(any);
      int events = 0;
      for (int set = 0; set < kSets; ++set) events |= (bits[set] >> bit & 1) != 0 ? kAsked[set] : 0;
      list.entries[list.count++] = {base + bit, static_cast<short>(events), 0};
    }
  }
  return true;
}

long write_sets(const Call& call, int limit, const PollList& list) {
  long ready = 0;
  size_t next = 0;
  for (int base = 0; base < limit; base += 64) {
    uint64_t bits[kSets] = {};
    for (; next < list.count && list.notes[next].descriptor < base + 64; ++next) {
      for (int set = 0; set < kSets; ++set) {
        if ((list.notes[next].events & kAsked[set]) == 0 || (list.entries[next].revents & kCounted[set]) == 0)
          continue;
        bits[set] |= uint64_t{1} << (list.notes[next].descriptor - base);
        ++ready;
      }
    }
    for (int set = 0; set < kSets; ++set) {
      if (set_of(call, set) != nullptr && !copy(set_of(call, set) + base / 64, &bits[set], sizeof bits[set]))
        return -EFAULT;
    }
  }
  return ready;
}

// Programs pass their descriptor limit with sets of FD_SETSIZE, and count on the kernel to read no further
// than its table reaches. The guest's own descriptors have stretched that table.
int effective_limit(long asked) {
  const int table = std::max(FD_SETSIZE, 1 << (32 - __builtin_clz(descriptor_limit() | 1)));
  int limit = std::min(static_cast<int>(asked), kMaxDescriptors);
  if (limit > table && sys(SYS_fcntl, limit - 1, F_GETFD) < 0) limit = table;
  return limit;
}

}  // namespace

long select_descriptors(const Call& call) {
  const int64_t timeout = timeout_of(call);
  const void* signal_mask = nullptr;
  if (call.number == SYS_pselect6 && call.arg[5] != 0 &&
      !copy(&signal_mask, pointer<void>(call.arg[5]), sizeof signal_mask)) {
    return kPass;
  }
  if (timeout < 0 || static_cast<int>(call.arg[0]) < 0) return kPass;
  const int limit = effective_limit(call.arg[0]);
  PollList list(limit);
  if (!list.has_memory() || !read_sets(call, limit, list)) return kPass;
  if (limit == static_cast<int>(call.arg[0]) && !list.has_followed_files()) return kPass;
  Deadline deadline(timeout);
  const long result = list.wait(deadline, signal_mask, true);
  if (call.arg[4] != 0 && deadline.has_started()) {
    timespec remaining = to_timespec(deadline.remaining());
    if (call.number == SYS_select) remaining.tv_nsec /= kMicrosecond;
    copy(pointer<void>(call.arg[4]), &remaining, sizeof remaining);
  }
  if (result < 0) return result;
  const auto is_closed = [](const pollfd& entry) { return entry.revents == POLLNVAL; };
  return std::any_of(list.entries, list.entries + list.count, is_closed) ? -EBADF
                                                                         : write_sets(call, limit, list);
}

}  // namespace nearwire::guest
