// Has a blocking connection change hands now and then, in the middle of its conversation.
#pragma once

#include <span>

#include "chaos/dice.hpp"
#include "chaos/stream.hpp"

namespace nearwire::chaos {

class HandOvers {
 public:
  explicit HandOvers(Connection& connection);

  // Is asked before each read or write.
  bool is_due() { return --calls_left_ == 0; }
  // A forked child may make the call that is due. A hand-over that the program's limits refuse is left out.
  void make_one(std::span<std::byte> buffer);

 private:
  void note_unread_ring_bytes();
  void let_a_child_call(std::span<std::byte> buffer);
  void lend_to_another_program();
  void pass_over_a_unix_socket();

  Connection& connection_;
  Dice dice_;
  uint64_t calls_left_;
};

}  // namespace nearwire::chaos
