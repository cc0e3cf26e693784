#include "front/loader/netpoller.hpp"

#include <algorithm>
#include <bit>

#include "front/loader/go_scheduler.hpp"
#include "front/loader/state.hpp"
#include "guest/socket/readiness.hpp"
#include "guest/wait/waiting.hpp"

namespace nearwire::raw {
namespace {

// The best sign that a thread has no work is a poll that finds none. But from this release on, other threads
// skip their polls while one is under way, so a yield there would send them all to sleep.
constexpr int kFirstToPollAlone = 25;

enum class Sign { kNone, kEmptyPoll, kEmptyRead };
Sign sign;

// With less work than this between reads, a thread runs dry so often that any lull is worth a yield.
constexpr int64_t kLightWork = 8 * guest::kMicrosecond;

// Go's threads take turns at the same work, so they keep one record of how their yields have gone. Each alone
// would need many time slices to learn of a CPU hog.
struct {
  guest::Atomic<int64_t> stolen, ban, no_yield_until;
} yields;

template <typename Action>
void with_shared_record(Action action) {
  guest::WaitHistory& own = this_state().thread->waits;
  const int64_t stolen = own.stolen = yields.stolen.load();
  const int64_t until = own.no_yield_until = yields.no_yield_until.load();
  own.ban = yields.ban.load();
  own.working_since = guest::rough_now();  // it may have been parked since its last wait
  action();
  if ((own.stolen == stolen && own.no_yield_until == until) || yields.no_yield_until.load() != until) return;
  yields.stolen.store_release(own.stolen);
  yields.ban.store_release(own.ban);
  yields.no_yield_until.store_release(own.no_yield_until);
}

bool is_empty_poll(const guest::Call& call, long result) {
  return result == 0 && call.number == SYS_epoll_pwait && static_cast<int>(call.arg[3]) == 0 &&
         !guest::live_mappings.empty();
}

bool has_news(const guest::Mapping& mapping) {
  for (uint32_t word = 0; word < channel::kReadyWords; ++word) {
    const uint64_t marks = mapping.doorbell().ready[word].load();
    if (marks == 0) continue;
    // A lone mark may be one that a harvest has left in place.
    const channel::Slot& slot = mapping.shared->slots[word * 64 + std::countr_zero(marks)];
    if (!std::has_single_bit(marks) || guest::has_unread(slot.ring[mapping.side])) return true;
  }
  return false;
}

bool rings_have_news() {
  bool news = false;
  guest::live_mappings.for_each([&](const guest::Mapping& mapping) { news = news || has_news(mapping); });
  return news;
}

// A goroutine parks after an empty read, so those count off the connections that the thread's last poll
// found.
void follow_reads(const guest::Call& call, long result) {
  NetpollerState& thread = this_state().netpoller;
  if (call.number == SYS_epoll_pwait) thread.unserved = std::max(result, 1L);
  if (call.number != SYS_read || result != -EAGAIN) return;
  const guest::Socket* socket = guest::socket_at(call.arg[0]);
  if (socket == nullptr || socket->slot.load() == nullptr) return;
  const bool may_be_last = thread.unserved == 1 || guest::rough_now() - thread.empty_read_at < kLightWork;
  if (thread.unserved > 1) --thread.unserved;
  if (may_be_last && !rings_have_news()) {
    if (thread.unserved == 1) thread.unserved = 0;
    with_shared_record(guest::give_way);
  }
  thread.empty_read_at = guest::rough_now();
}

}  // namespace

void follow_netpoller(int release) {
  sign = release < kFirstToPollAlone ? Sign::kEmptyPoll : Sign::kEmptyRead;
}

long dispatch_and_give_way(const guest::Call& call) {
  if (sign == Sign::kNone) return guest::dispatch(call);
  keep_scheduler_informed(call);
  long result = 0;
  const auto dispatch = [&] { result = guest::dispatch(call); };
  call.number == SYS_epoll_pwait ? with_shared_record(dispatch) : dispatch();
  if (sign == Sign::kEmptyPoll && is_empty_poll(call, result)) with_shared_record(guest::give_way);
  if (sign == Sign::kEmptyRead) follow_reads(call, result);
  return result;
}

}  // namespace nearwire::raw
