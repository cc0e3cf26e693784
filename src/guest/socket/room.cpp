#include "guest/socket/room.hpp"

#include <fcntl.h>
#include <linux/tcp.h>

#include <algorithm>
#include <bit>
#include <charconv>
#include <string_view>

#include "guest/link/session.hpp"
#include "guest/sys/standard_numbers.hpp"

namespace nearwire::guest {
namespace {

constexpr int kSendBufferLocked = 1;  // in SO_BUF_LOCK

// The last of the three numbers in net.ipv4.tcp_wmem, or its default.
uint32_t greatest_automatic_buffer() {
  char text[48] = {};
  const GuestTakesNumbers taking;
  const long file = sys(SYS_open, "/proc/sys/net/ipv4/tcp_wmem", O_RDONLY | O_CLOEXEC);
  const long size = sys(SYS_read, file, text, sizeof text);
  sys(SYS_close, file);
  uint32_t greatest = 4 << 20;
  if (size > 0) std::from_chars(text + std::string_view(text, size).rfind('\t') + 1, text + size, greatest);
  return greatest;
}

// The kernel doubles the size that it is given. Without privileges it takes no more than net.core.wmem_max.
void set_send_buffer(int descriptor, uint32_t size) {
  if (!set_option(descriptor, SOL_SOCKET, SO_SNDBUFFORCE, size / 2))
    set_option(descriptor, SOL_SOCKET, SO_SNDBUF, size / 2);
}

// The most of that which this process can set. A spare socket tells, since a buffer that has been made
// smaller cannot be made to grow back.
uint32_t widest_buffer() {
  static Atomic<uint32_t> widest;
  if (widest.load() != 0) return widest.load();
  const GuestTakesNumbers taking;
  const auto spare = static_cast<int>(sys(SYS_socket, AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0));
  uint32_t size = 0;
  set_send_buffer(spare, greatest_automatic_buffer());
  if (get_option(spare, SOL_SOCKET, SO_SNDBUF, size)) widest.store(size);
  sys(SYS_close, spare);
  return size;
}

// The kernel ends a connection whose window stays shut for TCP_USER_TIMEOUT, and a reader that has set
// SO_RCVBUF opens none while it reads the ring (upkeep.cpp). So a short timeout gets a ring that a slow
// reader can empty in that time. gRPC's 20 s get a whole one.
uint32_t limit_for_user_timeout(int descriptor) {
  constexpr uint64_t kMillisecondsForWholeRing = 20'000;
  uint32_t timeout = 0;
  if (!get_option(descriptor, IPPROTO_TCP, TCP_USER_TIMEOUT, timeout) || timeout == 0) return kRingBytes;
  const uint64_t share = uint64_t{kRingBytes} * timeout / kMillisecondsForWholeRing;
  return static_cast<uint32_t>(std::clamp<uint64_t>(share, kRingBytes / 16, kRingBytes));
}

}  // namespace

// A program that sizes its buffers is asking for back-pressure. The kernel doubles SO_SNDBUF, and its
// reader's buffer takes more still, so the ring adds an eighth or so to what TCP would take.
void load_ring_limit(Socket& socket) {
  constexpr uint32_t kLeastLimit = 1024;
  int locks = 0;
  uint32_t size = 0;
  uint32_t unsent = 0;
  get_option(socket.descriptor, SOL_SOCKET, SO_BUF_LOCK, locks);
  get_option(socket.descriptor, SOL_SOCKET, SO_SNDBUF, size);
  get_option(socket.descriptor, IPPROTO_TCP, TCP_NOTSENT_LOWAT, unsent);
  uint32_t limit = (locks & kSendBufferLocked) != 0 ? size / 4 : kRingBytes;
  if (unsent != 0) limit = std::min(limit, unsent);
  limit = std::min(limit, limit_for_user_timeout(socket.descriptor));
  socket.out.limit = std::clamp(limit, kLeastLimit, kRingBytes);
  socket.flow.wanted_buffer.store(0);
  socket.flow.send_buffer = (locks & kSendBufferLocked) != 0 ? UINT32_MAX : size;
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
  int locks = kSendBufferLocked;
  uint32_t size = 0;
  get_option(socket.descriptor, SOL_SOCKET, SO_BUF_LOCK, locks);
  get_option(socket.descriptor, SOL_SOCKET, SO_SNDBUF, size);
  const bool is_automatic = (locks & kSendBufferLocked) == 0;
  if (const uint32_t own = std::min(wanted, widest_buffer()); is_automatic && size < own) {
    set_send_buffer(socket.descriptor, own);
    set_option(socket.descriptor, SOL_SOCKET, SO_BUF_LOCK, locks);
    size = own;
  }
  flow.send_buffer = is_automatic && size + 1 < greatest ? size : UINT32_MAX;
  flow.wanted_buffer.store(flow.send_buffer < wanted ? wanted : 0);
  if (flow.send_buffer >= wanted) return;
  // It asks until it sees the size, since the agent may be away.
  flow.widen_at = rough_now() + kBetweenRequests;
  post_news(socket, SocketNews::kUnsettled);
}

void ask_to_widen(const Socket& socket) {
  if (!awaits_widening(socket) || !begin_session()) return;
  send_to_agent(wire::Widen{.side = socket.side,
                            .slot = socket.slot_index,
                            .channel = socket.mapping->id,
                            .bytes = socket.flow.wanted_buffer.load()});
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
