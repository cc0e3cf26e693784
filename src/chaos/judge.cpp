#include "chaos/judge.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <atomic>
#include <thread>

namespace nearwire::chaos {
namespace {

// Digests make this the slow part, so it uses every core.
std::vector<EndJudge> judge_each_end(const Evidence& evidence, const Limits& limits) {
  std::vector<EndJudge> judges;
  for (const Witness& witness : evidence.witnesses()) judges.emplace_back(evidence, limits, witness);
  std::atomic<size_t> next = 0;
  std::vector<std::jthread> workers;
  for (unsigned count = 0; count < std::max(1U, std::thread::hardware_concurrency()); ++count) {
    workers.emplace_back([&] {
      for (size_t index = next++; index < judges.size(); index = next++) judges[index].apply_rules();
    });
  }
  workers.clear();
  return judges;
}

void judge_ends(const Evidence& evidence, const Limits& limits, Verdict& verdict) {
  std::vector<Time> delays;
  Time longest_stall = 0;
  for (const EndJudge& judge : judge_each_end(evidence, limits)) {
    verdict.breaches.insert(verdict.breaches.end(), judge.breaches.begin(), judge.breaches.end());
    if (judge.crash_to_error >= 0) delays.push_back(judge.crash_to_error);
    longest_stall = std::max(longest_stall, judge.longest_quiet_stall);
  }
  verdict.figures["longest_unexplained_wait_s"] = in_seconds(longest_stall);
  verdict.figures["crash_partners"] = static_cast<double>(delays.size());
  if (delays.empty()) return;
  std::ranges::sort(delays);
  verdict.figures["crash_to_error_median_s"] = in_seconds(delays[delays.size() / 2]);
  verdict.figures["crash_to_error_worst_s"] = in_seconds(delays.back());
}

void count(const Evidence& evidence, Verdict& verdict) {
  for (const Fault& fault : evidence.timeline().faults)
    ++verdict.figures[fmt::format("faults.{}", name_of(fault.kind))];
  for (const Witness& witness : evidence.witnesses()) {
    const End& end = *witness.end;
    verdict.figures["bytes_checked"] += end.received.bytes;
    if (end.role != Role::kCaller) continue;
    ++verdict.figures[end.established != 0 ? "connections" : "connects_failed"];
    if (end.established != 0 && end.failed == 0 && end.eof != 0) ++verdict.figures["connections_completed"];
  }
}

// What an end read beyond what its kernel had received came through rings, whatever the product's counters
// say.
void judge_ring_use(const Evidence& evidence, const Limits& limits, Verdict& verdict) {
  // Within a style or a third, one bulk connection would otherwise decide, by whether it had to cross hosts.
  constexpr double kMostWeight = 1 << 20;
  struct Bytes {
    double all = 0;
    double ring = 0;
  };
  Time start = evidence.timeline().finish;
  Time last = 0;
  for (const Witness& witness : evidence.witnesses()) {
    start = std::min(start, witness.end->opened);
    last = std::max(last, witness.end->closed);
  }
  std::map<std::string, Bytes> groups{{"all", {}}};
  for (const Witness& witness : evidence.witnesses()) {
    const End& end = *witness.end;
    if (end.closed == 0 || end.failed != 0 || witness.peer == nullptr) continue;
    if (witness.record->program.plain != 0 || witness.peer->record->program.plain != 0) continue;
    const std::string third = fmt::format("third_{}", 1 + 3 * (end.closed - start) / (last - start + 1));
    const auto received = static_cast<double>(end.received.bytes);
    if (received == 0) continue;
    const double share_on_rings = std::max(0.0, 1 - static_cast<double>(end.kernel_received) / received);
    for (const std::string& name :
         {std::string("all"), std::string(witness.record->program.style.data()), third}) {
      const double weight = name == "all" ? received : std::min(received, kMostWeight);
      groups[name].all += weight;
      groups[name].ring += weight * share_on_rings;
    }
  }
  for (const auto& [name, bytes] : groups) {
    const double share = bytes.all == 0 ? 0 : bytes.ring / bytes.all;
    verdict.figures["ring_share." + name] = share;
    if (share >= limits.least_ring_share) continue;
    verdict.breaches.push_back(
        {Promise::kRingsUsed, fmt::format("{}: rings carried {:.1f}% of bytes", name, 100 * share), ""});
  }
}

void judge_the_rest(const Timeline& timeline, Verdict& verdict) {
  for (const auto& [name, before] : timeline.at_start) {
    const auto after = timeline.at_end.find(name);
    verdict.figures["at_start." + name] = static_cast<double>(before);
    if (after == timeline.at_end.end()) {
      verdict.breaches.push_back({Promise::kNothingLeaked, name + " was not counted at the end", ""});
      continue;
    }
    verdict.figures["at_end." + name] = static_cast<double>(after->second);
    if (after->second <= before) continue;
    verdict.breaches.push_back(
        {Promise::kNothingLeaked, fmt::format("{} went from {} to {}", name, before, after->second), ""});
  }
  for (const auto& [name, value] : timeline.observed) verdict.figures[name] = static_cast<double>(value);
  for (const auto& [peak, budget] : timeline.memory) {
    double& highest = verdict.figures["peak_share_of_budget"];
    highest = std::max(highest, static_cast<double>(peak) / static_cast<double>(budget));
    if (peak <= budget) continue;
    verdict.breaches.push_back(
        {Promise::kWithinBudget, fmt::format("a host used {} bytes of {}", peak, budget), ""});
  }
  for (const auto& [name, value] : timeline.larkspur) {
    verdict.figures["larkspur." + name] = static_cast<double>(value);
    if (name == "wrong" && value != 0) {
      verdict.breaches.push_back(
          {Promise::kExactBytes, fmt::format("Larkspur had {} wrong messages", value), ""});
    } else if (name == "verified" && value == 0) {
      verdict.breaches.push_back({Promise::kNothingElseFailed, "Larkspur completed no request", ""});
    }
  }
  for (const std::string& trouble : timeline.troubles)
    verdict.breaches.push_back({Promise::kNothingElseFailed, trouble, ""});
}

}  // namespace

const char* name_of(Promise promise) {
  static constexpr std::array<const char*, kPromises> kNames{
      "exact-bytes",    "honest-eof",    "crash-reported",     "no-hang", "no-needless-reset", "rings-used",
      "nothing-leaked", "within-budget", "nothing-else-failed"};
  return kNames.at(static_cast<size_t>(promise));
}

Verdict judge(const Evidence& evidence, const Limits& limits) {
  Verdict verdict;
  count(evidence, verdict);
  judge_ends(evidence, limits, verdict);
  judge_ring_use(evidence, limits, verdict);
  judge_the_rest(evidence.timeline(), verdict);
  return verdict;
}

}  // namespace nearwire::chaos
