#include "guest/process/wrapper.hpp"

#include <algorithm>

#include "guest/link/session.hpp"
#include "guest/process/closing.hpp"
#include "guest/process/following.hpp"
#include "guest/process/hand_back.hpp"
#include "guest/process/opening.hpp"
#include "guest/process/parcel.hpp"
#include "guest/socket/joining.hpp"
#include "guest/socket/leaving.hpp"
#include "guest/socket/offers.hpp"
#include "guest/socket/ring_proof.hpp"
#include "guest/sys/proc.hpp"
#include "guest/sys/standard_numbers.hpp"

namespace nearwire::guest {
namespace {

struct Content {
  int socket = -1;
  int parcel = -1;
  int proof_pipe = -1;
};

// The message is only peeked at, because the program's own call may have been a peek.
Content look_inside(int wrapper) {
  int error = 0;
  get_option(wrapper, SOL_SOCKET, SO_ERROR, error);
  Content content;
  alignas(cmsghdr) char control[CMSG_SPACE(sizeof content)] = {};
  msghdr message{nullptr, 0, nullptr, 0, control, sizeof control, 0};
  const GuestTakesNumbers taking;
  if (sys(SYS_recvmsg, wrapper, &message, MSG_PEEK | MSG_DONTWAIT | MSG_CMSG_CLOEXEC) < 0) return content;
  if (const cmsghdr* rights = CMSG_FIRSTHDR(&message)) {
    __builtin_memcpy(static_cast<void*>(&content), CMSG_DATA(rights),
                     std::min(rights->cmsg_len - CMSG_LEN(0), sizeof content));
  }
  return {static_cast<int>(taking.move_aside(content.socket)),
          static_cast<int>(taking.move_aside(content.parcel)),
          static_cast<int>(taking.move_aside(content.proof_pipe))};
}

void close_all_but_socket(const Content& content) {
  for (const int each : {content.parcel, content.proof_pipe}) sys(SYS_close, each);
}

bool make_pair(int (&ends)[2]) {
  const GuestTakesNumbers taking;
  if (sys(SYS_socketpair, AF_UNIX, SOCK_SEQPACKET | SOCK_CLOEXEC, 0, ends) != 0) return false;
  for (int& end : ends) end = static_cast<int>(taking.move_aside(end));
  return true;
}

bool fill(int end, Socket& socket, int parcel) {
  const Locked locked(process_lock);
  const int proof_pipe = proof_pipe_for_heir(socket);
  const bool is_sent = send_with_descriptors(end, "", 0, socket.descriptor, parcel, proof_pipe);
  sys(SYS_close, proof_pipe);
  return is_sent;
}

// No slot is taken during an exec, so this process may come back to rings once it is alone again. But the
// program's sendmsg is made after the guest has returned, and until then the kernel's count would be too low.
void give_up_ownership(Socket& socket, HandOver::Heir heir) {
  const Locked locked(process_lock);
  if (socket.barrier == wire::Reason::kSocketOption || socket.barrier == wire::Reason::kDriver ||
      socket.barrier == wire::Reason::kUnknownCall ||
      (socket.barrier == wire::Reason::kClosing && tcp_state(socket.descriptor) == TcpState::kEstablished))
    bar_every_holder(socket.descriptor);
  if (heir == HandOver::Heir::kUnknown) return expect_new_holder(socket);
  socket.holders.disown(socket.descriptor);
  end_rings(socket);
}

}  // namespace

// The next holder will have no view of the ring, so a doubt gets the whole patience.
bool HandOver::make_whole(Socket& socket, Heir heir) {
  learn_of_reset_before_dump(socket);
  give_up_ownership(socket, heir);
  learn_of_relatives_error(socket);
  do_without_slot(socket, patience_);
  await_end_of_doubt(socket, patience_);
  const bool is_brief = heir == Heir::kSeemsGuest && knows_more_than_kernel(socket);
  const Need need = heir == Heir::kOutsider ? Need::kLastResort : Need::kCanDoWithout;
  return is_brief ? is_agent_there() && try_hand_back(socket, brief_patience_)
                  : try_hand_back(socket, patience_, need);
}

// A Unix socket that is closed on unread data resets its other end.
int wrap(Socket& socket) {
  int ends[2] = {-1, -1};
  const int parcel = make_parcel(socket);
  const bool is_whole = parcel >= 0 && make_pair(ends) && fill(ends[0], socket, parcel) &&
                        sys(SYS_sendto, ends[1], "", 1, MSG_DONTWAIT, nullptr, 0) == 1 &&
                        set_lasting_mark(ends[1], wire::kWrapperMark);
  for (const int unneeded : {ends[0], parcel, is_whole ? -1 : ends[1]}) sys(SYS_close, unneeded);
  return is_whole ? ends[1] : -1;
}

void HandOver::insist(Socket& socket) {
  hand_back(socket, patience_);
}

bool is_wrapper(int descriptor) {
  return surely_has_lasting_mark(descriptor, wire::kWrapperMark);
}

void unwrap(int descriptor, bool closes_on_exec) {
  make_room_for_descriptors(sizeof(Content) / sizeof(int));
  const Content content = look_inside(descriptor);
  // A wrapper that has lost its error would read as a clean end.
  if (content.socket < 0) return spoil(descriptor);
  sys(SYS_dup3, content.socket, descriptor, closes_on_exec ? O_CLOEXEC : 0);
  // A process that holds the socket already has its own way to the bytes in the parcel.
  const bool is_known = adopt_duplicate(descriptor);
  {
    const Locked locked(process_lock);
    close_beside(is_known ? socket_at(descriptor) : nullptr, call_of(SYS_close, content.socket));
  }
  if (!is_known) {
    Socket* socket = content.parcel >= 0 ? adopt_socket(descriptor) : nullptr;
    if (socket == nullptr || !open_parcel(*socket, content.parcel, content.proof_pipe)) {
      forget_descriptor(descriptor);
      spoil(descriptor);
    }
  }
  close_all_but_socket(content);
}

int socket_in(int wrapper) {
  const Content content = look_inside(wrapper);
  close_all_but_socket(content);
  return content.socket;
}

}  // namespace nearwire::guest
