// The kernel refuses a poll with more entries than RLIMIT_NOFILE, and a sandbox may set that limit to 0. It
// puts no such limit on select, so the guest then asks by select.
#include <fcntl.h>
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <sys/select.h>

#include <algorithm>
#include <span>

#include "guest/sys/deadline.hpp"

namespace nearwire::guest {
namespace {

// select's three sets. They are on the stack if they are of the usual size.
class SelectSets {
 public:
  explicit SelectSets(int limit) : words_each_((limit + 63) / 64) {
    if (limit > FD_SETSIZE) words_ = static_cast<uint64_t*>(map_private(bytes()));
  }
  ~SelectSets() {
    if (words_ != few_ && has_memory()) sys(SYS_munmap, words_, bytes());
  }
  SelectSets(const SelectSets&) = delete;
  SelectSets& operator=(const SelectSets&) = delete;

  [[nodiscard]] bool has_memory() const { return words_ != nullptr; }
  [[nodiscard]] uint64_t* set(int index) const { return words_ + index * words_each_; }

  void add(int descriptor, uint32_t events) const {
    for (int index = 0; index < kSets; ++index) {
      if ((events & kEvents[index]) != 0) set(index)[descriptor / 64] |= uint64_t{1} << descriptor % 64;
    }
  }

  [[nodiscard]] uint32_t events_of(int descriptor) const {
    uint32_t events = 0;
    for (int index = 0; index < kSets; ++index)
      events |= (set(index)[descriptor / 64] >> descriptor % 64 & 1) != 0 ? kEvents[index] : 0;
    return events;
  }

 private:
  static constexpr int kSets = 3;
  static constexpr uint32_t kEvents[kSets] = {POLLIN | POLLRDNORM, POLLOUT | POLLWRNORM, POLLPRI};

  [[nodiscard]] size_t bytes() const { return kSets * words_each_ * sizeof(uint64_t); }

  size_t words_each_;
  uint64_t few_[kSets * FD_SETSIZE / 64] = {};
  uint64_t* words_ = few_;
};

// select calls a hang-up readable. For a TCP socket, the state tells which hang-up it is.
uint32_t hang_ups_of(int descriptor) {
  uint8_t state = 0;  // the first field of tcp_info
  get_option(descriptor, IPPROTO_TCP, TCP_INFO, state);
  if (state == TCP_CLOSE || state == TCP_LAST_ACK || state == TCP_CLOSING) return POLLRDHUP | POLLHUP;
  return state == TCP_CLOSE_WAIT ? POLLRDHUP : 0;
}

long sleep_under(const void* signal_mask, const Call& call) {
  const long result = front::block(call);
  return result == kRestart && blocks_all_held(signal_mask, front::this_thread()) ? make(call) : result;
}

}  // namespace

long poll_by_select(pollfd* first, size_t count, int64_t timeout, const void* signal_mask) {
  const std::span entries(first, count);
  int limit = 0;
  for (pollfd& entry : entries) {
    entry.revents = entry.fd >= 0 && sys(SYS_fcntl, entry.fd, F_GETFD) < 0 ? POLLNVAL : 0;
    if (entry.revents != 0) timeout = 0;
    limit = std::max(limit, entry.fd + 1);
  }
  const auto is_open = [](const pollfd& entry) { return entry.fd >= 0 && entry.revents == 0; };
  const SelectSets sets(limit);
  if (!sets.has_memory()) return -ENOMEM;
  for (const pollfd& entry : entries) {
    if (is_open(entry)) sets.add(entry.fd, entry.events | (timeout == 0 ? POLLIN : 0));
  }
  const long mask[] = {word(signal_mask), sizeof(uint64_t)};
  TimeLimit time(timeout);
  const Call call =
      call_of(SYS_pselect6, limit, sets.set(0), sets.set(1), sets.set(2), time.argument(), mask);
  if (const long result = timeout == 0 ? make(call) : sleep_under(signal_mask, call); result < 0)
    return result;
  for (pollfd& entry : entries) {
    if (!is_open(entry)) continue;
    uint32_t events = sets.events_of(entry.fd);
    if ((events & POLLIN) != 0) events |= hang_ups_of(entry.fd);
    entry.revents = static_cast<short>(events & (entry.events | POLLHUP));
  }
  return std::ranges::count_if(entries, [](const pollfd& entry) { return entry.revents != 0; });
}

}  // namespace nearwire::guest
