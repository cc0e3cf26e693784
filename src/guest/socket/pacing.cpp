#include "guest/socket/pacing.hpp"

#include <algorithm>
#include <utility>

#include "guest/link/session.hpp"
#include "guest/wait/waiting.hpp"

namespace nearwire::guest {
namespace {

constexpr int64_t kProbe = 200 * kMicrosecond;
// On a busy host a reader may wait this long for a core. A channel gets one such probe an interval, so a peer
// that never reads takes a hundredth of the writer's time at most.
constexpr int64_t kLongProbe = 10 * kMillisecond;
constexpr int64_t kLongProbeInterval = 100 * kLongProbe;
// A writer sends this much over TCP between probes, and twice as much after each that fails.
constexpr uint64_t kProbeInterval = 256 << 10;
constexpr uint8_t kMostDoublings = 6;

constexpr int64_t kTrusted = 10 * kSecond;
constexpr uint64_t kLeastWindow = 64 << 10;
constexpr uint32_t kCommonBlocks = 8;
// Where cores are full, a pause costs no wake-up, and what counts is that the chunks stay in the cache.
constexpr uint32_t kBusyWindow = 96 << 10;
constexpr uint64_t kBulkPerWindow = 8;  // a stream's window grows to this fraction of what it has sent

uint64_t reader_progress(const Socket& socket) {
  const channel::Ring& ring = socket.out.ring.ring();
  return uint64_t{ring.consumed.load()} + ring.tcp_taken.load();
}

template <typename Happened>
bool happens_within(int64_t duration, Happened&& happened) {
  for (const int64_t start = rough_now(); !happened();) {
    const int64_t waited = rough_now() - start;
    if (waited >= duration) return false;
    waited < kProbe ? static_cast<void>(sys(SYS_sched_yield)) : nap(waited / 4);
  }
  return true;
}

bool long_probe_is_due(const Mapping& mapping, int64_t now) {
  return now >= mapping.next_long_probe.load();
}

template <typename Happened>
bool happens_soon(Mapping& mapping, Happened&& happened) {
  const int64_t now = rough_now();
  const bool patient = long_probe_is_due(mapping, now);
  if (happens_within(patient ? kLongProbe : kProbe, happened)) return true;
  if (patient) mapping.next_long_probe.store(now + kLongProbeInterval);
  return false;
}

uint32_t window_of(const Socket& socket) {
  const Pacing& pacing = socket.out.pacing;
  const uint32_t limit = socket.out.limit;
  if (socket.watches == nullptr || !socket.nonblocking || pacing.wide) return limit;
  return std::min<uint64_t>(std::max(pacing.bulk / kBulkPerWindow, kLeastWindow), limit);
}

// Only for a program that is seen to wait for room, as an early EAGAIN means nothing to any other.
bool peer_reads_promptly(const Socket& socket) {
  return waits_for_room(socket) && rough_now() - socket.mapping->prompt_read_at.load() < kTrusted;
}

// True if the pool has grown. Waits for the agent only if the reader cannot be counted on to make room.
bool grow_pool(const Socket& socket, bool prompt) {
  const channel::Header& header = socket.mapping->shared->header;
  const uint32_t unread = socket.out.ring.unread();
  const uint32_t window = window_of(socket);
  if (unread > (prompt ? window / 2 : window - channel::kMaxRecordBytes)) return false;
  const uint32_t before = header.block_limit.load();
  // An earlier request that was not waited for may still be on its way.
  const bool asked = header.starved.load() == 0 ? ask_for_blocks(*socket.mapping)
                                                : long_probe_is_due(*socket.mapping, rough_now());
  if (!asked || (prompt && unread > channel::kSmallRecordBytes)) return false;
  // The agent is silent when the budget is spent, so the long wait is rationed too.
  return happens_soon(*socket.mapping,
                      [&] { return header.block_limit.load() > before || header.starved.load() == 0; });
}

bool probe(Socket& socket) {
  return happens_soon(*socket.mapping, [&] { return reader_progress(socket) != socket.out.pacing.progress; });
}

Pace spill(Socket& socket) {
  Pacing& pacing = socket.out.pacing;
  pacing.reader_is_active = false;
  pacing.next_probe = socket.out.tcp.bytes + (kProbeInterval << pacing.failed_probes);
  pacing.failed_probes = std::min<uint8_t>(pacing.failed_probes + 1, kMostDoublings);
  return Pace::kSpill;
}

Pace hold(Socket& socket, bool may_block) {
  const uint32_t below = std::max(std::bit_floor(socket.out.ring.unread()) / 2, 2U);
  if (!socket.out.ring.await_room(below, socket.out.tcp.bytes)) return Pace::kRetry;
  if (reader_progress(socket) != socket.out.pacing.progress) return Pace::kRetry;
  // Two ends that both block in a write would each wait for the other to read. At least one sees the other's
  // bit.
  const bool mutual =
      may_block && channel::Tail{socket.incoming(*socket.slot.load()).tail.load()}.writer_waits();
  return mutual ? Pace::kSpill : Pace::kHold;
}

// A trickle counts as a stall, or it would hold up for minutes a write that TCP takes at once.
bool keeps_up(const Pacing& pacing) {
  return pacing.progress - pacing.credited >= channel::kMaxRecordBytes;
}

void credit_reader(Pacing& pacing, int64_t now) {
  pacing.credited = pacing.progress;
  pacing.progress_at = now;
}

// The reader's progress since the last look, if it is known to be active.
Pace follow_reader(Socket& socket, bool moved, bool may_block) {
  Pacing& pacing = socket.out.pacing;
  const int64_t now = rough_now();
  if (keeps_up(pacing)) {
    socket.mapping->prompt_read_at.store_release(now);
    credit_reader(pacing, now);
    pacing.failed_probes = 0;
    return Pace::kRetry;
  }
  if (now < stall_at(socket)) return moved ? Pace::kRetry : hold(socket, may_block);
  socket.mapping->prompt_read_at.store_release(0);
  return std::exchange(pacing.wide, true) ? spill(socket) : Pace::kRetry;
}

Pace await_reader(Socket& socket, bool ring_is_open, bool may_block) {
  Pacing& pacing = socket.out.pacing;
  const channel::Writer& ring = socket.out.ring;
  if (channel::Tail{socket.outgoing(*socket.slot.load()).tail.load()}.sealed()) return Pace::kSpill;
  if (!ring_is_open && !pacing.reader_is_active) {
    if (pacing.next_probe == 0) pacing.next_probe = socket.out.tcp.bytes + kProbeInterval;
    if (socket.out.tcp.bytes < pacing.next_probe) return Pace::kSpill;
  }
  const uint64_t progress = reader_progress(socket);
  const bool moved = progress != std::exchange(pacing.progress, progress);
  // Other connections have the chunks, and nobody will say when they are free.
  if (ring_is_open && ring.unread() <= channel::kSmallRecordBytes) return moved ? Pace::kRetry : Pace::kSpill;
  if (pacing.reader_is_active && (!keeps_up(pacing) || rough_now() < stall_at(socket) + kStall)) {
    return follow_reader(socket, moved, may_block);
  }
  // A blocked writer cannot tell a held write from a slow one, so its first hold is its probe.
  pacing.reader_is_active = may_block || peer_reads_promptly(socket) || probe(socket);
  credit_reader(pacing, rough_now());
  if (pacing.reader_is_active) return Pace::kRetry;
  if (ring_is_open)
    return std::exchange(pacing.wide, true) && ring.unread() > 0 ? spill(socket) : Pace::kRetry;
  return ring.open(socket.out.tcp.bytes) ? Pace::kRetry : spill(socket);
}

}  // namespace

channel::Writer::Draft reserve_in_window(Socket& socket, uint32_t length) {
  channel::Writer& ring = socket.out.ring;
  const uint32_t window = window_of(socket);
  if (ring.unread() <= window - length) return ring.reserve(length);
  const uint32_t most = core_is_busy(rough_now()) ? kBusyWindow : kCommonBlocks * channel::kBlockBytes;
  if (most <= window || ring.unread() > std::min(most, socket.out.limit) - length) return {};
  const channel::Writer::Draft draft = ring.reserve(length);
  const channel::Header& header = socket.mapping->shared->header;
  if (draft.bytes == nullptr && header.block_limit.load() < kCommonBlocks && header.starved.load() == 0)
    ask_for_blocks(*socket.mapping);
  return draft;
}

Pace pace(Socket& socket, bool ring_is_open, bool may_block, size_t write_size) {
  const bool promised = may_block && waits_for_room(socket) && write_size <= kRingBytes / 4;
  if (ring_is_open && grow_pool(socket, !may_block && peer_reads_promptly(socket))) return Pace::kRetry;
  return promised ? Pace::kSpill : await_reader(socket, ring_is_open, may_block);
}

void await_open_ring(Socket& socket) {
  happens_soon(*socket.mapping, [&] { return socket.out.ring.open(socket.out.tcp.bytes); });
}

bool throttle_early(Socket& socket) {
  const channel::Writer& ring = socket.out.ring;
  for (int tries = 0; tries < 4; ++tries) {
    const bool open = ring.open(socket.out.tcp.bytes);
    if (open && ring.unread() < socket.out.limit / 2) return false;
    const Pace next = await_reader(socket, open, false);
    if (next == Pace::kHold) socket.throttled.store(true);
    if (next != Pace::kRetry) return next == Pace::kHold;
  }
  return false;
}

}  // namespace nearwire::guest
