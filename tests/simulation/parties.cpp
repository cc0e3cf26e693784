#include "parties.hpp"

#include <algorithm>
#include <cstring>
#include <numeric>

namespace nearwire::simulation {
namespace {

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

void World::write(int side, const Flow& flow) {
  Direction& direction = directions_.at(side);
  channel::Writer writer(views_.at(1 - side), ring(side));
  uint64_t sent = 0;
  writer.publish_sent(sent);
  for (const uint32_t size : flow.writes) {
    direction.offered += size;
    if (deviate() || !write_to_ring(side, writer, size, sent)) {
      writer.publish_sent(sent + size);
      notify(side, channel::Requests::kClaim);
      fill(&direction.tcp.at(sent), size, side, direction.wrote);
      sent += size;
      direction.tcp_end = sent;
    }
    direction.wrote += size;
    // Like a program that waits for an answer, which leaves a lost wake-up with nothing to hide it.
    block_until([&] { return direction.read + flow.ahead >= direction.wrote || direction.reader_is_dead; });
  }
  channel::seal(ring(side));
  notify(side, channel::Requests::kLeave);
  step();
  direction.fin = true;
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
    block_until([&] { return direction.bell || direction.fin || direction.tcp_end > taken; });
    direction.bell = false;
  }
  doorbell.ready[0].exchange(0);
}

// As the guest's short path does.
bool World::read_only_record(int side, channel::Reader& reader, const Flow& flow, size_t offset) {
  Direction& direction = directions_.at(side);
  const channel::Tail tail{ring(side).tail.load()};
  if (!event_loops_ || !tail.open() || tail.written() == reader.consumed()) return false;
  Copy copy;
  direction.being_read = channel::distance(reader.consumed(), tail.written());
  const uint32_t count = reader.read_only_record(tail, flow.read_size, copy);
  compare(copy.bytes.data(), count, side, offset);
  direction.ring_read += count;
  direction.being_read = 0;
  return count > 0;
}

void World::read(int side, const Flow& flow) {
  Direction& direction = directions_.at(side);
  channel::Reader reader(views_.at(side), ring(side));
  uint64_t taken = 0;
  bool is_frozen = false;  // the rest of the ring is then read from its copy
  const auto offset = [&] { return taken + reader.collected() - (is_frozen ? 0 : reader.unread()); };
  reader.arm(taken);
  for (;; direction.read = offset()) {
    if (read_only_record(side, reader, flow, offset())) continue;
    if (!reader.collect()) fail("an honest ring was taken for nonsense");
    if (reader.unread() > 0 && !is_frozen) {
      Copy copy;
      const size_t first = offset();
      direction.being_read = std::min(reader.unread(), flow.read_size);
      const long count = reader.read(flow.read_size, false, copy);
      is_frozen = count == channel::kOvertaken;
      if (is_frozen) continue;
      if (count <= 0) fail("unread bytes could not be read");
      compare(copy.bytes.data(), count, side, first);
      direction.ring_read += count;
      direction.being_read = 0;
    } else if (reader.tcp_is_quiet(taken) && !(event_loops_ && direction.fin) && !deviate()) {
      event_loops_ ? sleep_in_event_loop(side, taken) : sleep_on_futex(side, reader, taken);
    } else if (reader.disarm()) {
      step();
      block_until([&] { return direction.fin || direction.tcp_end > taken; });
      const size_t count = std::min<size_t>(direction.tcp_end - taken, flow.read_size);
      if (count == 0) break;
      compare(&direction.tcp.at(taken), count, side, offset());
      taken += count;
      reader.arm(taken);
    }
  }
  if (offset() < direction.wrote) fail("EOF after lost bytes");
  if (offset() > direction.offered) fail("more was read than was written");
}

void World::freeze_and_copy(int side) {
  Copy copy;
  channel::freeze(ring(side));
  const uint32_t position = ring(side).consumed.load() & channel::kPositionMask;
  const long count = channel::copy_frozen(views_.at(side), ring(side), SIZE_MAX, copy);
  if (count < 0) fail("an honest ring could not be copied");
  if (count > 0) compare(copy.bytes.data(), count, side, ring(side).tcp_taken.load() + position);
  directions_.at(side).copied += count;
}

void World::seal_and_wake() {
  for (const int side : {0, 1}) {
    Direction& direction = directions_.at(side);
    // The agent sets linger on the reader's socket unless this count is 0.
    if (channel::seal(ring(side)) == 0 && direction.ring_read + direction.being_read < direction.ring_bytes)
      fail("a seal missed unread bytes");
  }
  for (const int side : {0, 1}) {
    channel::find_sleepers(ring(side).sleeping, channel::Requests::kLeave);
    step();
    ++directions_.at(side).futex_wakes;
    directions_.at(side).bell = true;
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
