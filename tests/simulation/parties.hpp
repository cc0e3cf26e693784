// The parties to a channel, running the real code of src/protocol/channel over a mock kernel. They follow the
// guest's and the agent's order of calls, but no wait has a timeout, so that a lost wake-up is a deadlock.
#pragma once

#include <array>
#include <atomic>
#include <functional>
#include <vector>

#include "protocol/channel/host.hpp"
#include "protocol/channel/recall.hpp"
#include "protocol/channel/waking.hpp"
#include "protocol/channel/writer.hpp"

namespace nearwire::simulation {

// Whatever runs the parties defines these.
bool deviate();                                       // usually false
void block_until(const std::function<bool()>& done);  // `done` reads the mock kernel alone
[[noreturn]] void fail(const char* what);

// The bytes that one side sends to the other.
struct Flow {
  std::vector<uint32_t> writes;  // their sizes
  uint32_t read_size;
  size_t ahead;  // how many bytes the writer may be ahead of the reader as it begins a write
};

// The kernel's part of one direction, and what its programs have seen.
struct Direction {
  std::vector<unsigned char> tcp;
  std::atomic<size_t> tcp_end = 0;
  std::atomic<bool> has_ended = false;  // by a FIN or a reset
  std::atomic<bool> is_reset = false;
  std::atomic<bool> resets_on_close = false;
  std::atomic<bool> is_locked_by_agent = false;
  std::atomic<uint32_t> futex_wakes = 0;
  std::atomic<bool> bell = false;

  std::atomic<size_t> wrote = 0;    // by the results of calls
  std::atomic<size_t> offered = 0;  // with the call under way
  std::atomic<size_t> read = 0;
  std::atomic<bool> reader_is_dead = false;
  std::atomic<size_t> ring_bytes = 0;
  std::atomic<size_t> ring_read = 0;
  std::atomic<size_t> being_read = 0;  // copied by a read that has not returned
  std::atomic<size_t> recalled = 0;
  std::atomic<size_t> recalled_by_agent = 0;
  std::atomic<bool> was_taken_over = false;  // from an agent that had died in its recall
  std::atomic<bool> was_thawed = false;
};

class World {
 public:
  // The pool is one block, or, if `tight`, three chunks of it.
  World(channel::Channel& channel, bool event_loops, bool tight);

  // `side` is the reader's, here and below. Call before any party starts.
  void expect(int side, const Flow& flow);
  // As if the writer had already said that it has nothing on TCP, so that its first write takes the ring.
  void warm_up(int side) { channel::Writer(views_.at(1 - side), ring(side)).publish_sent(0); }
  void write(int side, const Flow& flow);
  void read(int side, const Flow& flow);

  // Someone seals the ring, and is killed before waking anybody. No agent hears of that.
  void kill_sealer(int side);

  void seal_recall_and_wake();
  void reclaim_and_grant_again();
  // The kernel closes the sockets of a process that has died.
  void close_for_dead(int side);
  // Likewise, and that drops its locks.
  void close_for_dead_agent() {
    for (Direction& direction : directions_) direction.is_locked_by_agent = false;
  }
  // From now on neither side's wake-ups reach the other.
  void part() { parted_ = true; }

  [[nodiscard]] const Direction& direction(int side) const { return directions_.at(side); }

 private:
  channel::Ring& ring(int side) { return channel_.slots[0].ring[side]; }
  channel::End& writer_of(int side) { return channel_.end(0, 1 - side); }
  bool write_to_ring(int side, channel::Writer& writer, uint32_t size, uint64_t sent);
  void end_run(int side, channel::Writer& writer);
  // False at the stream's end.
  bool read_kernel(int side, const Flow& flow, uint64_t& taken);
  bool read_only_record(int side, channel::Reader& reader, const Flow& flow, uint64_t taken);
  // If `is_killed`, the caller dies before its system calls.
  void notify(int side, channel::Requests requests, bool is_killed = false);
  void sleep_on_futex(int side, const channel::Reader& reader, uint64_t taken);
  void sleep_in_event_loop(int side, uint64_t taken);

  channel::Channel& channel_;
  std::array<channel::View, 2> views_;
  bool event_loops_;
  bool parted_ = false;
  std::array<Direction, 2> directions_;
};

}  // namespace nearwire::simulation
