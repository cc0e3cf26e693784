#include "guest/socket/room.hpp"

#include <fcntl.h>
#include <linux/tcp.h>

#include <algorithm>
#include <bit>
#include <charconv>
#include <string_view>

#include "guest/link/session.hpp"
#include "guest/socket/buffer_size.hpp"
#include "guest/sys/standard_numbers.hpp"

namespace nearwire::guest {
namespace {

// The last of the three numbers in net.ipv4.tcp_wmem, or its default.
uint32_t read_greatest_buffer() {
  char text[48] = {};
  const GuestTakesNumbers taking;
  const long file = sys(SYS_open, "/proc/sys/net/ipv4/tcp_wmem", O_RDONLY | O_CLOEXEC);
  const long size = sys(SYS_read, file, text, sizeof text);
  sys(SYS_close, file);
  uint32_t greatest = 4 << 20;
  if (size > 0) std::from_chars(text + std::string_view(text, size).rfind('\t') + 1, text + size, greatest);
  return greatest;
}

// Opening that file costs several times what a spill does.
uint32_t greatest_automatic_buffer() {
  static constinit Atomic<uint32_t> greatest;
  static constinit Atomic<int64_t> stale_at;
  if (const int64_t now = rough_now(); now >= stale_at.load()) {
    greatest.store(read_greatest_buffer());
    stale_at.store(now + 10 * kSecond);
  }
  return greatest.load();
}

}  // namespace

// A program that sizes its buffers is asking for back-pressure. The kernel doubles SO_SNDBUF, and its
// reader's buffer takes more still, so the ring adds an eighth or so to what TCP would take.
void load_ring_limit(Socket& socket) {
  constexpr uint32_t kLeastLimit = 1024;
  const bool is_locked = kSendBuffer.is_locked(socket.descriptor);
  const uint32_t size = kSendBuffer.size(socket.descriptor);
  uint32_t unsent = 0;
  get_option(socket.descriptor, IPPROTO_TCP, TCP_NOTSENT_LOWAT, unsent);
  uint32_t limit = is_locked ? size / 4 : kRingBytes;
  if (unsent != 0) limit = std::min(limit, unsent);
  socket.out.limit = std::clamp(limit, kLeastLimit, kRingBytes);
  socket.out.kernel_has_room.store(false);
  socket.flow.wanted_buffer.store(0);
  socket.flow.send_buffer = is_locked ? UINT32_MAX : size;
}

// The kernel's own size is about four times its congestion window, with the overhead of packets. A writer
// is faster on rings than the kernel's tuning, so the buffer also takes what a small pool has kept out of the
// ring.
void widen_send_buffer(Socket& socket, size_t bytes) {
  constexpr int64_t kBetweenRequests = 100 * kMillisecond;
  Flow& flow = socket.flow;
  flow.sent.note(read_by_peer(socket));
  constexpr uint32_t kStep = kRingBytes / 8;
  const uint32_t kept_out = socket.out.limit - std::min(socket.out.limit, socket.out.ring.unread());
  if (socket.out.ring.open(socket.out.tcp.bytes)) flow.kept_out = (kept_out + kStep / 2) / kStep * kStep;
  const uint64_t earned = std::max<uint64_t>(std::bit_floor(4 * flow.sent.most), flow.kept_out);
  if (earned <= flow.send_buffer || unread_on_tcp(socket) + bytes <= flow.send_buffer / 2 ||
      rough_now() < flow.widen_at) {
    return;
  }
  const uint32_t greatest = greatest_automatic_buffer();
  const auto wanted = static_cast<uint32_t>(std::min<uint64_t>(earned, greatest));
  const bool is_automatic = !kSendBuffer.is_locked(socket.descriptor);
  const uint32_t size = is_automatic ? kSendBuffer.grow_towards(socket.descriptor, wanted) : 0;
  flow.send_buffer = is_automatic && size + 1 < greatest ? size : UINT32_MAX;
  flow.wanted_buffer.store(flow.send_buffer < wanted ? wanted : 0);
  if (flow.send_buffer >= wanted) return;
  // It asks until it sees the size, since the agent may be away.
  flow.widen_at = rough_now() + kBetweenRequests;
  post_news(socket, SocketNews::kUnsettled);
}

void ask_to_widen(Socket& socket) {
  const auto ask = [&](uint32_t bytes, uint32_t receive_buffer) {
    if (!socket.is(State::kRing) || bytes == 0 || !begin_session()) return;
    send_to_agent(wire::Widen{.side = socket.side,
                              .slot = socket.slot_index,
                              .channel = socket.mapping->id,
                              .bytes = bytes,
                              .receive_buffer = receive_buffer});
  };
  ask(socket.flow.wanted_buffer.load(), 0);
  const uint64_t change = socket.flow.wanted_receive_buffer.exchange(0);
  ask(static_cast<uint32_t>(change), change >> 32);
}

void ask_for_more_room(Mapping& mapping, size_t lacking, size_t noted) {
  const auto bytes = static_cast<uint32_t>(std::min<size_t>(lacking, kRingBytes));
  if (channel::note_shortage(*mapping.shared, bytes, std::min<size_t>(noted, bytes))) ask_for_blocks(mapping);
}

void note_empty_pool(Socket& socket, size_t lacking) {
  socket.flow.burst_end = socket.out.tcp.bytes + kRingBytes;
  socket.flow.burst_blocks = socket.mapping->shared->header.block_limit.load();
  ask_for_more_room(*socket.mapping, lacking);
}

void note_rest_of_burst(Socket& socket, size_t bytes) {
  const Flow& flow = socket.flow;
  const uint32_t left = flow.burst_end - socket.out.tcp.bytes;
  if (flow.burst_blocks == 0 || left > kRingBytes) return;
  const int64_t blocks = socket.mapping->shared->header.block_limit.load();
  const int64_t noted = kRingBytes - left - (blocks - flow.burst_blocks) * channel::kBlockBytes;
  const int64_t lacking = noted + static_cast<int64_t>(std::min<size_t>(bytes, left));
  if (lacking > 0) ask_for_more_room(*socket.mapping, lacking, std::max<int64_t>(noted, 0));
}

}  // namespace nearwire::guest
