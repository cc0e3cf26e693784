#include "guest/socket/progress.hpp"

#include <fcntl.h>
#include <linux/sock_diag.h>
#include <linux/sockios.h>
#include <linux/tcp.h>
#include <sys/ioctl.h>

#include <algorithm>
#include <utility>

#include "guest/socket/buffer_size.hpp"
#include "guest/socket/leaving.hpp"
#include "guest/socket/option_list.hpp"
#include "guest/sys/standard_numbers.hpp"
#include "protocol/wire/messages.hpp"
#include "protocol/wire/window.hpp"

namespace nearwire::guest {
namespace {

// The largest packet. A window that opens by less may not start the kernel's timeout afresh.
constexpr uint32_t kStep = 64 << 10;
constexpr int64_t kBetweenSigns = kLongWaitForRoom / 4;
constexpr uint32_t kMostAdvanced = 1 << 20;

struct Queue {
  explicit Queue(int descriptor) {
    uint32_t memory[SK_MEMINFO_RCVBUF + 1] = {};
    get_option(descriptor, SOL_SOCKET, SO_MEMINFO, memory);
    size = memory[SK_MEMINFO_RCVBUF];
    used = memory[SK_MEMINFO_RMEM_ALLOC];
    bytes = queued_bytes(descriptor, FIONREAD);
  }

  // The kernel keeps the window shut while under a sixteenth of the buffer is free.
  [[nodiscard]] bool may_shut_window() const { return bytes > 0 && used + size / 8 >= size; }

  uint32_t size;   // of the buffer
  uint32_t used;   // of that, with the overhead of packets and the part of one that has been read
  uint32_t bytes;  // unread
};

// The window stays as small as it was. A larger one would grow the writer's buffer, and promise room that
// will be taken back.
class KeptWindowLimit {
 public:
  explicit KeptWindowLimit(int descriptor) : descriptor_(descriptor) {
    get_option(descriptor, IPPROTO_TCP, TCP_WINDOW_CLAMP, limit_);
  }
  ~KeptWindowLimit() { set_option(descriptor_, IPPROTO_TCP, TCP_WINDOW_CLAMP, limit_); }
  KeptWindowLimit(const KeptWindowLimit&) = delete;
  KeptWindowLimit& operator=(const KeptWindowLimit&) = delete;

 private:
  int descriptor_;
  int limit_ = 0;
};

// A raised SO_RCVLOWAT grows the buffer with no privilege, up to about half of net.ipv4.tcp_rmem's limit. The
// size that the kernel gives for a mark depends on its version and on the packets, so the mark rises until
// the buffer shows the ratio. The mark's return raises an edge, as the new bytes will.
void grow_by_mark(int descriptor, uint32_t size, uint32_t wanted) {
  int locks = 0;
  get_option(descriptor, SOL_SOCKET, SO_BUF_LOCK, locks);
  set_option(descriptor, SOL_SOCKET, SO_BUF_LOCK, locks & ~kReceiveBuffer.lock);
  uint32_t mark = size / 4;
  uint32_t grown = size;
  while (grown == size && mark < size) {
    mark += std::max(kStep / 4, size / 64);
    set_option(descriptor, SOL_SOCKET, SO_RCVLOWAT, mark);
    grown = kReceiveBuffer.size(descriptor);
  }
  if (grown > size)
    set_option(descriptor, SOL_SOCKET, SO_RCVLOWAT, static_cast<int>(uint64_t{mark} * wanted / grown + 1));
  set_option(descriptor, SOL_SOCKET, SO_RCVLOWAT, 1);
  set_option(descriptor, SOL_SOCKET, SO_BUF_LOCK, locks);
}

// The kernel's own tuning may have passed the loan. A locked buffer has none, so only another holder has.
bool is_loan(const Socket& socket, uint32_t size) {
  return has_lent_room(socket) &&
         (size <= socket.flow.lent.most || kReceiveBuffer.is_locked(socket.descriptor));
}

void ask_agent_to_resize(Socket& socket, uint32_t size, uint32_t wanted) {
  socket.flow.wanted_receive_buffer.store(uint64_t{size} << 32 | wanted);
  post_news(socket, SocketNews::kUnsettled);
}

void shrink(Socket& socket, uint32_t size, uint32_t wanted) {
  if (size <= wanted || !is_loan(socket, size)) return;
  const KeptWindowLimit kept(socket.descriptor);
  if (!kReceiveBuffer.resize(socket.descriptor, wanted)) ask_agent_to_resize(socket, size, wanted);
}

// In the first way that the process may. `reads_alone` says that no other can read the kernel's socket.
void grow(Socket& socket, uint32_t size, uint32_t wanted, bool reads_alone) {
  const KeptWindowLimit kept(socket.descriptor);
  if (!kReceiveBuffer.resize(socket.descriptor, wanted) && reads_alone)
    grow_by_mark(socket.descriptor, size, wanted);
  const uint32_t grown = kReceiveBuffer.size(socket.descriptor);
  if (grown + kStep / 8 < wanted) ask_agent_to_resize(socket, grown, wanted);
  socket.flow.lent.most = std::max({socket.flow.lent.most, wanted, grown});
}

void end_backlog(Socket& socket) {
  Flow& flow = socket.flow;
  if (has_lent_room(socket)) shrink(socket, kReceiveBuffer.size(socket.descriptor), flow.lent.own_size);
  flow.lent = {};
  flow.unshown = 0;
  flow.unused_room = 0;
}

// One look at a reader that is behind. It has the receiving turn, and that of any saved bytes.
class Look {
 public:
  Look(Socket& socket, bool is_ahead_of_kernel)
      : socket_(socket), flow_(socket.flow), queue_(socket.descriptor), is_ahead_(is_ahead_of_kernel) {}

