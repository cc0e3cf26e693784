#include "guest/socket/options.hpp"

#include <fcntl.h>
#include <linux/net_tstamp.h>
#include <linux/tcp.h>
#include <netinet/in.h>
#include <sys/ioctl.h>

#include <algorithm>
#include <iterator>

#include "guest/process/files.hpp"
#include "guest/socket/attachment.hpp"
#include "guest/socket/offers.hpp"
#include "guest/socket/readiness.hpp"
#include "guest/socket/transfer.hpp"
#include "guest/sys/signals.hpp"
#include "guest/wait/epoll.hpp"

namespace nearwire::guest {
namespace {

using wire::Reason;

// Options that are harmless at their usual value. SO_RCVLOWAT reads 0, and acts as 1, on a plain TCP socket
// from an MPTCP listener, which Go uses by default.
constexpr struct {
  int name;
  int usual;
} kReviewed[] = {
    {SO_RCVLOWAT, 1}, {SO_PEEK_OFF, -1}, {SO_TIMESTAMP, 0}, {SO_TIMESTAMPNS, 0}, {SO_TIMESTAMPING, 0}};

bool needs_kernel(int descriptor) {
  char upper_layer[16] = {};
  get_option(descriptor, IPPROTO_TCP, TCP_ULP, upper_layer);
  return upper_layer[0] != 0 || (sys(SYS_fcntl, descriptor, F_GETFL) & O_ASYNC) != 0 ||
         std::any_of(std::begin(kReviewed), std::end(kReviewed), [&](const auto& option) {
           int value = 0;
           return get_option(descriptor, SOL_SOCKET, option.name, value) && value > option.usual;
         });
}

bool is_option(const Call& call, int level, int name) {
  return static_cast<int>(call.arg[1]) == level && static_cast<int>(call.arg[2]) == name;
}

bool changes_the_stream(const Call& call) {
  int value = 0;
  const bool unusual = std::any_of(std::begin(kReviewed), std::end(kReviewed), [&](const auto& option) {
    return is_option(call, SOL_SOCKET, option.name) &&
           copy(&value, pointer<void>(call.arg[3]), sizeof value) && value != option.usual;
  });
  return unusual || is_option(call, IPPROTO_TCP, TCP_ULP) || is_option(call, IPPROTO_TCP, TCP_REPAIR) ||
         is_option(call, SOL_SOCKET, SO_ATTACH_FILTER) || is_option(call, SOL_SOCKET, SO_ATTACH_BPF);
}

void lock_and_pin(Socket& socket) {
  const Locked locked(process_lock);
  pin_to_kernel(socket, Reason::kSocketOption);
}

void load_queue_reporting(Socket& socket) {
  int reports = 0;
  socket.reports_queue = get_option(socket.descriptor, IPPROTO_TCP, TCP_INQ, reports) && reports != 0;
}

long change_and_reload(Socket& socket, const Call& call) {
  const BothLocked locked(socket);
  const long result = make(call);
  if (socket.slot.load() != nullptr || socket.listening) load_options(socket);
  return result;
}

bool is_held_option(const Call& call) {
  return is_option(call, SOL_SOCKET, SO_LINGER) || is_option(call, SOL_SOCKET, SO_OOBINLINE);
}

bool agent_holds_options(const Socket& socket) {
  channel::Slot* slot = socket.slot.load();
  return slot != nullptr && has_unread(socket.incoming(*slot)) &&
         (own_tenancy(socket).state.load() & channel::Tenancy::kLingerDone) != 0;
}

long set_held_option(Socket& socket, const Call& call) {
  const BothLocked locked(socket);
  Residue* residue = socket.residue.load();
  const Residue::Turn turn(residue);
  const long result = make(call);
  if (result != 0) return result;
  HeldOptions& programs = socket.programs_options;
  if (residue != nullptr) programs = residue->programs_options();
  if (is_option(call, SOL_SOCKET, SO_LINGER)) {
    get_option(socket.descriptor, SOL_SOCKET, SO_LINGER, programs.on_close);
  } else {
    get_option(socket.descriptor, SOL_SOCKET, SO_OOBINLINE, programs.urgent_in_line);
  }
  if (residue != nullptr) residue->hold_options(socket.descriptor, programs);
  if (agent_holds_options(socket)) kWhileUnread.apply(socket.descriptor);
  return 0;
}

// After a getsockopt that succeeded, so the program's memory is good.
template <typename T>
void overwrite_value(const Call& call, const T& value) {
  copy(pointer<void>(call.arg[3]), &value, std::min<size_t>(*pointer<socklen_t>(call.arg[4]), sizeof value));
}

void show_held_option(Socket& socket, const Call& call) {
  const Locked locked(socket.in.lock);
  Residue* residue = socket.residue.load();
  const Residue::Turn turn(residue);
  const bool in_residue = residue != nullptr && residue->unread() > 0;
  if (!in_residue && socket.slot.load() == nullptr) return;
  const HeldOptions& programs = in_residue ? residue->programs_options() : socket.programs_options;
  is_option(call, SOL_SOCKET, SO_LINGER) ? overwrite_value(call, programs.on_close)
                                         : overwrite_value(call, programs.urgent_in_line);
}

// Each direction that is shut down goes back to the kernel. The other keeps its ring.
long seal_and_shut_down(Socket& socket, const Call& call, int how) {
  const BothLocked locked(socket);
  const Residue::Turn turn(socket.residue.load());
  channel::Slot* slot = socket.slot.load();
  if (slot != nullptr && how != SHUT_RD) {
    own_tenancy(socket).state.fetch_or(channel::Tenancy::kShut);
    channel::seal(socket.outgoing(*slot));
  }
  if (slot != nullptr && how != SHUT_WR) channel::seal(socket.incoming(*slot));
  const long result = make(call);
  if (result == 0 && socket.offering.barrier == Reason::kNone) socket.offering.barrier = Reason::kClosing;
  socket.shut_for_reading |= how != SHUT_WR;
  if (slot != nullptr) {
    notify_peer(socket);
    wake_sleepers(socket.incoming(*slot));
  }
  return result;
}

}  // namespace

bool pin_if_urgent(Socket& socket) {
  if (socket.slot.load() == nullptr && socket.residue.load() == nullptr) return false;
  if ((poll_now(socket.descriptor, POLLPRI) & POLLPRI) == 0) return false;
  lock_and_pin(socket);
  return true;
}

void review_options(Socket& socket) {
  load_queue_reporting(socket);
  if (needs_kernel(socket.descriptor)) bar_from_rings(socket, Reason::kSocketOption);
}

long set_socket_option(Socket& socket, const Call& call) {
  if (is_held_option(call)) return set_held_option(socket, call);
  if (is_option(call, SOL_SOCKET, SO_RCVTIMEO) || is_option(call, SOL_SOCKET, SO_SNDTIMEO) ||
      is_option(call, SOL_SOCKET, SO_SNDBUF) || is_option(call, SOL_SOCKET, SO_SNDBUFFORCE)) {
    return change_and_reload(socket, call);
  }
  if (changes_the_stream(call)) lock_and_pin(socket);
  const long result = make(call);
  if (is_option(call, IPPROTO_TCP, TCP_INQ)) load_queue_reporting(socket);
  if (result == 0 && is_option(call, SOL_SOCKET, SO_RCVLOWAT)) repeat_edge(socket);
  return result;
}

long get_socket_option(Socket& socket, const Call& call) {
  if (is_option(call, IPPROTO_TCP, TCP_ZEROCOPY_RECEIVE)) lock_and_pin(socket);
  if (is_option(call, SOL_SOCKET, SO_SNDTIMEO)) {
    const Locked locked(socket.out.lock);  // a splice sets it for a moment
    return make(call);
  }
  const long result = make(call);
  if (result == 0 && is_held_option(call)) show_held_option(socket, call);
  if (result == 0 && is_option(call, SOL_SOCKET, SO_ERROR) &&
      *pointer<socklen_t>(call.arg[4]) == sizeof(int)) {
    int error = socket.error.exchange(0);
    if (error == 0) copy(&error, pointer<void>(call.arg[3]), sizeof error);
    overwrite_value(call, static_cast<int>(-as_reported(socket, -error)));
  }
  return result;
}

long control_socket(Socket& socket, const Call& call) {
  const auto request = static_cast<uint32_t>(call.arg[1]);
  int value = 0;
  if (request == FIONBIO) return change_and_reload(socket, call);
  if (request == FIOASYNC && copy(&value, pointer<void>(call.arg[2]), sizeof value) && value != 0)
    lock_and_pin(socket);
  if (request != FIONREAD && request != SIOCATMARK) return kPass;
  const size_t buffered = buffered_bytes(socket);
  const long result = make(call);
  if (result != 0 || buffered == 0) return result;
  copy(&value, pointer<void>(call.arg[2]), sizeof value);
  if (request == FIONREAD && value > 0 && pin_if_urgent(socket)) return make(call);
  value = request == FIONREAD ? value + static_cast<int>(buffered) : 0;
  copy(pointer<void>(call.arg[2]), &value, sizeof value);
  return 0;
}

long set_socket_flags(Socket& socket, const Call& call) {
  if ((call.arg[2] & O_ASYNC) != 0) lock_and_pin(socket);
  return change_and_reload(socket, call);
}

long shut_down(Socket& socket, const Call& call) {
  const int how = static_cast<int>(call.arg[1]);
  if (socket.listening || how < SHUT_RD || how > SHUT_RDWR) return kPass;
  const Locked process(process_lock);
  const long result = seal_and_shut_down(socket, call, how);
  repeat_edge(socket);  // the kernel has woken its watchers, but may have nothing to tell them
  return result;
}

}  // namespace nearwire::guest
