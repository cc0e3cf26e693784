#include "guest/process/hand_back.hpp"

#include <sys/prctl.h>
#include <sys/wait.h>
#include <unistd.h>

#include "guest/link/session.hpp"
#include "guest/process/following.hpp"
#include "guest/process/vfork.hpp"
#include "guest/socket/joining.hpp"
#include "guest/socket/kernel_tls.hpp"
#include "guest/socket/last_byte.hpp"
#include "guest/socket/leaving.hpp"
#include "guest/socket/lost_bytes.hpp"
#include "guest/socket/offers.hpp"
#include "guest/socket/transfer.hpp"
#include "guest/sys/marks.hpp"
#include "guest/sys/standard_numbers.hpp"

namespace nearwire::guest {
namespace {

using Outcome = Rebuilding::Outcome;

// A refusal other than EAGAIN seldom passes.
constexpr int kMostRefusals = 3;
// EAGAIN is from an agent that is busy with the VM's other hand-backs. So many take a minute or more.
constexpr int kMostTurnsAway = 12'000;
constexpr int kNoAnswer = -1;

Atomic<uint32_t> owed;  // not 0 if some socket may owe a hand-back

struct Request {
  const unsigned char* bytes;
  size_t count;
  int32_t error;
};

// Returns the agent's errno, or kNoAnswer. An answer comes only once the agent has let go of the socket.
int ask(long agent, const wire::HandBack& message, int descriptor, int file, HandBackPatience& patience) {
  if (!send_with_descriptors(agent, &message, sizeof message, descriptor, file) ||
      !patience.await_input(agent))
    return kNoAnswer;
  wire::HandedBack reply{};
  return sys(SYS_recvfrom, agent, &reply, sizeof reply, 0, nullptr, nullptr) == sizeof reply ? reply.error
                                                                                             : kNoAnswer;
}

// A socket that lies in a stopped agent's queue stays open after its last holder has closed it.
bool is_awake(long agent, HandBackPatience& patience) {
  wire::Challenge echo;
  return sys(SYS_sendto, agent, &echo, sizeof echo, MSG_DONTWAIT | MSG_NOSIGNAL, nullptr, 0) == sizeof echo &&
         patience.await_input(agent) &&
         sys(SYS_recvfrom, agent, &echo, sizeof echo, 0, nullptr, nullptr) == sizeof echo;
}

// Calls `attempt` with one new connection after another, until it returns 0 or there is no hope.
template <typename Attempt>
bool try_with_agent(HandBackPatience& patience, Attempt attempt) {
  int refusals = 0;
  int turned_away = 0;
  do {
    const long agent = connect_to_agent(patience);
    if (agent < 0) continue;
    const int error = attempt(agent);
    sys(SYS_close, agent);
    if (error == 0) return true;
    if (error == EAGAIN && ++turned_away < kMostTurnsAway) patience.renew();
    refusals += error != kNoAnswer && error != EAGAIN ? 1 : 0;
  } while (refusals < kMostRefusals && patience.nap());
  return false;
}

// RLIMIT_FSIZE limits growing a file and writing to it, but not shrinking it or storing to its mapping.
bool fill_file(int descriptor, int file, const Request& request, HandBackPatience& patience) {
  const wire::HandBack grow{.error = wire::HandBack::kGrowFile};
  if (!file_may_hold(request.count) &&
      !try_with_agent(patience, [&](long agent) { return ask(agent, grow, descriptor, file, patience); })) {
    return false;
  }
  if (request.count == 0) return true;
  void* content =
      sys(SYS_ftruncate, file, request.count) == 0 ? map_memory(request.count, MAP_SHARED, file) : nullptr;
  if (content == nullptr) return false;
  __builtin_memcpy(content, request.bytes, request.count);
  sys(SYS_munmap, content, request.count);
  return true;
}

Outcome submit(int descriptor, const Request& request, HandBackPatience& patience) {
  const auto file = static_cast<int>(open_own(SYS_memfd_create, "nearwire-hand-back", MFD_CLOEXEC));
  if (file < 0) return Rebuilding::kUntouched;
  Outcome outcome = Rebuilding::kUntouched;
  const auto attempt = [&](long agent) {
    const Rebuilding rebuilding = Rebuilding::ask(descriptor);
    const auto number = rebuilding.announce(patience);
    const int error =
        number ? ask(agent, {.error = request.error, .number = *number}, descriptor, file, patience)
               : kNoAnswer;
    sys(SYS_shutdown, agent, SHUT_RDWR);  // which withdraws a request that has no mark
    outcome = rebuilding.await_outcome();
    if (outcome != Rebuilding::kUntouched) return 0;
    remove_lasting_marks(descriptor, wire::kAskedMark);
    return error != 0 ? error : kNoAnswer;
  };
  if (fill_file(descriptor, file, request, patience)) try_with_agent(patience, attempt);
  sys(SYS_close, file);
  return outcome;
}

// Closing a copy of the socket would remove this process's marks from it, so these are of another kind.
bool has_two_free_descriptors() {
  const GuestTakesNumbers taking;
  int ends[2] = {-1, -1};
  if (sys(SYS_socketpair, AF_UNIX, SOCK_DGRAM | SOCK_CLOEXEC, 0, ends) != 0) return false;
  for (const int end : ends) sys(SYS_close, end);
  return true;
}

// A child has a table of its own to make room in. It sends no signal, so the program's waits never see it.
Outcome submit_in_child(int descriptor, const Request& request, HandBackPatience& patience) {
  const long child = sys(SYS_clone, 0, nullptr, nullptr, nullptr, 0);
  if (child == 0) {
    sys(SYS_prctl, PR_SET_PDEATHSIG, SIGKILL);
    for (int other = 0; other <= 2; ++other) {
      if (other != descriptor) sys(SYS_close, other);
    }
    sys(SYS_exit_group, submit(descriptor, request, patience));
  }
  if (child < 0) return Rebuilding::kUntouched;
  int status = 0;
  while (sys(SYS_wait4, child, &status, __WCLONE, nullptr) == -EINTR) {
  }
  if (WIFEXITED(status)) return static_cast<Outcome>(WEXITSTATUS(status));
  const auto asked = find_mark(descriptor, wire::kAskedMark);
  return asked ? Rebuilding(descriptor, asked->number).await_outcome() : Rebuilding::kUntouched;
}

// A process that has never met an agent does not wait for one.
int error_to_hand_back(const Socket& socket) {
  const int error = held_error(socket);
  return error != 0 && (socket.offering.cookie != 0 || has_unread_reset(socket.descriptor)) ? error : 0;
}

// Both of the socket's turns, and its turn among processes.
class EveryTurn {
 public:
  explicit EveryTurn(Socket& socket) : turns_(socket), shared_(socket.saved.load(), socket.descriptor) {}