  void run() {
    const uint32_t arrived = socket_.in.tcp.bytes + queue_.bytes;
    const uint32_t more = arrived - std::exchange(flow_.arrived, arrived);
    const uint32_t unasked = more - std::min(more, flow_.unused_room);
    flow_.unused_room -= more - unasked;
    const bool is_open = !is_ahead_ && !queue_.may_shut_window();
    if (flow_.unshown > 0) flow_.unshown = is_open ? 0 : std::max<int64_t>(flow_.unshown - unasked, 0);
    if (queue_.bytes == 0 && !is_ahead_) return end_backlog(socket_);
    const bool lacks_room = queue_.may_shut_window() && flow_.unshown > 0 && (is_ahead_ || more == 0);
    // The agent's change is announced at the look after it.
    if (lacks_room || (has_lent_room(socket_) && queue_.bytes > 0)) open_window(lacks_room);
  }

 private:
  void open_window(bool lacks_room) {
    // A fork waits for no turn, and its child must not get the raised mark. It freezes the ring with this
    // lock.
    if (!process_lock.try_lock(vfork_tag())) return;
    const bool reads_alone =
        (socket_.saved.load() != nullptr
             ? is_ahead_
             : socket_.slot.load() != nullptr && !channel::is_frozen(socket_.in.ring.ring())) &&
        !needs_kernel(socket_.descriptor);
    if (lacks_room) lend(reads_alone);
    // This announces the window, as the next read of the kernel's would. It finds a byte, so it takes no
    // pending error and passes no urgent mark.
    char byte = 0;
    if (reads_alone)
      sys(SYS_recvfrom, socket_.descriptor, &byte, 1, MSG_PEEK | MSG_DONTWAIT, nullptr, nullptr);
    process_lock.unlock();
  }

  // What gives a window of a whole packet, or what TCP's whole buffer would give. The kernel makes a window
  // of half the room or more, and its limit shows the ratio.
  [[nodiscard]] uint32_t least_room() const {
    const uint64_t own = without_lent_room(socket_, queue_.size);
    uint32_t limit = 0;
    get_option(socket_.descriptor, IPPROTO_TCP, TCP_WINDOW_CLAMP, limit);
    return std::min(own,
                    std::clamp<uint64_t>(kStep * own / std::max(limit, 1U), kStep, 2 * kStep) + kStep / 8);
  }

  void lend(bool reads_alone) {
    const uint32_t least = least_room();
    if (flow_.unshown < least / 2) return;
    LentRoom& lent = flow_.lent;
    if (!is_loan(socket_, queue_.size)) lent = {queue_.size, queue_.size, queue_.size, false};
    const int64_t room = std::max<int64_t>(flow_.unshown, least);
    const int64_t limit = is_ahead_ ? wire::Widen::kMostToReceive : lent.kept + kMostAdvanced;
    const auto wanted = static_cast<uint32_t>(std::min(std::max(queue_.used, queue_.size) + room, limit));
    if (wanted <= queue_.size) return;
    grow(socket_, queue_.size, wanted, reads_alone);
    flow_.unshown -= room;
    flow_.unused_room = static_cast<uint32_t>(room);
    lent.has_advance = !is_ahead_;
    socket_.offering.direct_calls = socket_.direct_calls_left = 0;
    if (is_ahead_) lent.kept = lent.most;
  }

