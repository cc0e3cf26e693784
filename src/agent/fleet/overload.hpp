// Notices that the fleet's own traffic may be more than its links or cores can carry.
//
// Loss and delay bring doubts, doubts bring probes, alarms and repeats, and those bring more loss and delay.
// The sign of that is that doubts turn out wrong, round after round. A dead or cut-off host does not answer
// at all, and those beyond a cut that heals all answer at once. See journal/overload-of-the-fleet.md.
#pragma once

#include <algorithm>
#include <bitset>
#include <utility>

#include "agent/fleet/timing.hpp"

namespace nearwire::fleet {

// What a witness says of itself.
enum class Load : uint64_t { kLight, kOverloaded, kMissesMany };

class Overload {
 public:
  void note_sign() { ++signs_; }
  // A host that had missed a probe, or is not observed here, has answered within a round.
  void note_prompt_answer() { ++answers_; }
  void note_witness(bool is_overloaded, Time now) {
    (witnesses_ <<= 1).set(0, is_overloaded);
    if (witnesses_.count() >= witnesses_.size() / 2) witnesses_overloaded_ = now;
    if (is_overloaded && witnesses_.count() > 1) some_overloaded_ = now;
  }

  // With many doubts left, one sign is as good as many.
  void begin_round(bool has_many_doubts) {
    const int signs = std::min(std::exchange(signs_, 0) * (has_many_doubts ? kMostSigns : 1), kMostSigns);
    level_ = std::clamp(level_ + signs - 1, 0, kFull);
    if (level_ == 0 || level_ == kFull) is_on_ = level_ == kFull;
    ration_ = std::exchange(answers_, 0) + kLeastRation;
  }

  [[nodiscard]] bool is_on() const { return is_on_; }
  // Doubts have lately turned out wrong, or the first witnesses are overloaded.
  [[nodiscard]] bool is_near(Time now) const { return level_ > 0 || now - some_overloaded_ < kPressingAt; }
  // Their word that they have not heard a host then means little.
  [[nodiscard]] bool is_on_for_witnesses(Time now) const { return now - witnesses_overloaded_ < kPressingAt; }
  // How many hosts may be asked again in this round. It grows only while their answers are prompt.
  [[nodiscard]] size_t ration() const { return ration_; }

 private:
  static constexpr int kMostSigns = 4;  // that count in one round
  static constexpr int kFull = 12;      // four rounds of those. So many with none end it
  static constexpr size_t kLeastRation = 2;

  int signs_ = 0;
  int level_ = 0;
  size_t answers_ = 0;
  size_t ration_ = 0;
  bool is_on_ = false;
  std::bitset<16> witnesses_;  // whether each of the last reports came from an overloaded host
  Time witnesses_overloaded_ = kNever;
  Time some_overloaded_ = kNever;
};

}  // namespace nearwire::fleet
