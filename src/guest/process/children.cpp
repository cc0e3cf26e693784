// fork and vfork.
//
// A fork ends no rings. The child inherits no channel, since it must not find other connections' bytes in a
// pool. It has the rings of a socket ended when it first uses that (socket/changing_hands.hpp). A vfork's
// child does so in its parent's place (vfork.hpp).
#include <fcntl.h>
#include <sys/ioctl.h>

#include "guest/guest.hpp"
#include "guest/link/home.hpp"
#include "guest/link/session.hpp"
#include "guest/process/following.hpp"
#include "guest/process/notices.hpp"
#include "guest/process/opening.hpp"
#include "guest/process/pinning.hpp"
#include "guest/process/vfork.hpp"
#include "guest/socket/arrival.hpp"
#include "guest/socket/joining.hpp"
#include "guest/socket/leaving.hpp"
#include "guest/socket/offers.hpp"
#include "guest/socket/refill.hpp"
#include "guest/socket/slot_marks.hpp"
#include "guest/socket/unread_close.hpp"
#include "guest/sys/signals.hpp"
#include "guest/wait/sharing.hpp"

namespace nearwire::guest {
namespace {

bool is_connection(const Socket& socket) {
  return socket.kind == File::Kind::kSocket && socket.descriptor_count > 0 && !socket.is(State::kClosed) &&
         !socket.is(State::kListening);
}

// With process_lock. False if marks were refused for a socket with a slot, which must now be handed over.
bool mark_for_child() {
  bool has_marked_all = true;
  for (Socket& socket : sockets) {
    if (!is_connection(socket)) continue;
    const bool is_marked = socket.holders.before_fork(socket.descriptor);
    announce_heirs(socket);
    mark_for_relatives(socket);
    if (is_marked || is_kernels_alone(socket)) continue;
    owe_hand_over(socket);
    has_marked_all = false;
  }
  return has_marked_all;
}

// Takes process_lock, and keeps it.
void prepare_fork() {
  process_lock.lock();
  child_is_starting();
  while (!mark_for_child()) {
    process_lock.unlock();
    pay_hand_overs();
    process_lock.lock();
  }
  sets_before_fork();
}

// The child of a vfork cannot mark the sockets for a family, since the guest's table is not its own.
void before_fork_in_vfork_child() {
  Patience patience;
  for_each_connection_of_child([&](Socket& socket) { hand_over_for_good(socket, patience); });
}

// It writes only what differs, so that a fork dirties few pages.
void forget_other_threads(Socket& socket) {
  socket.watches_lock.forget_holder();
  if (socket.kind == File::Kind::kFree) return;
  if (socket.users.load() != 1) socket.users.store(1);
  inherit(socket);
}

// The program had closed it, and a call in another thread kept it open.
void close_if_only_a_call_had_it(Socket& socket) {
  if (socket.kind == File::Kind::kFree || socket.descriptor_count > 0) return;
  close_private(socket.descriptor);
  advance(socket, Event::kClose);
}

void inherit_sockets() {
  for (int descriptor = 0; descriptor < descriptor_limit(); ++descriptor) {
    if (File* file = file_at(descriptor); file != nullptr && file->kind != File::Kind::kPrivate)
      set_file_at(descriptor, file);
  }
  forget_news();
  forget_calls_under_way();
  for (Socket& socket : sockets) {
    forget_other_threads(socket);
    close_if_only_a_call_had_it(socket);
    forget_polling_threads(socket);
  }
}

// Sends every call on a socket or a set to the slow path, and touches neither. False if some descriptor is
// one that another thread's call has left open.
bool close_short_paths() {
  const int own = next_private(0);
  bool is_tidy = (own >= 0 && own == program_file ? next_private(own + 1) : own) < 0;
  for (int descriptor = 0; descriptor < descriptor_limit(); ++descriptor) {
    const Word found = word_at(descriptor);
    if (found.path() >= Path::kSlow) {
      is_tidy &= descriptor == program_file || (found.file() && found.file()->kind != File::Kind::kPrivate);
    } else if (found.value != 0) {
      nearwire_descriptor_table.words.load()[descriptor].store_release(word(found.file()) |
                                                                       static_cast<uintptr_t>(Path::kSlow));
    }
  }
  return is_tidy;
}

// The program may have closed it, and a call in another thread keep it open.
bool has_rings(const Socket& socket) {
  return socket.kind == File::Kind::kSocket && socket.descriptor >= 0 && !is_kernels_alone(socket);
}

// With process_lock, which it lets go of while it waits.
void end_runs_before_exit(Socket& socket, Afterwards afterwards) {
  socket.users.fetch_add(1);
  process_lock.unlock();
  end_run_beside_writers(socket, afterwards);
  if (socket.holders.has_relatives() && has_unread_in_ring(socket)) await_recall_briefly(socket);
  release(socket);
  process_lock.lock();
}

}  // namespace

void before_child(Child child) {
  Thread& thread = front::this_thread();
  if (in_vfork_child(thread)) {
    if (child == Child::kFork && follows_descriptors()) before_fork_in_vfork_child();
    return;
  }
  make_room_for_one_descriptor();  // for CLONE_PIDFD
  before_mask_is_inherited();
  thread.starting_child = follows_descriptors();
  if (!thread.starting_child) return;
  if (child == Child::kFork) return prepare_fork();
  const Locked locked(process_lock);
  begin_vfork_loan(thread);
  child_is_starting();
}

void after_child_in_parent(Child child) {
  Thread& thread = front::this_thread();
  if (in_vfork_child(thread) || !std::exchange(thread.starting_child, false)) return;
  if (child == Child::kFork) {
    sets_after_fork_in_parent();
  } else {
    lock_and_end_vfork_loan(thread);
    sets_after_vfork(owe_hand_over);
  }
  child_has_started();
  process_lock.unlock();
  pay_hand_overs();
  handle_agent_notices();
}

void after_fork_in_child() {
  Thread& thread = front::this_thread();
  process_lock.forget_holder();
  if (nearwire_main_thread == nullptr && process_barrier() == wire::Reason::kNone)
    nearwire_main_thread = &thread;
  if (!std::exchange(thread.starting_child, false)) return;
  forget_starting_children();
  forget_mailbox();
  sets_after_fork_in_child();
  forget_session();
  // Most children only execute a program, and would copy the pages of thousands of sockets for nothing.
  close_short_paths() ? void(due_after_fork = inherit_sockets) : inherit_sockets();
}

bool passes_after_fork(const Call& call) {
  const auto is_unknown = [&call](int argument) { return word_at(call.arg[argument]).value == 0; };
  const auto command = static_cast<uint32_t>(call.arg[1]);
  switch (call.number) {
    case SYS_rt_sigaction:
    case SYS_rt_sigprocmask:
    case SYS_execve:
      return false;
    case SYS_exit_group:
    case SYS_pipe:
    case SYS_pipe2:
      return true;
    case SYS_dup2:
    case SYS_dup3:
      if (is_unknown(0) && is_unknown(1)) return true;
      break;
    case SYS_fcntl:
      if (is_unknown(0) && command >= F_GETFD && command <= F_SETFL) return true;
      break;
    case SYS_ioctl:
      if (is_unknown(0) && (command == FIONBIO || command == FIOCLEX || command == FIONCLEX)) return true;
      break;
    default:
      break;
  }
  catch_up_after_fork();
  return false;
}

// Other threads go on meanwhile, and a new run would make the end a reset. Peers send requests until they get
// the FINs, so the process must not lose its core to peers that it has woken, or wait for a home.
void before_exit(Exit exit) {
  if (!follows_descriptors() || in_vfork_child(front::this_thread())) return;
  if (exit == Exit::kForGood) step_out();
  const Locked locked(process_lock);
  if (exit == Exit::kForGood) hold_off_slots();
  for (Socket& socket : sockets) {
    if (!has_rings(socket)) continue;
    if (exit == Exit::kForGood) wind_down_at_exit(socket);
    end_rings(socket);
    if (socket.holders.may_be_shared()) refill_between_calls(socket);
    // To end on unread bytes is a reset, so the peer is not told to expect a FIN (socket/peers_death.hpp).
    if (!has_unread_in_ring(socket)) stamp_end(socket);
    if (has_unread_in_ring(socket) && socket.holders.has_relatives()) ask_for_recall(socket);
  }
  for (Socket& socket : sockets) {
    if (has_rings(socket))
      end_runs_before_exit(socket, exit == Exit::kForGood ? Afterwards::kCloses : Afterwards::kMayClose);
    if (has_rings(socket)) reset_if_unread(socket);
  }
}

void after_failed_exec() {
  for (Socket& socket : sockets) {
    if (has_rings(socket)) take_back_reset(socket);
  }
  allow_slots();
}

}  // namespace nearwire::guest
