#include "guest/pacing.hpp"

#include <algorithm>

#include "guest/session.hpp"

namespace nearwire::guest {
namespace {

constexpr int64_t kProbe = 200 * kMicrosecond;
constexpr int64_t kGrowWait = kMillisecond;
// A writer sends this much over TCP between probes, and twice as much after each that fails.
constexpr uint64_t kProbeInterval = 256 << 10;
constexpr uint8_t kMostDoublings = 6;

template <typename Happened>
bool happens_within(int64_t duration, Happened&& happened) {
  for (const int64_t until = rough_now() + duration; !happened(); sys(SYS_sched_yield)) {
    if (rough_now() >= until) return false;
  }
  return true;
}

// True if the agent has answered, perhaps with more blocks.
bool grow_pool(const Socket& socket) {
  const channel::Header& header = socket.mapping->shared->header;
  if (!socket.out.ring.is_within_limit(channel::kMaxRecordBytes) || header.starved.load() != 0) return false;
  const uint32_t before = header.block_limit.load();
  ask_for_blocks(*socket.mapping);
  happens_within(kGrowWait,
                 [&] { return header.starved.load() == 0 || header.block_limit.load() != before; });
  return header.block_limit.load() > before;
}

Pace hold(Socket& socket) {
  socket.out.ring.await_room();
  return socket.out.ring.reader_progress() == socket.out.pacing.progress ? Pace::kHold : Pace::kRetry;
}

Pace spill(Socket& socket) {
  Pacing& pacing = socket.out.pacing;
  pacing.reader_is_active = false;
  pacing.next_probe = socket.out.tcp.bytes + (kProbeInterval << pacing.failed_probes);
  pacing.failed_probes = std::min<uint8_t>(pacing.failed_probes + 1, kMostDoublings);
  return Pace::kSpill;
}

}  // namespace

Pace pace(Socket& socket, bool ring_is_open, bool may_block) {
  Pacing& pacing = socket.out.pacing;
  const channel::Writer& ring = socket.out.ring;
  if (channel::Tail{socket.outgoing(*socket.slot.load()).tail.load()}.sealed()) return Pace::kSpill;
  if (ring_is_open) {
    if (grow_pool(socket)) return Pace::kRetry;
    if (ring.unread() == 0 && pacing.progress == ring.reader_progress())
      return Pace::kSpill;  // others have the chunks
  } else if (!pacing.reader_is_active) {
    if (pacing.next_probe == 0) pacing.next_probe = socket.out.tcp.bytes + kProbeInterval;
    if (socket.out.tcp.bytes < pacing.next_probe) return Pace::kSpill;
  }
  const int64_t now = rough_now();
  const uint64_t progress = ring.reader_progress();
  const bool moved = progress != pacing.progress;
  pacing.progress = progress;
  if (pacing.reader_is_active && now - pacing.progress_at < (moved ? 2 * kStall : kStall)) {
    if (!moved) return hold(socket);
    pacing.progress_at = now;
    pacing.failed_probes = 0;
    return Pace::kRetry;
  }
  if (pacing.reader_is_active && !moved) return spill(socket);
  pacing.progress_at = now;
  // A blocked writer cannot tell a held write from a slow one, so its first hold is its probe.
  pacing.reader_is_active =
      may_block || happens_within(kProbe, [&] { return ring.reader_progress() != progress; });
  if (pacing.reader_is_active || (ring_is_open ? ring.unread() == 0 : ring.open(socket.out.tcp.bytes)))
    return Pace::kRetry;
  return spill(socket);
}

}  // namespace nearwire::guest
