#include "guest/process/taking.hpp"

#include <linux/kcmp.h>
#include <sys/uio.h>

#include "guest/link/session.hpp"
#include "guest/process/following.hpp"
#include "guest/process/hand_back.hpp"
#include "guest/process/opening.hpp"
#include "guest/process/parcel.hpp"
#include "guest/process/passing.hpp"
#include "guest/socket/leaving.hpp"
#include "guest/socket/lost_bytes.hpp"
#include "guest/sys/marks.hpp"
#include "guest/sys/proc.hpp"
#include "guest/sys/standard_numbers.hpp"

namespace nearwire::guest {
namespace {

struct Answer {
  int file = -1;  // a memfd with the bytes that are unread in the holder's ring
  bool is_in_doubt = false;
  bool is_too_late = false;  // the holder has closed the socket or ended, and its ring is gone
};

// `holder` is a pidfd.
Answer ask_agent_once(int descriptor, long holder, long holders_descriptor, HandBackPatience& patience) {
  const long agent = connect_to_agent(patience);
  if (agent < 0) return {};
  const wire::Taken request{.descriptor = static_cast<int>(holders_descriptor)};
  wire::HandedBack reply{};
  int file = -1;
  iovec body{&reply, sizeof reply};
  alignas(cmsghdr) char control[CMSG_SPACE(sizeof file)] = {};
  msghdr message{nullptr, 0, &body, 1, control, sizeof control, 0};
  if (send_with_descriptors(agent, &request, sizeof request, descriptor, static_cast<int>(holder)) &&
      patience.await_input(agent)) {
    const GuestTakesNumbers taking;
    if (sys(SYS_recvmsg, agent, &message, MSG_CMSG_CLOEXEC) > 0 && CMSG_FIRSTHDR(&message) != nullptr)
      __builtin_memcpy(&file, CMSG_DATA(CMSG_FIRSTHDR(&message)), sizeof file);
    file = static_cast<int>(taking.move_aside(file));
  }
  sys(SYS_close, agent);
  return {file, reply.error == wire::HandedBack::kSentAreInDoubt, reply.error == ESRCH};
}

// A holder that has detached (detaching.hpp) sets the options and then removes the mark.
bool may_have_ring(int descriptor) {
  if (find_mark(descriptor, wire::kRingsMark)) return true;
  HeldOptions now{};
  now.load(descriptor);
  return now.are_held() && !SavedBytes::published_unread(descriptor);
}

// A socket whose rings have ended has the options kWhileUnread already. The program's own are then known only
// if some holder has published them, and are as a rule the defaults.
HeldOptions programs_options_of(int descriptor, const HeldOptions& if_held = {}) {
  HeldOptions now{};
  now.load(descriptor);
  return HeldOptions::published(descriptor).value_or(now.are_held() ? if_held : now);
}

enum class Copy { kMade, kNoAnswer, kNoMemory };

Copy copy_ring(Socket& socket, const Call& call, HandBackPatience patience) {
  const HeldOptions programs = programs_options_of(socket.descriptor);
  const auto ask = [&] { return ask_agent_once(socket.descriptor, call.arg[0], call.arg[1], patience); };
  Answer answer = ask();
  // The first request has the agent set reset-on-close for the peer, which takes a moment.
  while (answer.file < 0 ? !answer.is_too_late && patience.nap()
                         : answer.is_in_doubt && patience.nap_briefly()) {
    sys(SYS_close, answer.file);
    answer = ask();
  }
  if (answer.file < 0) return Copy::kNoAnswer;
  // The holder may have changed an option before its ring was frozen.
  const bool has_room =
      take_unread_from(socket, answer.file, programs_options_of(socket.descriptor, programs));
  sys(SYS_close, answer.file);
  if (!has_room) return Copy::kNoMemory;
  const Locked locked(process_lock);
  if (answer.is_in_doubt) begin_doubt(socket);
  refresh_path(socket);
  return Copy::kMade;
}

// Saved bytes are in some holder's own memory, which a taker has the right to read.
bool copy_saved_bytes(Socket& socket) {
  SavedBytes* saved = SavedBytes::copy_from_holder(socket.descriptor);
  const Locked locked(process_lock);
  if (saved != nullptr) take_saved(socket, *saved);
  return saved != nullptr;
}

// Where this process's marks are refused, the agent sets the kOutsideMark. But holders could not share unread
// bytes, so there must be none, in a ring or saved.
bool has_nothing_unread(Socket& socket, const Call& call) {
  if (copy_ring(socket, call, HandBackPatience()) != Copy::kMade) return false;
  HeldOptions now{};
  now.load(socket.descriptor);
  return socket.saved.load() == nullptr && !now.are_held() &&
         surely_has_lasting_mark(socket.descriptor, wire::kOutsideMark);
}

// False if bytes may be unread that this process cannot get.
bool get_unread_bytes(Socket& socket, const Call& call) {
  const int descriptor = socket.descriptor;
  // A holder marks the socket before it looks for other holders, and this does the two the other way round.
  if (!set_lasting_mark(descriptor, wire::kOutsideMark)) return has_nothing_unread(socket, call);
  if (may_have_ring(descriptor)) {
    if (copy_ring(socket, call, HandBackPatience()) != Copy::kMade) return false;
  } else if (is_agent_there()) {
    // The holder's marks may have been refused.
    if (copy_ring(socket, call, HandBackPatience(1)) == Copy::kNoMemory) return false;
  }
  if (socket.saved.load() != nullptr) return true;
  const auto unread = SavedBytes::published_unread(descriptor);
  return unread ? *unread == 0 || copy_saved_bytes(socket) : !find_mark(descriptor, wire::kDiscardMark);
}

// The holder may have met the loss already, or the peer's FIN may show it by now.
void learn_of_loss(Socket& socket) {
  judge_fin_in_doubt(socket);
  learn_of_relatives_error(socket);
  if (surely_has_lasting_mark(socket.descriptor, wire::kLossMark)) hold_error(socket, ECONNRESET);
  if (socket.error.load() == 0) return;
  const Locked locked(process_lock);
  socket.offering.cookie = socket.holders.cookie();  // so that the error may be handed back
  refresh_path(socket);
}

}  // namespace

int end_holders_rings_in_set(int set, uint32_t holder) {
  const long handle = open_own(SYS_pidfd_open, holder, 0);
  if (handle < 0) return -1;
  HandBackPatience patience;
  int file = -1;
  while ((file = ask_agent_once(set, handle, set, patience).file) < 0 && is_alive(holder) && patience.nap()) {
  }
  sys(SYS_close, handle);
  return file;
}

long take_descriptor(const Call& call) {
  const long result = make_descriptors(call, make);
  if (result < 0) return result;
  const auto descriptor = static_cast<int>(result);
  const auto original = static_cast<int>(call.arg[1]);
  const long self = sys(SYS_getpid);
  if (is_a(File::Kind::kEpoll, original) && sys(SYS_kcmp, self, self, KCMP_FILE, original, descriptor) == 0) {
    give_set_to_kernel(original);
    pay_hand_backs();
  }
  // This process may hold the socket already, and then it has all that it needs.
  if (adopt_duplicate(descriptor)) return descriptor;
  Socket* socket = adopt_socket(descriptor);
  if (socket == nullptr) examine_foreign_file(descriptor);
  if (socket == nullptr || socket->is(State::kListening)) return descriptor;
  if (get_unread_bytes(*socket, call)) return learn_of_loss(*socket), descriptor;
  {
    const Locked locked(process_lock);
    unfollow(descriptor, true);
  }
  sys(SYS_close, descriptor);
  return -EBUSY;
}

}  // namespace nearwire::guest
