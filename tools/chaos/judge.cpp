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
  Time longest_wait = 0;
  Time slowest = -1;
  for (const EndJudge& judge : judge_each_end(evidence, limits)) {
    verdict.breaches.insert(verdict.breaches.end(), judge.breaches.begin(), judge.breaches.end());
    verdict.figures["resets_behind_a_silent_queue"] += judge.lost_to_a_silent_queue ? 1 : 0;
    if (judge.crash_to_error >= 0) delays.push_back(judge.crash_to_error);
    if (judge.crash_to_error > slowest) {
      slowest = judge.crash_to_error;
      verdict.slowest_error = judge.describe_crash();
    }
    longest_wait = std::max(longest_wait, judge.whole_wait.length());
    if (judge.whole_wait.length() >= Limits::kCrashToError + limits.clock_error)
      verdict.late_errors.push_back(judge.describe_whole_wait());
    longest_stall = std::max(longest_stall, judge.longest_quiet_stall);
  }
  verdict.figures["longest_unexplained_wait_s"] = in_seconds(longest_stall);
  verdict.figures["crash_partners"] = static_cast<double>(delays.size());
  verdict.figures["crash_waits_over_2_s"] = static_cast<double>(verdict.late_errors.size());
  verdict.figures["crash_wait_with_second_faults_worst_s"] = in_seconds(longest_wait);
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
    verdict.figures["hand_overs"] += end.hand_overs;
    verdict.figures["hand_overs_on_unread_ring_bytes"] += end.hand_overs_on_rings;
    if (end.role != Role::kCaller) continue;
    ++verdict.figures[end.established != 0 ? "connections" : "connects_failed"];
    if (end.established != 0 && end.failed == 0 && end.eof != 0) ++verdict.figures["connections_completed"];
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
  for (const Unanswered& left : timeline.unanswered) {
    const std::string age =
        left.oldest_ms > 0 ? fmt::format("; the oldest is {} s old", left.oldest_ms / 1000) : "";
    verdict.breaches.push_back(
        {Promise::kNoHang,
         fmt::format("{} requests in Larkspur at {} had neither an answer nor an error", left.requests,
                     left.address),
         fmt::format("    it waits for {}{}\n", fmt::join(left.waiting_for, ", "), age)});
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