 private:
  InBothTurns turns_;
  SavedBytes::Turn shared_;
};

// With every turn, once the kernel has all that there is to tell.
void forget_what_kernel_lacked(Socket& socket) {
  if (SavedBytes* saved = socket.saved.load()) {
    saved->consume(saved->unread(), socket.descriptor);
    socket.saved_are_gone.store(true);
  }
  take_held_error(socket);
  remove_lasting_marks(socket.descriptor, wire::kAskedMark);
}

void drop_connection(Socket& socket) {
  {
    const EveryTurn turn(socket);
    fail_visibly(socket.descriptor);
    remove_lasting_marks(socket.descriptor, wire::kTlsMark);
    forget_what_kernel_lacked(socket);
  }
  socket.note(Fact::kSentAreSettled);
  const Locked locked(process_lock);
  forget_doubt(socket);
  bar_from_rings(socket, wire::Reason::kClosing);
  settle(socket);
}

// False if the connection must be dropped instead: no other process holds it, this one has an error that
// the others would miss, or an epoll set would go on waiting for the socket.
bool leave_to_other_holders(Socket& socket) {
  const Locked locked(process_lock);
  const bool is_own_table = !in_vfork_child(front::this_thread());
  if (is_own_table) await_end_of_loans(socket.descriptor);
  if (is_own_table && (socket.holders.census(socket.descriptor) == Census::kAlone ||
                       held_error(socket) != 0 || socket.watches != nullptr))
    return false;
  const uint64_t cookie = socket.identity.cookie;
  for (int descriptor = 0; descriptor < descriptor_limit(); ++descriptor) {
    if (is_own_table ? file_at(descriptor) != &socket : cookie_of(descriptor) != cookie) continue;
    if (is_own_table) unfollow(descriptor, true);
    if (is_own_table && socket.descriptor >= 0) await_fresh_descriptors(socket, Deadline::kNever);
    spoil(descriptor);
  }
  return true;
}

// Naps by `nap` until `is_over`, which is false if that gives up. As a rule the reader or the agent takes
// some tens of microseconds. A call that has given up on one socket does not wait for the rest.
template <typename IsOver, typename Nap>
bool await_proof(Socket& socket, IsOver is_over, bool has_patience, Nap nap_on) {
  constexpr int kShortNaps = 25;
  constexpr int kNapsBetweenRequests = 10;
  for (int naps = 0; !is_over(); ++naps) {
    if (naps < kShortNaps && has_patience) {
      nap(40 * kMicrosecond);
    } else if (!nap_on()) {
      return false;
    }
    const Locked locked(process_lock);
    if (naps % kNapsBetweenRequests == kNapsBetweenRequests - 1) ask_again_for_reset_on_close(socket);
    settle(socket);
  }
  return true;
}

// A socket that is in doubt already has had its wait.
void settle_sent_or_doubt(Socket& socket, HandBackPatience& patience) {
  if (socket.doubt.load() != 0) return lock_and_settle(socket);
  const auto is_safe = [&] { return fate_of_sent(socket, socket.descriptor) == Fate::kSafe; };
  const auto nap_on = [&] { return nap_before_resend(socket, patience); };
  const bool is_settled = await_proof(socket, is_safe, patience.has_brief_naps(), nap_on);
  const Locked locked(process_lock);
  if (!socket.is(State::kDraining)) return;
  if (is_settled) {
    socket.note(Fact::kSentAreSettled);  // which is about this slot, and goes when the socket leaves it
  } else {
    resend_last_byte(socket);
    begin_doubt(socket);
  }
  settle(socket);
}

// This waits until a hand-back is wanted, which puts the error where every holder finds it.
void hold_error_for_doubt(Socket& socket) {
  const Locked locked(process_lock);
  hold_error(socket, ECONNRESET);
  forget_doubt(socket);
}

// A doubt that outlasts the peer's stream is read as a reset, which need not cost the bytes before it.
void fail_connection(Socket& socket, HandBackPatience& patience) {
  if (is_in_doubt(socket)) {
    judge_fin_in_doubt(socket);
    if (!is_in_doubt(socket)) patience.renew_once();
    if (try_hand_back(socket, patience, Need::kLastResort)) return;
  }
  drop_connection(socket);
}

Outcome rebuild(Socket& socket, HandBackPatience& patience, Need need) {
  const EveryTurn turn(socket);
  SavedBytes* saved = socket.saved.load();
  const Request request{saved != nullptr ? saved->front() : nullptr, saved != nullptr ? saved->unread() : 0,
                        error_to_hand_back(socket)};
  if (request.count == 0 && request.error == 0) return Rebuilding::kDone;
  // With no marks, nothing would keep the relatives' calls out of it.
  if (request.count > 0 && saved->is_shared_by_memory()) return Rebuilding::kUntouched;
  remove_process_marks(socket.descriptor, wire::kIntactMark);  // see `cover_write_under_way`
  if (need == Need::kLastResort) set_process_mark(socket.descriptor, wire::kLastResortMark);
  const Outcome outcome = has_two_free_descriptors() ? submit(socket.descriptor, request, patience)
                                                     : submit_in_child(socket.descriptor, request, patience);
  if (need == Need::kLastResort) remove_process_marks(socket.descriptor, wire::kLastResortMark);
  if (outcome == Rebuilding::kUntouched) return outcome;
  count_move();
  forget_what_kernel_lacked(socket);
  patience.renew();
  return outcome;
}

// Other threads go on using the socket meanwhile, and may read all that was to be handed back.
void await_agent_without_turns(Socket& socket, HandBackPatience& patience) {
  if (*channel::single_threaded == 0 && knows_more_than_kernel(socket) && has_two_free_descriptors())
    try_with_agent(patience, [](long /*agent*/) { return 0; });
}

bool give_kernel_what_it_lacks(Socket& socket, HandBackPatience& patience, Need need) {
  if (socket.saved.load() == nullptr && error_to_hand_back(socket) == 0) return true;
  if (buffered_bytes(socket) == 0 && error_to_hand_back(socket) != 0 && leave_stand_in_beside_readers(socket))
    return true;
  await_agent_without_turns(socket, patience);
  bool had_room = false;
  {
    const Locked locked(process_lock);
    had_room = (poll_now(socket.descriptor, POLLOUT) & POLLOUT) != 0;
    socket.had_room.store(had_room);
    begin_handing_back(socket);
  }
  const Outcome outcome = rebuild(socket, patience, need);
  const Locked locked(process_lock);
  if (outcome == Rebuilding::kFailed) socket.barrier = wire::Reason::kClosing;
  // The kernel's byte counts have begun anew, so no agent could prove that it and its peer are one
  // connection.
  if (outcome == Rebuilding::kDone) expect_new_holder(socket);
  end_handing_back(socket);
  // A wait that looked meanwhile has spent an edge, or missed the bytes that are still saved.
  if (outcome == Rebuilding::kUntouched) post_news(socket, SocketNews::kHasBytes);
  if (socket.watches != nullptr && poll_now(socket.descriptor, POLLRDHUP | (had_room ? 0 : POLLOUT)) != 0)
    post_news(socket, SocketNews::kHasEnded);
  return outcome != Rebuilding::kUntouched;
}

void owe(File& file, Fact debt) {
  auto& socket = static_cast<Socket&>(file);
  if (socket.descriptor < 0) return;
  end_rings(socket);
  socket.note(debt);
  owed.fetch_add(1);
}

}  // namespace

long connect_to_agent(HandBackPatience& patience) {
  const auto agent = static_cast<int>(dial_for_hand_back(SOCK_NONBLOCK));
  if (agent < 0) return -1;
  Identity identity = identify(agent);
  if (identity == Identity::kNotYetKnown) {
    identity = patience.await_input(agent) ? identify(agent) : identity;
  } else if (identity == Identity::kAgent && !is_awake(agent, patience)) {
    identity = Identity::kNotYetKnown;
  }
  if (identity == Identity::kAgent) return agent;
  sys(SYS_close, agent);
  return -1;
}

void do_without_slot(Socket& socket, HandBackPatience& patience) {
  if (socket.slot.load() == nullptr) return;
  end_rings_and_save(socket);
  settle_sent_or_doubt(socket, patience);
}

bool knows_more_than_kernel(Socket& socket) {
  return error_to_hand_back(socket) != 0 || (socket.saved.load() != nullptr && buffered_bytes(socket) > 0) ||
         is_in_doubt(socket);
}

bool await_end_of_doubt(Socket& socket, HandBackPatience& patience) {
  const auto is_over = [&] { return !is_in_doubt(socket); };
  if (is_over()) return true;
  if (socket.answer_at == kNeverAnswered) return hold_error_for_doubt(socket), true;
  if (!await_proof(socket, is_over, patience.has_naps(), [&] { return patience.nap(); })) return false;
  patience.renew();
  return true;
}

bool is_agent_there() {
  const long agent = dial_for_hand_back(SOCK_NONBLOCK);
  if (agent >= 0) sys(SYS_close, agent);
  return agent >= 0 || agent == -EAGAIN || agent == -EMFILE;
}

bool try_hand_back(Socket& socket, HandBackPatience& patience, Need need) {
  do_without_slot(socket, patience);
  if (!await_end_of_doubt(socket, patience) || !give_kernel_what_it_lacks(socket, patience, need))
    return false;
  attach_tls(socket.descriptor);
  return true;
}

void hand_back(Socket& socket, HandBackPatience& patience) {
  if (!try_hand_back(socket, patience, Need::kLastResort) && !leave_to_other_holders(socket))
    fail_connection(socket, patience);
}

void hand_back_or_reset(Socket& socket, HandBackPatience& patience) {
  if (!try_hand_back(socket, patience, Need::kLastResort)) fail_connection(socket, patience);
}

void hand_back_for_set(Socket& socket, HandBackPatience& patience) {
  if (socket.holders.may_have_outsider(socket.descriptor)) return hand_back(socket, patience);
  try_hand_back(socket, patience);
}

// A peek at saved bytes knows of no offset, and the call that failed may have set one.
bool try_to_pin_for_call(Socket& socket) {
  {
    const Locked locked(process_lock);
    bar_from_rings(socket, wire::Reason::kSocketOption);
  }
  HandBackPatience patience;
  if (try_to_end_rings_and_save(socket) && try_hand_back(socket, patience, Need::kLastResort)) return true;
  const Locked locked(process_lock);
  set_option(socket.descriptor, SOL_SOCKET, SO_PEEK_OFF, -1);
  return false;
}

// An unseen copy, a registered file or an asynchronous request outlasts its descriptor, and so this process's
// mark. Only the kernel's count can then tell a relative that it is the only holder. A later child inherits
// the barrier.
void bar_for_kernel(Socket& socket, wire::Reason reason) {
  const bool may_outlast_mark = reason == wire::Reason::kIoUring || reason == wire::Reason::kUnknownCall ||
                                reason == wire::Reason::kRawSystemCalls ||
                                reason == wire::Reason::kGeneratedCode;
  if (may_outlast_mark && socket.holders.has_relatives() &&
      socket.holders.census(socket.descriptor) != Census::kAlone)
    socket.holders.disown(socket.descriptor);
  bar_from_rings(socket, reason);
}

void pin_to_kernel(Socket& socket, wire::Reason reason) {
  {
    const Locked locked(process_lock);
    bar_for_kernel(socket, reason);
  }
  HandBackPatience patience;
  hand_back(socket, patience);
}

void owe_hand_back(File& socket) {
  owe(socket, Fact::kOwesHandBack);
}

void owe_hand_back_for_set(File& socket) {
  owe(socket, Fact::kOwesSetHandBack);
}

void pay_hand_backs() {
  if (owed.load() == 0) return;
  HandBackPatience patience;
  uint32_t seen = owed.load();
  for_each_open_socket([&](Socket& socket) {
    if (socket.has(Fact::kOwesHandBack)) {
      hand_back(socket, patience);
      socket.forget(Fact::kOwesHandBack);
    }
    if (socket.has(Fact::kOwesSetHandBack)) {
      hand_back_for_set(socket, patience);
      socket.forget(Fact::kOwesSetHandBack);
    }
  });
  owed.compare_exchange(seen, 0);
}

}  // namespace nearwire::guest
