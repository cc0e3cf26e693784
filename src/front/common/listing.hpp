// The instructions around one occurrence of the bytes 0F 05. sites.hpp explains the method.
#pragma once

#include "front/common/instruction.hpp"
#include "front/common/sites.hpp"

namespace nearwire::front {

class Listing {
 public:
  enum class Verdict { kNotSystemCall, kSystemCall, kDoubtful };

  // The addresses that are looked at: so many, from so far before the site.
  static constexpr uint32_t kLookAround = 128;
  static constexpr uint32_t kLookBack = 96;

  // Decodes around `offset`, and says what is there.
  Verdict read(Code code, uint32_t offset);

  // After kSystemCall: fills in the site's number and room. `free_from` is the end of the last site's room.
  // `landings` has a bit for each byte of the code that a long jump may lead to.
  void plan(Site& site, uint32_t free_from, const uint8_t* landings);

 private:
  // Far enough to see every short branch that can land in the looked-at addresses.
  static constexpr uint32_t kReach = kLookBack + 128 + kLongestInstruction;

  struct Line {
    uint32_t offset;
    Instruction instruction;
  };

  bool converge(uint32_t& position, uint32_t limit) const;
  void list(uint32_t position, uint32_t until);
  [[nodiscard]] bool is_target(int line) const;
  void mark_target(long offset);
  [[nodiscard]] int32_t number() const;
  [[nodiscard]] int oddities() const;
  [[nodiscard]] int room_before(int wanted, uint32_t free_from) const;
  [[nodiscard]] int room_after(int wanted) const;

  Code code_;
  uint32_t offset_ = 0;
  uint64_t targets_[2] = {};  // of the listing's own jumps
  const uint8_t* landings_ = nullptr;
  int call_ = 0;  // the line at `offset_`
  int count_ = 0;
  Line lines_[2 * kReach];
};

}  // namespace nearwire::front
