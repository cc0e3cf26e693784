// The checker's rules. It shares nothing with the product, and reads only the record.
#pragma once

#include <map>
#include <string>
#include <vector>

#include "chaos/evidence.hpp"

namespace nearwire::chaos {

enum class Promise {
  kExactBytes,
  kHonestEof,
  kCrashReported,
  kNoHang,
  kNoNeedlessReset,
  kRingsUsed,
  kNothingLeaked,
  kWithinBudget,
  kNothingElseFailed,
};
inline constexpr int kPromises = 9;

const char* name_of(Promise promise);

struct Limits {
  // From a VM's crash to its partner's error, less the time of the second faults that hold an error up.
  static constexpr Time kCrashToError = 2 * kSecond;
  // From the end of a migration to an error that fell due during it.
  static constexpr Time kResumption = 100 * kMillisecond;
  // One that takes the lab so long counts as a pause. So it was the agents that took the time.
  static constexpr Time kLongestMigration = 600 * kMillisecond;
  // A wait with no cause in the timeline.
  static constexpr Time kHang = 5 * kSecond;
  // A shorter partition, or silence behind a queue, must not cost a connection.
  static constexpr Time kFatalPartition = kSecond;
  // Partitions with less time between them are one: a host that is in doubt is probed only this often.
  static constexpr Time kLeastRespite = 100 * kMillisecond;
  // A host counts as reachable again this long after a partition.
  static constexpr Time kRecovery = 2 * kSecond;

  // Of the bulk bytes that nothing in the record keeps off rings.
  static constexpr double kLeastBulkShare = 0.5;

  Time clock_error = 0;  // between the machines that made the record
  // Of the run's bytes, and of the co-resident bytes of each style of program and each third of the run. A
  // small group's count only while no fault kept them off rings. With 0, the use of rings is not judged.
  double least_ring_share = 0.05;
  // Of an end's bulk, that is not judged. A writer never waits for a pool to grow, so its first bursts can
  // spill.
  double first_bursts_mib = 0;
};

struct Breach {
  Promise promise;
  std::string what;
  std::string details;
};

struct Verdict {
  std::vector<Breach> breaches;
  std::map<std::string, double> figures;
  std::vector<std::string> late_errors;  // describes each whole wait of over 2 s, excused or not
  std::string slowest_error;             // describes the end that waited longest after its peer's crash
};

Verdict judge(const Evidence& evidence, const Limits& limits);

// The rules of `rings-used`, which `judge` applies too.
void judge_ring_use(const Evidence& evidence, const Limits& limits, Verdict& verdict);

// The rules for one end, which `judge` applies to all.
class EndJudge {
 public:
  EndJudge(const Evidence& evidence, const Limits& limits, const Witness& witness)
      : evidence_(evidence), limits_(limits), witness_(witness), end_(*witness.end) {}

  void apply_rules();
  [[nodiscard]] std::string describe_crash() const {
    return evidence_.describe(witness_, witness_.peer_death->at);
  }

  [[nodiscard]] std::string describe_whole_wait() const;

  std::vector<Breach> breaches;
  Time crash_to_error = -1;  // if it was the partner of a VM that crashed
  Interval whole_wait;       // with the time of second faults, and whether or not the error came
  bool lost_to_a_silent_queue = false;
  Time longest_quiet_stall = 0;  // among those with no pause, partition, loss or death nearby

 private:
  using Excuses = std::map<std::string, Time>;  // by the fault's name

  void check_bytes();
  void check_eof();
  void check_crash_report();
  void check_reset();
  void check_connect();
  void check_stall(Interval stall);
  [[nodiscard]] bool separates(const Fault& fault) const;
  [[nodiscard]] bool holds_up_an_error(const Fault& fault) const;
  [[nodiscard]] Excuses second_faults(Interval during) const;
  [[nodiscard]] Time last_chance_before(Time learned) const;
  [[nodiscard]] Time awake_and_reachable(Interval during) const;
  [[nodiscard]] bool drops_packets(const Fault& fault) const;
  [[nodiscard]] bool died_by(Time moment) const;
  [[nodiscard]] bool peer_died_by(Time moment) const;
  [[nodiscard]] Time longest_separation(Interval during) const;
  [[nodiscard]] bool peer_was_down() const;
  [[nodiscard]] std::string explain_difference() const;
  void breach(Promise promise, Time moment, std::string what);

  const Evidence& evidence_;
  const Limits& limits_;
  const Witness& witness_;
  const End& end_;
};

}  // namespace nearwire::chaos
