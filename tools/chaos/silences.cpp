// When a queue cuts a host off.
//
// A host behind a deep queue is alive as long as its traffic shows it. But a queue can also fill with packets
// that say nothing: those of a VM that has since left the host, or those for a VM that has since died. While
// only such packets come out, the host is as silent as in a partition.
#include <algorithm>

#include "chaos/evidence.hpp"

namespace nearwire::chaos {
namespace {

constexpr Time kGrain = 100 * kMillisecond;
constexpr Time kVerdict = 1400 * kMillisecond;  // a VM that leaves within this no longer speaks for its host

bool overlaps(const Fault& fault, Interval during) {
  return fault.during.begin <= during.end && fault.during.end >= during.begin;
}

bool stops_an_agent(const Fault& fault) {
  return fault.kind == FaultKind::kAgentKill || fault.kind == FaultKind::kAgentPause ||
         fault.kind == FaultKind::kAgentCut;
}

// The host on which the VM ran for all of that time, if there is one.
std::optional<int> steady_host(const Timeline& timeline, uint32_t vm, Interval during) {
  bool runs = true;
  for (const Fault& fault : timeline.faults) {
    if (fault.during.begin > during.end || !fault.hits(vm)) continue;
    if (fault.is_move() && overlaps(fault, during)) return std::nullopt;
    if (fault.is_crash() || fault.kind == FaultKind::kVmStop) runs = false;
    if (fault.kind == FaultKind::kVmStart) runs = fault.during.end < during.begin;
  }
  const auto& places = timeline.places.at(vm);
  const auto next = places.upper_bound(during.begin);
  return runs && next != places.begin() ? std::optional(std::prev(next)->second) : std::nullopt;
}

// An address that has no place is a host's own.
bool shows_life(const Timeline& timeline, const QueueLog& queue, const Crossing& packet) {
  const Interval moment{packet.at - kGrain, packet.at + kGrain};
  const bool to_a_vm = timeline.places.contains(packet.to);
  if (std::ranges::any_of(timeline.faults, [&](const Fault& fault) {
        return stops_an_agent(fault) && overlaps(fault, moment) && (!to_a_vm || fault.hits(packet.to));
      }))
    return false;
  if (to_a_vm) {
    const std::optional<int> hearer = steady_host(timeline, packet.to, moment);
    if (!hearer || (hearer == queue.host) == queue.outward) return false;
  }
  if (!timeline.places.contains(packet.from)) return true;
  // News of a VM's move waits in an inward queue too.
  const std::optional<int> speaker =
      steady_host(timeline, packet.from,
                  queue.outward ? Interval{moment.begin, packet.at + kVerdict}
                                : Interval{packet.at - queue.longest_wait, moment.end});
  return speaker && (speaker == queue.host) == queue.outward;
}

}  // namespace

Time Evidence::longest_silence(const Fault& fault, Interval during) const {
  if (!fault.queue) return 0;
  const Time end = std::min(during.end, fault.during.end);
  Time heard = std::max(during.begin, fault.during.begin);
  Time longest = 0;
  for (const Crossing& packet : fault.queue->crossings) {
    if (packet.at > heard && packet.at <= end && shows_life(timeline_, *fault.queue, packet))
      longest = std::max(longest, packet.at - std::exchange(heard, packet.at));
  }
  return std::max(longest, end - heard);
}

}  // namespace nearwire::chaos
