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

// The last number in one of the kernel's settings. Opening its file costs several times what a spill does.
class Setting {
 public:
  constexpr Setting(const char* path, uint32_t usual) : path_(path), usual_(usual) {}

  uint32_t get() {
    if (const int64_t now = rough_now(); now >= stale_at_.load()) {
      value_.store(read());
      stale_at_.store(now + 10 * kSecond);
    }
    return value_.load();
  }

 private:
  [[nodiscard]] uint32_t read() const {
    char text[48] = {};
    const GuestTakesNumbers taking;
    const long file = sys(SYS_open, path_, O_RDONLY | O_CLOEXEC);
    const long size = sys(SYS_read, file, text, sizeof text);
    sys(SYS_close, file);
    uint32_t value = usual_;
    if (size > 0) std::from_chars(text + (std::string_view(text, size).rfind('\t') + 1), text + size, value);
    return value;
  }

  const char* path_;
  uint32_t usual_;
  Atomic<uint32_t> value_;
  Atomic<int64_t> stale_at_;
};

constinit Setting greatest_automatic_buffer("/proc/sys/net/ipv4/tcp_wmem", 4 << 20);
constinit Setting usual_most_unsent("/proc/sys/net/ipv4/tcp_notsent_lowat", UINT32_MAX);

// The kernel charges a buffer for each packet's overhead too, and calls a socket writable only while a third
// of it is free.
constexpr uint32_t kEighthsForRing = 5;

// How much of a buffer a recall can fill. No packet has more than half the peer's largest window, and small
// ones cost more than their bytes again.
uint32_t eighths_that_fit(int descriptor) {
  constexpr uint64_t kOverhead = 1280;
  tcp_info info{};
  if (!get_option(descriptor, IPPROTO_TCP, TCP_INFO, info)) return kEighthsForRing;
  const uint64_t packet = std::max(info.tcpi_snd_mss, info.tcpi_snd_wnd / 2);
  return std::clamp<uint32_t>(8 * packet / (packet + kOverhead), 1, 7);
}

// Before a write of `bytes` that lacks room. Returns the longest such burst that the peer has read.
uint32_t note_burst(Socket& socket, size_t bytes) {
  constexpr uint32_t kLongestBurst = 64 << 20;
  Burst& burst = socket.flow.burst;
  const auto read = static_cast<uint32_t>(read_by_peer(socket) + socket.out.ring.ring().tcp_taken.load());
  const auto written =
      static_cast<uint32_t>(socket.out.ring_bytes - socket.flow.recalled_bytes + socket.out.tcp.bytes);
  const uint32_t taken = std::max(static_cast<int32_t>(read - burst.from), 0);
  burst.most_read = std::max(burst.most_read, std::min(taken, burst.size));
  if (taken >= burst.size) burst.from = read;
  burst.size = std::min<uint64_t>(uint64_t{written - burst.from} + bytes, kLongestBurst);
  return burst.most_read;
}

void set_ring_limit(Socket& socket, uint32_t bytes) {
  constexpr uint32_t kLeastLimit = 1024;
  socket.out.limit = std::max(std::min(bytes, socket.flow.most_in_ring), kLeastLimit);
}

// To `least` bytes, or to what a ring of `ring_bytes` needs within `most`. If that is too little, the ring
// gives up its margin.
void widen_to(Socket& socket, uint64_t least, uint64_t ring_bytes = 0, uint64_t most = UINT32_MAX) {
  constexpr int64_t kBetweenRequests = 10 * kMillisecond;
  Flow& flow = socket.flow;
  if (flow.send_buffer == UINT32_MAX || rough_now() < flow.widen_at ||
      (least <= flow.send_buffer && (ring_bytes <= socket.out.limit || most / 8 * 7 <= socket.out.limit)))
    return;
  const uint32_t fitting = eighths_that_fit(socket.descriptor);
  const uint32_t usual = std::min(fitting, kEighthsForRing);
  const uint64_t needed = (ring_bytes / usual + 1) * 8;
  const uint32_t eighths = needed > most ? fitting : usual;
  const uint32_t greatest = greatest_automatic_buffer.get();
  const auto wanted = static_cast<uint32_t>(std::min<uint64_t>(std::clamp(needed, least, most), greatest));
  const bool is_automatic = !kSendBuffer.is_locked(socket.descriptor);
  const uint32_t size = is_automatic ? kSendBuffer.grow_towards(socket.descriptor, wanted) : 0;
  if (is_automatic) set_ring_limit(socket, size / 8 * eighths);
  flow.send_buffer = is_automatic && size + 1 < greatest ? size : UINT32_MAX;
  flow.wanted_buffer.store(flow.send_buffer < wanted ? wanted : 0);
  if (flow.send_buffer >= wanted) return;
  // It asks until it sees the size, since the agent may be away.
  flow.widen_at = rough_now() + kBetweenRequests;
  post_news(socket, SocketNews::kUnsettled);
}

}  // namespace

uint32_t most_unsent(int descriptor) {
  uint32_t own = 0;
  get_option(descriptor, IPPROTO_TCP, TCP_NOTSENT_LOWAT, own);
  return own != 0 ? own : usual_most_unsent.get();
}

// A program that sizes its buffers is asking for back-pressure, and may have chosen a very small one.
void load_ring_limit(Socket& socket) {
  uint32_t unsent = 0;
  get_option(socket.descriptor, IPPROTO_TCP, TCP_NOTSENT_LOWAT, unsent);
  set_ring_limit_by(socket, kSendBuffer.size(socket.descriptor), kSendBuffer.is_locked(socket.descriptor),
                    unsent);
}

void set_ring_limit_by(Socket& socket, uint32_t size, bool is_locked, uint32_t unsent) {
  socket.flow.most_in_ring = std::min(kRingBytes, unsent != 0 ? unsent : usual_most_unsent.get());
  set_ring_limit(socket, is_locked ? size / 4 : size / 8 * kEighthsForRing);
  socket.out.kernel_has_room.store(false);
  socket.flow.wanted_buffer.store(0);
  socket.flow.send_buffer = is_locked ? UINT32_MAX : size;
}

void widen_for_ring(Socket& socket, size_t bytes) {
  const uint64_t burst = std::bit_ceil(2 * (uint64_t{socket.out.ring.unread()} + bytes));
  if (burst <= socket.out.limit) return;
  const uint32_t earned = std::max(std::bit_ceil(4 * note_burst(socket, bytes)), kRingBytes);
  widen_to(socket, 0, std::min<uint64_t>(burst, socket.flow.most_in_ring), earned);
}

// The kernel's own size is about four times its congestion window, with the overhead of packets. A writer
// is faster on rings than the kernel's tuning, so a socket takes a whole ring's worth in any case.
void widen_send_buffer(Socket& socket, size_t bytes) {
  const Flow& flow = socket.flow;
  if (unread_on_tcp(socket) + socket.out.ring.unread() + bytes > flow.send_buffer / 2)
    widen_to(socket, std::max(std::bit_floor(4 * note_burst(socket, bytes)), flow.most_in_ring));
}

void ask_to_widen(Socket& socket) {
  const uint32_t bytes = socket.flow.wanted_buffer.load();
  if (!socket.is(State::kRing) || bytes == 0 || !begin_session()) return;
  send_to_agent(wire::Widen{
      .side = socket.side, .slot = socket.slot_index, .channel = socket.mapping->id, .bytes = bytes});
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
