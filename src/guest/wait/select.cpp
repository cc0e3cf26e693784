// select, as a poll.
#include <fcntl.h>
#include <sys/time.h>

#include <algorithm>
#include <array>
#include <bit>
#include <optional>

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

using Bits = std::array<uint64_t, kSets>;

// One word of each set. Empty if any is bad.
std::optional<Bits> read_word(const Call& call, int base) {
  Bits bits{};
  for (int set = 0; set < kSets; ++set) {
    if (set_of(call, set) != nullptr && !copy(&bits[set], set_of(call, set) + base / 64, sizeof bits[set]))
      return {};
  }
  return bits;
}

// Visits each descriptor below `limit` that is in a set, with the events that it is asked for. False if a set
// is bad.
template <typename Visit>
bool for_each_asked(const Call& call, int first, int limit, Visit&& visit) {
  for (int base = first; base < limit; base += 64) {
    const std::optional<Bits> bits = read_word(call, base);
    if (!bits) return false;
    for (uint64_t any = (*bits)[0] | (*bits)[1] | (*bits)[2]; any != 0 && base + __builtin_ctzll(any) < limit;
         any &= any - 1) {
      const int bit = __builtin_ctzll(any);
      int events = 0;
      for (int set = 0; set < kSets; ++set) events |= ((*bits)[set] >> bit & 1) != 0 ? kAsked[set] : 0;
      visit(base + bit, static_cast<uint16_t>(events));
    }
  }
  return true;
}

long write_sets(const Call& call, int limit, const PollList& list) {
  long ready = 0;
  size_t next = 0;
  for (int base = 0; base < limit; base += 64) {
    uint64_t bits[kSets] = {};
    for (; next < list.count && list.entries[next].descriptor < base + 64; ++next) {
      for (int set = 0; set < kSets; ++set) {
        if ((list.entries[next].events & kAsked[set]) == 0 ||
            (list.entries[next].revents & kCounted[set]) == 0)
          continue;
        bits[set] |= uint64_t{1} << (list.entries[next].descriptor - base);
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
// than its table reaches. The guest's own descriptors have stretched that table. So this takes it to reach
// only as far as the program's own descriptors need: those that the guest follows, and any that is open and
// in a set.
int effective_limit(const Call& call) {
  const auto table_for = [](int descriptor) { return static_cast<int>(std::bit_ceil(descriptor + 1U)); };
  const auto is_programs = [](int descriptor) {
    return !is_a(File::Kind::kPrivate, descriptor) && sys(SYS_fcntl, descriptor, F_GETFD) >= 0;
  };
  const int asked = std::min(static_cast<int>(call.arg[0]), kMaxDescriptors);
  int table = std::max(FD_SETSIZE, table_for(std::max(descriptor_limit() - 1, 0)));
  if (asked <= table || is_programs(asked - 1)) return asked;
  for_each_asked(call, table, asked, [&](int descriptor, uint16_t /*events*/) {
    if (descriptor >= table && is_programs(descriptor)) table = table_for(descriptor);
  });
  return std::min(asked, table);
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
  const int limit = effective_limit(call);
  PollList list(limit);
  if (!list.has_memory()) return -ENOMEM;
  const auto add = [&list](int descriptor, uint16_t events) {
    list.entries[list.count++] = {descriptor, events, 0};
  };
  if (!for_each_asked(call, 0, limit, add)) return kPass;
  if (limit == static_cast<int>(call.arg[0]) && list.is_kernels_alone(timeout)) return kPass;
  Deadline deadline(timeout);
  const long result = list.wait(deadline, signal_mask, true);
  if (call.arg[4] != 0 && deadline.has_started()) {
    timespec remaining = to_timespec(deadline.remaining());
    if (call.number == SYS_select) remaining.tv_nsec /= kMicrosecond;
    copy(pointer<void>(call.arg[4]), &remaining, sizeof remaining);
  }
  if (result < 0) return result;
  for (size_t index = 0; index < list.count; ++index) {
    PollList::Entry& entry = list.entries[index];
    if (entry.revents != POLLNVAL) continue;
    // One that was closed during the sleep counts as ready.
    if (!list.findings[index].was_open) return -EBADF;
    entry.revents = entry.events;
  }
  return write_sets(call, limit, list);
}

}  // namespace nearwire::guest
