// Whether rings carried what they could have. What an end read beyond what its kernel had received came
// through rings, whatever the product's counters say.
#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <limits>

#include "chaos/judge.hpp"

namespace nearwire::chaos {
namespace {

constexpr Time kForEver = std::numeric_limits<Time>::max();
constexpr double kMiB = 1 << 20;
constexpr uint64_t kBulkMessage = 16 << 10;
constexpr double kRingBytes = kMiB;
constexpr Time kPairing = 250 * kMillisecond;  // from a connect or a meeting
constexpr Time kAgentRecovery = kSecond;
constexpr Time kBetweenSamples = 1500 * kMillisecond;
// One VM may have no more than it leaves free, so from here on a channel can be refused room.
constexpr double kSpentBudget = 0.5;
// Less may all be one stream's, which a single fault can keep off rings.
constexpr double kBeyondExcuse = 128 * kMiB;

// A time for which a VM, or two, ran on one host.
struct Stay {
  Interval during;
  int host = 0;
};

struct Slice {
  Interval during;
  double bytes = 0;
};

// What one end, or a group of them, read.
struct Bytes {
  double all = 0;
  double ring = 0;
  double together = 0;  // while the two VMs were on one host
  double open = 0;      // of those, with nothing in the record to keep them off rings
  double open_on_rings = 0;
  double due = 0;  // of those, in bulk
  double due_on_rings = 0;

  Bytes& operator+=(const Bytes& more) {
    all += more.all;
    ring += more.ring;
    together += more.together;
    open += more.open;
    open_on_rings += more.open_on_rings;
    due += more.due;
    due_on_rings += more.due_on_rings;
    return *this;
  }
};

Interval overlap(Interval one, Interval other) {
  return {std::max(one.begin, other.begin), std::min(one.end, other.end)};
}

// With no word of where a VM was, it counts as on host 0: only the record can excuse.
std::vector<Stay> stays_of(const Evidence& evidence, const End& end, uint32_t address) {
  const auto& all_places = evidence.timeline().places;
  const auto places = all_places.find(address);
  if (places == all_places.end()) return {{{0, kForEver}}};
  std::vector<Stay> stays;
  auto place = places->second.upper_bound(end.opened);
  if (place != places->second.begin()) --place;
  for (; place != places->second.end() && place->first <= end.closed; ++place) {
    const auto next = std::next(place);
    Stay stay{{place->first, next == places->second.end() ? kForEver : next->first}, place->second};
    for (const Fault* fault : evidence.faults_around(end, stay.during)) {
      if (fault->is_move() && fault->hits(address) && fault->during.begin >= stay.during.begin)
        stay.during.end = std::min(stay.during.end, fault->during.begin);
    }
    stays.push_back(stay);
  }
  return stays;
}

std::vector<Stay> stays_together(const Evidence& evidence, const End& end) {
  std::vector<Stay> shared;
  const std::vector<Stay> peers = stays_of(evidence, end, end.remote.address);
  for (const Stay& own : stays_of(evidence, end, end.local.address)) {
    for (const Stay& peer : peers) {
      const Interval both = overlap(own.during, peer.during);
      if (own.host == peer.host && both.length() > 0) shared.push_back({both, own.host});
    }
  }
  return shared;
}

std::vector<Slice> slices_of(const End& end) {
  std::vector<Slice> slices;
  Time begin = end.established;
  uint64_t left = end.received.bytes;
  for (const Time read : end.slice_read) {
    if (read == 0) break;
    slices.push_back({{std::exchange(begin, read), read}, static_cast<double>(end.slice_bytes)});
    left -= end.slice_bytes;
  }
  slices.push_back({{begin, std::max(begin, end.progress)}, static_cast<double>(left)});
  return slices;
}

double share_within(Interval part, Interval whole) {
  if (part.length() <= 0) return part.begin >= whole.begin && part.begin < whole.end ? 1 : 0;
  return std::max(0.0, in_seconds(overlap(part, whole).length()) / in_seconds(part.length()));
}

bool budget_was_spent(const Timeline& timeline, int host, Interval during) {
  const auto samples = timeline.granted.find(host);
  return samples != timeline.granted.end() &&
         std::any_of(samples->second.lower_bound(during.begin - kBetweenSamples),
                     samples->second.upper_bound(during.end + kBetweenSamples),
                     [](const auto& sample) { return sample.second >= kSpentBudget; });
}

bool rings_were_open(const Evidence& evidence, const End& end, const Stay& stay, Interval during) {
  if (during.begin < std::max(stay.during.begin, end.established) + kPairing || during.end > stay.during.end)
    return false;
  const auto stops_pairing = [](const Fault* fault) {
    return fault->kind == FaultKind::kAgentKill || fault->kind == FaultKind::kAgentPause ||
           fault->kind == FaultKind::kVmStall || fault->kind == FaultKind::kRlimits ||
           fault->kind == FaultKind::kMemoryLimit;
  };
  return std::ranges::none_of(evidence.faults_around(end, {during.begin - kAgentRecovery, during.end}),
                              stops_pairing) &&
         !budget_was_spent(evidence.timeline(), stay.host, during);
}

// The share of an end's bytes that are due on rings while those are open. A reader that stops in the middle
// of its messages makes its writer spill, as it must. So does a burst that is more than a ring holds, since
// TCP would take it from the writer, but a ring's worth of each burst is still due.
double share_due(const Witness& witness) {
  const Script script(witness.key());
  const uint64_t message = witness.end->role == Role::kCaller ? script.reply_bytes : script.request_bytes;
  if (message < kBulkMessage || script.longest_delay != 0) return 0;
  return std::min(1.0, kRingBytes / static_cast<double>(message * script.window));
}

Bytes bytes_of(const Evidence& evidence, const Witness& witness) {
  const End& end = *witness.end;
  Bytes bytes{.all = static_cast<double>(end.received.bytes)};
  bytes.ring = std::max(0.0, bytes.all - static_cast<double>(end.kernel_received));
  const std::vector<Slice> slices = slices_of(end);
  for (const Stay& stay : stays_together(evidence, end)) {
    for (const Slice& slice : slices) {
      bytes.together += slice.bytes * share_within(slice.during, stay.during);
      if (rings_were_open(evidence, end, stay, slice.during)) bytes.open += slice.bytes;
    }
  }
  bytes.together = std::max(bytes.together, bytes.ring);
  bytes.open_on_rings = std::min(bytes.open, bytes.ring);
  bytes.due = share_due(witness) * bytes.open;
  bytes.due_on_rings = std::min(bytes.due, bytes.ring);
  return bytes;
}

double share_of(double part, double whole) {
  return whole == 0 ? 0 : part / whole;
}

class RingJudge {
 public:
  RingJudge(const Limits& limits, Verdict& verdict) : limits_(limits), verdict_(verdict) {}

