#include "agent/local/refill.hpp"

#include <sched.h>
#include <unistd.h>

#include <bit>
#include <thread>

#include "agent/processes/process.hpp"
#include "protocol/channel/recall.hpp"
#include "protocol/wire/refill.hpp"
#include "protocol/wire/unread_reset.hpp"

namespace nearwire::agent {
namespace {

using channel::Header;

struct Kernel {
  static long call(long number, auto... arguments) {
    const long result = syscall(number, arguments...);
    return result < 0 ? -errno : result;
  }
  static long open(long number, auto... arguments) { return call(number, arguments...); }
  bool nap() {
    std::this_thread::sleep_for(std::chrono::milliseconds(1));
    return ++naps < wire::kLongestRefillMs;
  }

  int naps = 0;
};

// With F_GETLK, whether somebody else has no mark there.
bool lock(int socket, int command, short type, wire::MarkField field) {
  struct flock bytes {
    type, SEEK_SET, field.start, field.length, 0
  };
  return fcntl(socket, command, &bytes) == 0 && (command != F_GETLK || bytes.l_type == F_UNLCK);
}

// An heir sets its kSettledHolderMark and then looks for this kRecallMark. A guest that has begun a refill
// or a reset has marked the socket's name.
bool keep_heirs_out(int socket) {
  return lock(socket, F_SETLK, F_WRLCK, wire::kRecallMark) &&
         lock(socket, F_GETLK, F_WRLCK, wire::kSettledHolderMark) &&
         lock(socket, F_GETLK, F_WRLCK, wire::kHandedOnMark) &&
         lock(socket, F_GETLK, F_WRLCK, wire::name_mark(0)) &&
         !lock(socket, F_GETLK, F_WRLCK, wire::kRingBytesMark);
}

// The proof of guest/socket/peers_death.hpp, by the kernel's counts.
bool is_reset_a_fin(const SlotEnd& reader, const tcp_info& info) {
  const channel::End& writer = reader.peer();
  return reader.has_peer_died() && (reader.memory->header.state.load() & Header::kCrashed) == 0 &&
         writer.run() != channel::Run::kNone && !writer.has_left() && !writer.has_chosen_reset() &&
         !writer.is_reset_in_doubt() && info.tcpi_probes == 0 && !channel::has_unread(reader.outgoing()) &&
         reader.outgoing().tcp_taken.load() ==
             static_cast<uint32_t>(info.tcpi_bytes_sent - info.tcpi_bytes_retrans);
}

void mark_own_name(int socket) {
  sockaddr_in6 name{};
  socklen_t size = sizeof name;
  getsockname(socket, reinterpret_cast<sockaddr*>(&name), &size);
  int index = 0;
  for (const uint32_t word : std::bit_cast<std::array<uint32_t, wire::kNameWords>>(name))
    lock(socket, F_OFD_SETLK, F_RDLCK, {wire::name_mark(index++).start + word, 1});
}

}  // namespace

void refill_for_heirs(int socket, const SlotEnd& reader) {
  channel::Ring& ring = reader.incoming();
  const channel::Tail tail{ring.tail.load()};
  const uint32_t all = channel::distance(ring.consumed.load(), tail.written());
  tcp_info info{};
  socklen_t size = sizeof info;
  int queued = 0;
  if (all == 0 || all > sizeof(channel::Channel::pool) || channel::is_frozen(ring) ||
      reader.shared().has_chosen_reset() || wire::RecallingSocket<Kernel>(socket).given() ||
      !keep_heirs_out(socket) || getsockopt(socket, IPPROTO_TCP, TCP_INFO, &info, &size) != 0 ||
      static_cast<uint32_t>(info.tcpi_bytes_received) != ring.tcp_taken.load() ||
      ioctl(socket, FIONREAD, &queued) != 0 || queued != 0 ||
      setns(base::Descriptor(ioctl(socket, SIOCGSKNS)).get(), CLONE_NEWNET) != 0)
    return;
  mark_own_name(socket);  // so that nobody thaws the ring
  channel::freeze(ring);  // or does this twice
  const bool is_fin = is_reset_a_fin(reader, info) && socket_option<int>(socket, SO_ERROR) == ECONNRESET;
  const uint32_t room = std::max(4 * all, socket_option<uint32_t>(socket, SO_RCVBUF));
  setsockopt(socket, SOL_SOCKET, SO_RCVBUFFORCE, &room, sizeof room);
  const auto send = [&, view = whole_view(*reader.memory)](int sender, uint32_t left) {
    channel::OldestRecords records;
    return records.find(view, tail, left) ? wire::RecallingSocket<Kernel>(sender).send(records.pieces()) : -1;
  };
  if (const sockaddr nowhere{AF_UNSPEC, {}}; !wire::Refill(socket, Kernel()).deliver(all, send))
    return void(connect(socket, &nowhere, sizeof nowhere));  // which leaves an error
  if (const int off = 0; is_fin) {
    setsockopt(socket, SOL_SOCKET, wire::kUnreadResetOption, &off, sizeof off);
    socket_option<int>(socket, SO_ERROR);
  }
  lock(socket, F_OFD_SETLK, F_UNLCK, wire::kSlotMarks);
}

}  // namespace nearwire::agent
