#include "front/loader/netpoller.hpp"

#include <algorithm>
#include <bit>

#include "front/loader/go_scheduler.hpp"
#include "front/loader/state.hpp"
#include "guest/link/waking.hpp"
#include "guest/socket/readiness.hpp"

namespace nearwire::raw {
namespace {

// The best sign that a thread has no work is a poll that finds none. But from this release on, other threads
// skip their polls while one is under way, so a yield there would send them all to sleep.
constexpr int kFirstToPollAlone = 25;

enum class Sign { kNone, kEmptyPoll, kEmptyRead };
Sign sign;

// With less work than this between reads, a thread runs dry so often that any lull is worth a yield.
constexpr int64_t kLightWork = 8 * guest::kMicrosecond;

// A yield to a thread that never yields loses a whole time slice. The process may lose a small share of its
// time in that way, and then does without yields until it has made up for it.
constexpr int64_t kLostSlice = 1500 * guest::kMicrosecond;
constexpr int64_t kTimeForEachLoss = 100 * kLostSlice;
constexpr int64_t kLossesAtOnce = 8;
guest::Atomic<int64_t> made_up_at;

void give_way() {
  const int64_t now = guest::rough_now();
  if (made_up_at.load() - now > kLossesAtOnce * kTimeForEachLoss) return;
  guest::flush_wakes(*this_state().thread);
  guest::sys(SYS_sched_yield);
  if (guest::rough_now() - now > kLostSlice)
    made_up_at.store_release(std::max(made_up_at.load(), now) + kTimeForEachLoss);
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
    give_way();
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
  const long result = guest::dispatch(call);
  if (sign == Sign::kEmptyPoll && is_empty_poll(call, result)) give_way();
  if (sign == Sign::kEmptyRead) follow_reads(call, result);
  return result;
}

}  // namespace nearwire::raw
