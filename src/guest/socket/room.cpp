#include "guest/socket/room.hpp"

#include <fcntl.h>
#include <linux/tcp.h>

#include <algorithm>
#include <charconv>
#include <string_view>

#include "guest/link/session.hpp"

namespace nearwire::guest {
namespace {

constexpr int kSendBufferLocked = 1;  // in SO_BUF_LOCK

// The last of the three numbers in net.ipv4.tcp_wmem, or its default.
uint32_t greatest_automatic_buffer() {
  char text[48] = {};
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
  const auto spare = static_cast<int>(sys(SYS_socket, AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0));
  uint32_t size = 0;
  set_send_buffer(spare, greatest_automatic_buffer());
  if (get_option(spare, SOL_SOCKET, SO_SNDBUF, size)) widest.store(size);
  sys(SYS_close, spare);
  return size;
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
  socket.out.limit = std::clamp(limit, kLeastLimit, kRingBytes);
  socket.options.sure_room = std::clamp(size / 2, kLeastLimit, socket.out.limit);
}

void widen_send_buffer(Socket& socket, size_t bytes) {
  if (socket.has(Fact::kBufferIsWide)) return;
  if (unread_on_tcp(socket) + bytes <= socket.options.sure_room) return;
  const wire::Widen request{.side = socket.side,
                            .slot = socket.slot_index,
                            .channel = socket.mapping->id,
                            .bytes = static_cast<uint32_t>(greatest_automatic_buffer())};
  int locks = kSendBufferLocked;
  uint32_t size = 0;
  get_option(socket.descriptor, SOL_SOCKET, SO_BUF_LOCK, locks);
  get_option(socket.descriptor, SOL_SOCKET, SO_SNDBUF, size);
  const bool is_automatic = (locks & kSendBufferLocked) == 0;
  if (is_automatic && size < widest_buffer()) {
    set_send_buffer(socket.descriptor, widest_buffer());
    set_option(socket.descriptor, SOL_SOCKET, SO_BUF_LOCK, locks);
  }
  const bool needs_agent = is_automatic && std::max(size, widest_buffer()) < request.bytes;
  if (!needs_agent || ask_to_widen(request)) socket.note(Fact::kBufferIsWide);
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
