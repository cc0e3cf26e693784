#include "guest/link/meeting.hpp"

#include <linux/prctl.h>

#include "guest/link/mapping.hpp"
#include "guest/link/session.hpp"

namespace nearwire::guest {
namespace {

struct Stranger {
  uint64_t name;
  int64_t ask_at;  // no sooner
  uint32_t era;
  bool is_seen;
  bool is_declined;
  uint8_t unanswered = 0;  // of a VM: the times in a row that the process has asked for anybody there
};

// Names count up, so they spread well. Two that collide only delay each other.
constinit Stranger strangers[512]{};
constinit Stranger strange_vms[128]{};
constinit Stranger asked_vms[128]{};
uint32_t era;
int64_t declines_until;  // each of those is for one process, so others must be asked for too

// Threads may race for these, which only makes the count inexact.
constinit struct {
  Atomic<uint64_t> points;
  Atomic<int64_t> counted_until;
  Atomic<int64_t> busy_until;
} traffic{};

bool is_busy() {
  return rough_now() < traffic.busy_until.load();
}

uint32_t first_lane;
bool may_have_family;
bool keeps_apart;

template <size_t kCount>
Stranger& entry_in(Stranger (&table)[kCount], uint64_t name) {
  constexpr int64_t kLongestDelay = 20 * kMillisecond;
  Stranger& entry = table[name % (kCount - 1)];
  if (entry.era != era) entry = {name, 0, era, false, false};
  if (entry.name != name)
    entry = {name, std::min(entry.ask_at, rough_now() + kLongestDelay), era, false, false};
  return entry;
}

Stranger& entry_for(uint64_t name, uint64_t lane = 0) {
  return entry_in(strangers, name | lane << 56);
}

int64_t time_to_repeat() {
  return rough_now() + wire::Meet::kRepeatMs * kMillisecond;
}

// A VM may have dozens of workers, and one answer brings them all. An agent that is slow to give it has too
// much to do, and remembers the wish.
bool may_ask_in(uint64_t netns) {
  constexpr uint8_t kAtOnce = 2;
  constexpr uint8_t kMostDoublings = 3;
  constexpr int64_t kFirstWait = 250 * kMillisecond;
  Stranger& vm = entry_in(asked_vms, netns);
  const int64_t now = rough_now();
  if (now < vm.ask_at) return now < declines_until;
  if (now > vm.ask_at + (kFirstWait << kMostDoublings)) vm.unanswered = 0;
  vm.unanswered = std::min(vm.unanswered + 1, kAtOnce + kMostDoublings);
  vm.ask_at = now + (vm.unanswered < kAtOnce ? 0 : kFirstWait << (vm.unanswered - kAtOnce));
  return true;
}

// A family's channels are mapped whole, for which a limited process may have no room.
uint8_t own_flags() {
  if (keeps_apart || address_space_limit() != RLIM_INFINITY) return wire::Meet::kKeepsApart;
  may_have_family = true;
  return sys(SYS_prctl, PR_GET_DUMPABLE, 0, 0, 0, 0) == 1 ? 0 : wire::Meet::kIsNotDumpable;
}

// The process may keep the channel mapped until its peers' runs are over, and the agent may be away. So it
// sees to it itself that nobody writes there again.
void close_if_shared(Mapping& mapping) {
  channel::Channel& shared = *mapping.shared;
  if (shared.later_desk_count[mapping.side].load() == 0) return;
  shared.grants.unfinished.fetch_or(channel::Grants::kEnding);
  for (channel::Slot& slot : std::span(shared.slots, channel::slots_ever_given(shared))) {
    for (channel::Ring& ring : slot.ring) channel::seal(ring);
  }
}

}  // namespace

void count_towards_busy(uint64_t points) {
  constexpr int64_t kWithin = 2 * kSecond;
  constexpr int64_t kRemembered = 60 * kSecond;
  const uint32_t busy_from = mailbox->busy_from.load();
  if (busy_from == 0) return;
  const int64_t now = rough_now();
  const bool is_first = now >= traffic.counted_until.load();
  if (is_first) traffic.counted_until.store_release(now + kWithin);
  const uint64_t sum = (is_first ? 0 : traffic.points.load()) + points;
  traffic.points.store_release(sum);
  if (sum >= busy_from) traffic.busy_until.store_release(now + kRemembered);
}

bool is_too_quiet() {
  return mailbox->busy_from.load() != 0 && !is_busy();
}

bool note_stranger(uint64_t name, uint64_t netns) {
  if (std::exchange(entry_for(name).is_seen, true)) return true;
  Stranger& vm = entry_in(strange_vms, netns);
  if (!std::exchange(vm.is_seen, true) || rough_now() < vm.ask_at) return false;
  vm.ask_at = time_to_repeat();
  return true;
}

void ask_to_meet(uint64_t name, uint64_t netns, uint8_t lane, bool may_be_itself) {
  Stranger& entry = entry_for(name, lane);
  if (rough_now() < entry.ask_at || !begin_session() || !(may_be_itself || lane != 0 || may_ask_in(netns)) ||
      !session_has_room_for_offer())
    return;
  const uint8_t own_lane = address_space_limit() == RLIM_INFINITY ? lane : 0;
  const uint8_t flags = own_flags() | (may_be_itself || is_busy() ? wire::Meet::kIsBusy : 0);
  if (!send_to_agent(wire::Meet{
          .may_be_itself = may_be_itself, .flags = flags, .lane = own_lane, .name = name, .netns = netns}))
    return;
  entry.ask_at = time_to_repeat();
  entry.is_declined = false;
}

uint8_t desk_lane_for(uint32_t lane) {
  if (first_lane == 0 && lane != 0) first_lane = lane;
  return lane == first_lane ? 0 : lane;
}

// Another thread could ask to meet before the change has taken effect.
bool leave_family() {
  keeps_apart |= may_have_family || *channel::single_threaded == 0;
  if (!std::exchange(may_have_family, false)) return false;
  for (const MappingSet* set : {&live_mappings, &ended_mappings}) set->for_each(close_if_shared);
  return true;
}

void forget_family() {
  if (may_have_family || keeps_apart || first_lane != 0) first_lane = may_have_family = keeps_apart = false;
}

bool is_answer_slow(uint64_t netns) {
  return rough_now() < entry_in(asked_vms, netns).ask_at && rough_now() >= declines_until;
}

void note_answer_from(uint64_t netns) {
  entry_in(asked_vms, netns) = {netns, 0, era, false, false};
}

void note_met(uint64_t name) {
  entry_for(name) = {name, 0, era, true, false};
}

void note_declined(uint64_t name) {
  declines_until = time_to_repeat();
  entry_for(name) = {name, time_to_repeat(), era, true, true};
}

bool was_declined(uint64_t name) {
  const Stranger& entry = entry_for(name);
  return entry.is_declined && rough_now() < entry.ask_at;
}

void forget_strangers() {
  ++era;
}

}  // namespace nearwire::guest