  Socket& socket_;
  Flow& flow_;
  const Queue queue_;
  const bool is_ahead_;  // there are ring bytes or saved bytes
};

uint32_t read_usual_most_unsent() {
  char text[16] = {};
  const GuestTakesNumbers taking;
  const long file = sys(SYS_openat, AT_FDCWD, "/proc/sys/net/ipv4/tcp_notsent_lowat", O_RDONLY | O_CLOEXEC);
  if (file < 0) return UINT32_MAX;
  sys(SYS_read, file, text, sizeof text - 1);
  sys(SYS_close, file);
  uint32_t usual = 0;
  for (const char* digit = text; *digit >= '0' && *digit <= '9'; ++digit) usual = 10 * usual + *digit - '0';
  return usual != 0 ? usual : UINT32_MAX;
}

// The kernel calls a socket writable only below half of this.
uint32_t most_unsent(int descriptor) {
  static constinit Atomic<uint32_t> usual;
  uint32_t own = 0;
  get_option(descriptor, IPPROTO_TCP, TCP_NOTSENT_LOWAT, own);
  if (own == 0 && usual.load() == 0) usual.store(read_usual_most_unsent());
  return own != 0 ? own : usual.load();
}

}  // namespace

// Room that has been announced and not used must stay, or its bytes would be dropped.
void withdraw_used_advance(Socket& socket) {
  LentRoom& lent = socket.flow.lent;
  if (!lent.has_advance) return;
  const InTurn turn(socket, socket.in.turn);
  const Queue queue(socket.descriptor);
  if (!lent.has_advance || queue.used + queue.size / 16 < queue.size) return;
  if (socket.in.tcp.bytes + queue.bytes == socket.flow.arrived) return;
  wire::AnnouncedWindow window{};
  get_option(socket.descriptor, IPPROTO_TCP, TCP_INFO, window);
  if (window.is_open()) return;
  lent.has_advance = false;
  shrink(socket, queue.size, lent.kept);
}

void show_progress(Socket& socket, size_t count) {
  Flow& flow = socket.flow;
  channel::Slot* slot = socket.slot.load();
  const bool is_behind =
      slot != nullptr ? !is_running(socket.incoming(*slot)) : socket.saved.load() != nullptr;
  if (!is_behind && !has_lent_room(socket) && flow.unshown == 0) return;
  const InTurn turn(socket, socket.in.turn);
  if (socket.is(State::kRing) ? is_running(socket.in.ring.ring())
                              : is_kernels_alone(socket) && !has_lent_room(socket)) {
    return end_backlog(socket);
  }
  flow.unshown += static_cast<int64_t>(count);
  const int64_t now = rough_now();
  if (now - flow.shown_at < kBetweenSigns || socket.in.tcp.calls != 0) return;
  flow.shown_at = now;
  if (SavedBytes* saved = socket.saved.load()) {
    if (const auto held = SavedBytes::Turn::briefly(*saved, socket.descriptor))
      Look(socket, saved->unread() > 0).run();
  } else {
    Look(socket, has_unread_in_ring(socket)).run();
  }
  if (socket.is(State::kRing)) notify_peer(socket);
}

uint32_t without_lent_room(const Socket& socket, uint32_t size) {
  return is_loan(socket, size) ? socket.flow.lent.own_size : size;
}

bool has_early_room(const Socket& socket) {
  const int64_t refused_at = socket.flow.refused_at.load();
  if (!socket.is(State::kRing) || socket.out.kernel_has_room.load() || refused_at == 0 ||
      rough_now() - refused_at < kLongWaitForRoom) {
    return false;
  }
  uint32_t memory[SK_MEMINFO_WMEM_QUEUED + 1] = {};
  get_option(socket.descriptor, SOL_SOCKET, SO_MEMINFO, memory);
  const uint64_t size = memory[SK_MEMINFO_SNDBUF];
  const uint64_t used = memory[SK_MEMINFO_WMEM_QUEUED];
  // Below two thirds, the kernel's answer stands.
  return 3 * used > 2 * size && used + kStep <= size && !kSendBuffer.is_locked(socket.descriptor) &&
         queued_bytes(socket.descriptor, SIOCOUTQNSD) < most_unsent(socket.descriptor) / 2;
}

}  // namespace nearwire::guest
