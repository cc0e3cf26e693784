#include "parties.hpp"

#include <algorithm>
#include <cstring>
#include <numeric>

namespace nearwire::simulation {
namespace {

using channel::Recall;
using channel::Run;
using channel::step;

constexpr uint64_t kWithheld = ~uint64_t{0} << 3;

unsigned char byte_at(int side, size_t offset) {
  return static_cast<unsigned char>((((offset + 1) * 0x9e3779b1) >> 16) + side);
}

// A copy can be interrupted half-way.
void fill(unsigned char* bytes, uint32_t size, int side, size_t offset) {
  for (uint32_t index = 0; index < size; ++index) {
    if (index == size / 2) step();
    bytes[index] = byte_at(side, offset + index);
  }
}

void compare(const unsigned char* bytes, size_t size, int side, size_t offset) {
  for (size_t index = 0; index < size; ++index) {
    if (bytes[index] != byte_at(side, offset++)) fail("a byte was lost, repeated, reordered or changed");
  }
}

// What a read has copied. It is compared only if the read counts.
struct Copy {
  uint32_t operator()(const unsigned char* from, uint32_t count) {
    bytes.insert(bytes.end(), from, from + count / 2);
    step();
    bytes.insert(bytes.end(), from + count / 2, from + count);
    return count;
  }

  std::vector<unsigned char> bytes;
};

// The writer's socket, as a recall uses it.
struct Socket {
  [[nodiscard]] std::optional<uint32_t> given() const { return step(), direction.tcp_end.load(); }

  [[nodiscard]] bool has_sent_since(uint32_t earlier) const { return given() != earlier; }

  // It may take only one byte, and then have no room.
  long send(std::span<iovec> pieces) {
    step();
    if (std::exchange(is_full, false)) return 0;
    std::vector<unsigned char> bytes;
    for (const iovec& piece : pieces)
      std::copy_n(static_cast<unsigned char*>(piece.iov_base), piece.iov_len, std::back_inserter(bytes));
    is_full = bytes.size() > 1 && deviate();
    if (is_full) bytes.resize(1);
    if (direction.tcp_end + bytes.size() > direction.tcp.size()) fail("more was sent than was written");
    std::ranges::copy(bytes, &direction.tcp[direction.tcp_end]);
    direction.recalled += bytes.size();
    if (party == Run::kAgentRecalls) direction.recalled_by_agent += bytes.size();
    direction.tcp_end += bytes.size();
    return std::ssize(bytes);
  }

  [[nodiscard]] bool is_locked_by_agent() const {
    step();
    if (!direction.is_locked_by_agent) direction.was_taken_over = true;
    return direction.is_locked_by_agent;
  }
  static void push() {}
  static void reset() { fail("an honest ring was reset"); }
  void restore_linger() const { step(), direction.resets_on_close = false; }

