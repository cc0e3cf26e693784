// One end's progress through a script. It says which call is due and records each result, and makes no calls.
#pragma once

#include <cstddef>
#include <optional>
#include <span>

#include "chaos/dice.hpp"
#include "chaos/record.hpp"
#include "chaos/script.hpp"

namespace nearwire::chaos {

class Conversation {
 public:
  // `end` has its role, and a caller's has its key. Rests between bursts are `pace` times the script's.
  Conversation(End& end, double pace);

  // No call is due before this moment.
  [[nodiscard]] Time resting_until() const { return end_->awake; }
  [[nodiscard]] bool wants_write() const;
  [[nodiscard]] bool wants_read() const;
  [[nodiscard]] bool wants_shutdown() const;
  [[nodiscard]] bool finished() const;

  // Each returns the part of `buffer` to pass to the call, whose result or -errno then goes to `end_*`.
  std::span<std::byte> begin_write(std::span<std::byte> buffer);
  void end_write(long result);
  std::span<std::byte> begin_read(std::span<std::byte> buffer);
  void end_read(long result, std::span<const std::byte> buffer);

  void connected(int error);
  void note_hand_over(bool on_unread_ring_bytes);
  void begin_shutdown();
  void begin_close(uint64_t kernel_received);

  // A caller makes the request under way its last.
  void wind_up();

 private:
  [[nodiscard]] uint64_t writable_limit() const;
  [[nodiscard]] uint64_t incoming_message_bytes() const;
  size_t draw_size(uint64_t most);
  void learn_key(std::span<const std::byte> bytes);
  void keep_first_difference(std::span<const std::byte> bytes);
  void rest_after_reading(uint64_t before, uint64_t after);
  void note_slices(uint64_t before, uint64_t after);
  void note_progress();
  void note_failure(long result);

  End* end_;
  double pace_;
  Dice dice_;
  std::optional<Script> script_;
  uint64_t partial_key_ = 0;
  Time write_began_ = 0;
};

}  // namespace nearwire::chaos