  // Less than a few MiB says nothing: a connection may send that much before it moves up.
  void judge_bulk(const std::string& name, const Bytes& bytes, const std::string& details) {
    const double judged = bytes.due - limits_.first_bursts_mib * kMiB;
    if (bytes.due < 4 * kMiB || bytes.due_on_rings >= Limits::kLeastBulkShare * judged) return;
    breach(fmt::format("{}: rings carried {:.1f} of {:.1f} MiB that were read in bulk from a co-resident VM",
                       name, bytes.due_on_rings / kMiB, bytes.due / kMiB),
           details);
  }

  void judge_share(const std::string& name, double share, const char* of_what) {
    if (share < limits_.least_ring_share)
      breach(fmt::format("{}: rings carried {:.1f}% of {}", name, 100 * share, of_what), "");
  }

 private:
  void breach(const std::string& what, const std::string& details) {
    if (limits_.least_ring_share > 0) verdict_.breaches.push_back({Promise::kRingsUsed, what, details});
  }

  const Limits& limits_;
  Verdict& verdict_;
};

}  // namespace

void judge_ring_use(const Evidence& evidence, const Limits& limits, Verdict& verdict) {
  Time start = evidence.timeline().finish;
  Time last = 0;
  for (const Witness& witness : evidence.witnesses()) {
    start = std::min(start, witness.end->opened);
    last = std::max(last, witness.end->closed);
  }
  RingJudge judge(limits, verdict);
  std::map<std::string, Bytes> groups{{"all", {}}};
  for (const Witness& witness : evidence.witnesses()) {
    const End& end = *witness.end;
    if (end.closed == 0 || end.failed != 0 || witness.peer == nullptr) continue;
    if (witness.record->program.plain != 0 || witness.peer->record->program.plain != 0) continue;
    // A fork sends all of a program's sockets to TCP for a moment, and other hand-overs send theirs for good.
    if (witness.record->program.changes_hands() || witness.peer->record->program.changes_hands()) continue;
    const Bytes bytes = bytes_of(evidence, witness);
    if (bytes.due > 0) judge.judge_bulk("one end", bytes, evidence.describe(witness, end.opened));
    groups["all"] += bytes;
    groups[witness.record->program.style.data()] += bytes;
    groups[fmt::format("third_{}", 1 + 3 * (end.closed - start) / (last - start + 1))] += bytes;
  }
  for (const auto& [name, bytes] : groups) {
    verdict.figures["ring_share." + name] = share_of(bytes.ring, bytes.all);
    verdict.figures["co_resident_ring_share." + name] = share_of(bytes.ring, bytes.together);
    if (bytes.together >= (name == "all" ? kMiB : kBeyondExcuse))
      judge.judge_share(name, share_of(bytes.ring, bytes.together), "the bytes between co-resident VMs");
    // A few brief connections, which stay on TCP, may be all that a group had.
    if (bytes.open >= kMiB)
      judge.judge_share(name, share_of(bytes.open_on_rings, bytes.open),
                        "the bytes that no fault kept off them");
    judge.judge_bulk(name, bytes, "");
  }
  const Bytes& all = groups["all"];
  judge.judge_share("all", share_of(all.ring, all.all), "bytes");
  verdict.figures["bulk_bytes_due_on_rings"] = std::round(all.due);
  verdict.figures["bulk_ring_share"] = share_of(all.due_on_rings, all.due);
}

}  // namespace nearwire::chaos