  Direction& direction;
  Run party;
  bool is_full = false;
};

}  // namespace

World::World(channel::Channel& channel, bool event_loops, bool tight)
    : channel_(channel), event_loops_(event_loops) {
  for (channel::View& view : views_) {
    view.channel = &channel;
    view.mapped_blocks.store(1);
  }
  channel.header.block_limit.store(1);
  channel::grant_chunks(channel, 0, channel::kWholeBlock);
  if (tight) channel.free_chunks[0].fetch_and(~kWithheld);
}

void World::expect(int side, const Flow& flow) {
  directions_.at(side).tcp.resize(std::reduce(flow.writes.begin(), flow.writes.end(), size_t{0}));
}

void World::notify(int side, channel::Requests requests, bool is_killed) {
  // A wake-up does not reach a side that has been parted from this one.
  struct Waker {
    void wake_futex(channel::Ring& /*ring*/) const {
      if (gets_through()) ++direction.futex_wakes;
    }
    void ring_bell() const {
      if (gets_through()) direction.bell = true;
    }
    static bool hold_bell() { return false; }
    [[nodiscard]] bool gets_through() const { return step(), !is_killed && !world.parted_; }

    World& world;
    Direction& direction;
    bool is_killed;
  };
  channel::Doorbell& doorbell = channel_.doorbell[side];
  if (channel::announce(doorbell, 0, ring(side)))
    channel::wake(doorbell, ring(side), requests, Waker{*this, directions_.at(side), is_killed});
}

bool World::write_to_ring(int side, channel::Writer& writer, uint32_t size, uint64_t sent) {
  Direction& direction = directions_.at(side);
  if (!writer.open(sent)) return false;
  if (writer_of(side).run() == Run::kNone) {
    direction.resets_on_close = true;
    if (!channel::begin_run(ring(side), writer_of(side), sent)) return direction.resets_on_close = false;
  }
  const channel::Writer::Draft draft = writer.reserve(size);
  if (!draft) return false;
  fill(writer.bytes_of(draft), size, side, direction.wrote);
  if (!writer.commit(draft, sent)) {
    writer.discard(draft);
    return false;
  }
  direction.ring_bytes += size;
  notify(side, channel::Requests::kClaim);
  return true;
}

void World::end_run(int side, channel::Writer& writer) {
  Direction& direction = directions_.at(side);
  if (writer_of(side).run() == Run::kNone) return;
  writer.publish_unknown();
  Socket socket{direction, Run::kWriterRecalls};
  for (Recall outcome = Recall::kNoRoom; outcome != Recall::kDone;) {
    outcome = channel::recall(views_.at(1 - side), ring(side), writer_of(side), socket.party, socket);
    if (outcome == Recall::kBusy) block_until([&] { return !direction.is_locked_by_agent; });
  }
}

void World::write(int side, const Flow& flow) {
  Direction& direction = directions_.at(side);
  channel::Writer writer(views_.at(1 - side), ring(side));
  writer.publish_sent(0);
  for (const uint32_t size : flow.writes) {
    direction.offered += size;
    if (deviate() || !write_to_ring(side, writer, size, direction.tcp_end)) {
      end_run(side, writer);
      const size_t sent = direction.tcp_end;
      writer.publish_sent(sent + size);
      notify(side, channel::Requests::kClaim);
      fill(&direction.tcp.at(sent), size, side, direction.wrote);
      direction.tcp_end = sent + size;
    }
    direction.wrote += size;
    // Like a program that waits for an answer, which leaves a lost wake-up with nothing to hide it.
    block_until([&] { return direction.read + flow.ahead >= direction.wrote || direction.reader_is_dead; });
  }
  channel::seal(ring(side));
  end_run(side, writer);
  notify(side, channel::Requests::kLeave);
  step();
  if (direction.resets_on_close) fail("a socket still resets on close after its run");
  direction.has_ended = true;
}

void World::sleep_on_futex(int side, const channel::Reader& reader, uint64_t taken) {
  Direction& direction = directions_.at(side);
  const uint32_t expected = channel::request_wake(ring(side), channel::kSleepsOnFutex);
  if (channel::Tail{ring(side).tail.load()}.written() != reader.collected() || !reader.tcp_is_quiet(taken))
    return;
  const uint32_t wakes = direction.futex_wakes;
  if (ring(side).sleeping.load() == expected) block_until([&] { return direction.futex_wakes != wakes; });
}

void World::sleep_in_event_loop(int side, uint64_t taken) {
  Direction& direction = directions_.at(side);
  channel::Doorbell& doorbell = channel_.doorbell[side];
  channel::want(doorbell, channel::Asker::kFirstSet, channel::Want::kBellAtOnce);
  channel::fence();
  if (doorbell.ready[0].load() == 0) {
    block_until([&] { return direction.bell || direction.has_ended || direction.tcp_end > taken; });
    direction.bell = false;
  }
  doorbell.ready[0].exchange(0);
}

// As the guest's short path does.
bool World::read_only_record(int side, channel::Reader& reader, const Flow& flow, uint64_t taken) {
  Direction& direction = directions_.at(side);
  const channel::Tail tail{ring(side).tail.load()};
  if (!event_loops_ || !tail.open() || tail.written() == reader.consumed()) return false;
  Copy copy;
  direction.being_read = channel::distance(reader.consumed(), tail.written());
  const uint32_t count = reader.read_only_record(tail, flow.read_size, copy);
  compare(copy.bytes.data(), count, side, taken + direction.ring_read);
  direction.ring_read += count;
  direction.being_read = 0;
  return count > 0;
}

bool World::read_kernel(int side, const Flow& flow, uint64_t& taken) {
  Direction& direction = directions_.at(side);
  step();
  block_until([&] { return direction.has_ended || direction.tcp_end > taken; });
  const size_t count = std::min<size_t>(direction.tcp_end - taken, flow.read_size);
  if (count > 0) compare(&direction.tcp.at(taken), count, side, taken + direction.ring_read);
  taken += count;
  return count > 0;
}

void World::read(int side, const Flow& flow) {
  Direction& direction = directions_.at(side);
  channel::Reader reader(views_.at(side), ring(side));
  uint64_t taken = 0;
  const auto offset = [&] { return taken + direction.ring_read; };
  reader.arm(taken);
  for (;; direction.read = offset()) {
    if (read_only_record(side, reader, flow, taken)) continue;
    if (!reader.collect()) fail("an honest ring was taken for nonsense");
    if (channel::is_frozen(ring(side))) {
      if (writer_of(side).run() == Run::kNone) {
        reader.skip_recalled();
        if (reader.disarm()) reader.arm(taken);
      } else if (!read_kernel(side, flow, taken)) {
        if (!direction.is_reset) break;
        if (!reader.collect() || !reader.thaw(taken - writer_of(side).given.load()))
          fail("a dead writer's ring could not be thawed");
        direction.was_thawed = true;
      }
    } else if (reader.unread() > 0) {
      Copy copy;
      direction.being_read = std::min(reader.unread(), flow.read_size);
      const long count = reader.read(flow.read_size, false, copy);
      direction.being_read = 0;
      if (count == channel::kOvertaken) continue;
      if (count <= 0) fail("unread bytes could not be read");
      compare(copy.bytes.data(), count, side, offset());
      direction.ring_read += count;
    } else if (reader.tcp_is_quiet(taken) && !(event_loops_ && direction.has_ended) && !deviate()) {
      event_loops_ ? sleep_in_event_loop(side, taken) : sleep_on_futex(side, reader, taken);
    } else if (reader.disarm()) {
      if (!read_kernel(side, flow, taken)) break;
      reader.arm(taken);
    }
  }
  if (offset() < direction.wrote) fail("EOF after lost bytes");
  if (offset() > direction.offered) fail("more was read than was written");
}

void World::close_for_dead(int side) {
  Direction& written = directions_.at(1 - side);
  written.is_reset = written.resets_on_close.load();
  if (!written.is_reset && written.tcp_end + written.ring_read + written.being_read < written.wrote)
    fail("a FIN has overtaken bytes in a ring");
  written.has_ended = true;
  directions_.at(side).reader_is_dead = true;
}

void World::seal_recall_and_wake() {
  const auto has_writer = [this](int side) { return !directions_.at(1 - side).reader_is_dead; };
  for (const int side : {0, 1}) channel::seal(ring(side));
  for (const int side : {0, 1}) {
    Direction& direction = directions_.at(side);
    if (direction.tcp.empty() || !has_writer(side)) continue;
    Socket socket{direction, Run::kAgentRecalls};
    direction.is_locked_by_agent = true;
    while (channel::recall(views_.at(side), ring(side), writer_of(side), socket.party, socket) ==
           Recall::kNoRoom) {
    }
    direction.is_locked_by_agent = false;
    if (writer_of(side).run() != Run::kNone && channel::has_unread(ring(side))) channel::freeze(ring(side));
  }
  for (const int side : {0, 1}) {
    Direction& direction = directions_.at(side);
    channel::find_sleepers(ring(side).sleeping, channel::Requests::kLeave);
    step();
    ++direction.futex_wakes;
    direction.bell = true;
  }
}

void World::kill_sealer(int side) {
  channel::seal(ring(side));
  notify(side, channel::Requests::kLeave, true);
}

void World::reclaim_and_grant_again() {
  if (!channel::reclaim_chunks(channel_, 0, channel::kWholeBlock)) return;
  step();
  std::memset(channel_.pool, 0, channel::kBlockBytes);
  channel::grant_chunks(channel_, 0, channel::kWholeBlock);
}

}  // namespace nearwire::simulation
