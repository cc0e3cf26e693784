#include "guest/socket/echo.hpp"

#include <linux/sockios.h>
#include <sys/ioctl.h>

#include "guest/socket/tcp_state.hpp"

namespace nearwire::guest {
namespace {

// Flow::echo has the kernel's count of bytes once the last recall has arrived, above one of these verdicts.
constexpr uint64_t kMayEcho = 1;
constexpr uint64_t kWasMissing = 2;
constexpr int kVerdictBits = 2;

constexpr uint64_t with_count(uint32_t count, uint32_t rest) {
  return uint64_t{count} << 32 | rest;
}

uint32_t name_of(const Watch& watch) {
  return static_cast<uint32_t>(reinterpret_cast<uintptr_t>(&watch));
}

// A restore begins the kernel's count again.
bool has_same_count(const Socket& socket) {
  return !socket.holders.is_restored() && cookie_of(socket.descriptor) == socket.holders.cookie();
}

}  // namespace

// Of two threads that judge at once, the one that finds bytes missing has the last word.
void judge_recall(Socket& socket, const channel::Ring& incoming) {
  const uint32_t consumed = incoming.consumed.load();
  const uint64_t all = socket.flow.rerouting.received_before_run.load() + unread_in(incoming);
  // Otherwise another thread has judged the ring, and passed it.
  if ((consumed & channel::Ring::kFrozen) == 0 || incoming.consumed.load() != consumed ||
      socket.flow.recalled.load() != Recalled::kAwaited)
    return;
  const uint64_t before = socket.flow.echo.load();
  tcp_info info{};
  if (before >> kVerdictBits == all || !get_option(socket.descriptor, IPPROTO_TCP, TCP_INFO, info)) return;
  const auto missing = static_cast<int64_t>(all - info.tcpi_bytes_received);
  const uint64_t count = all << kVerdictBits;
  if (missing > 0) return socket.flow.echo.store(count | kWasMissing);
  socket.flow.echo.replace(before, count | (missing == 0 && *channel::single_threaded != 0 ? kMayEcho : 0));
}

void expect_true_edge(Socket& socket) {
  note_any_recall(socket);
  if (may_echo(socket)) socket.flow.echo.fetch_and(~kMayEcho);
}

uint64_t sign_of_room(const Socket& socket, const Watch& watch) {
  const TcpCount& tcp = socket.out.tcp;
  const uint32_t sent = socket.flow.rerouting.sent_origin + __atomic_load_n(&tcp.bytes, __ATOMIC_RELAXED);
  return tcp.known ? with_count(sent, name_of(watch)) : 0;
}

bool is_echo(const Socket& socket, const Watch& watch, bool wants_room) {
  if (!may_echo(socket) || socket.holders.may_be_shared() || !has_same_count(socket)) return false;
  const auto queue = look_at_queue(socket.descriptor, SIOCOUTQ, &tcp_info::tcpi_bytes_acked);
  return queue && socket.flow.echo.load() == (queue->info.tcpi_bytes_received << kVerdictBits | kMayEcho) &&
         (!wants_room || socket.flow.room_shown.load() == with_count(sequence_sent(*queue), name_of(watch)));
}

}  // namespace nearwire::guest
