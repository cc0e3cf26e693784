// The instructions around one occurrence of the bytes 0F 05. sites.hpp explains the method.
#pragma once

#include <algorithm>

#include "front/common/instruction.hpp"
#include "front/common/sites.hpp"

namespace nearwire::front {

// For bytes that have no listing: whether those before `offset` can set a call's number, and whether those
// from there on can be code.
bool follows_its_number(Code code, uint32_t offset);
bool runs_on_as_code(Code code, uint64_t offset);

// A bit for each byte of a long jump at `room`, past its first, at which one of the room's instructions
// begins.
uint8_t starts_within_jump(Code room);

class Listing {
 public:
  enum class Verdict { kNotSystemCall, kSystemCall, kDoubtful };

  // Decodes around `offset`, and says what is there.
  Verdict read(Code code, uint32_t offset);

  // The same for the bytes 0F AE. Gives kFsBase, kGsBase or 0.
  uint8_t base_set_at(Code code, uint32_t offset);

  // The same for the bytes CD 80. That call has other numbers and registers, so it is never redirected.
  bool is_instruction_at(Code code, uint32_t offset);

  // After kSystemCall: fills in the site's number and room. `free_from` is the end of the last site's room.
  // `landings` need not have those of short branches.
  void plan(Site& site, uint32_t free_from, const Landings& landings);

 private:
  // Far enough to see every short branch that can land in the range of Landings.
  static constexpr uint32_t kReach =
      std::max(Landings::kBehind, Landings::kAhead) + 128 + kLongestInstruction;

  struct Line {
    uint32_t offset;
    Instruction instruction;
  };

  bool converge(uint32_t& position, uint32_t limit) const;
  void list(uint32_t position, uint32_t until);
  bool list_up_to(Code code, uint32_t offset);
  [[nodiscard]] long distance_of(int line) const { return long{lines_[line].offset} - offset_; }
  [[nodiscard]] bool is_target(int line) const;
  [[nodiscard]] bool can_move(int line, uint32_t free_from) const;
  [[nodiscard]] int32_t number() const;
  [[nodiscard]] int oddities() const;
  [[nodiscard]] int room_before(int wanted, uint32_t free_from) const;
  [[nodiscard]] int room_after(int wanted) const;
  [[nodiscard]] bool ends_flow(int line) const;
  [[nodiscard]] bool is_unused_padding(int line) const;
  [[nodiscard]] bool is_spanned(int line) const;
  [[nodiscard]] int bytes_to_displace(int line) const;
  template <typename Test>
  [[nodiscard]] int find_nearby(uint32_t free_from, Test test) const;
  [[nodiscard]] bool has_padding_behind_routine() const;
  bool use_padding(Site& site, uint32_t free_from) const;
  bool cover_call(Site& site, uint32_t free_from) const;
  void displace_neighbours(Site& site, uint32_t free_from) const;
  void plan_exposed(Site& site, uint32_t free_from) const;

  Code code_;
  uint32_t offset_ = 0;
  Landings::Set targets_;  // of the listing's own jumps
  Landings landings_;
  int call_ = 0;  // the line at `offset_`
  int count_ = 0;
  Line lines_[2 * kReach + kLongestInstruction];
};

}  // namespace nearwire::front
