// fork and vfork.
//
// No child may find other connections' bytes in a pool. So a fork ends the rings of all the process's
// connections, and parent and child each get a copy of the unread bytes (socket/saved_bytes.hpp). A socket
// returns to rings once it has one holder again (socket/holders.hpp), or while the child is idle
// (socket/idle_child.hpp). A vfork ends no rings by itself (vfork.hpp).
#include "guest/guest.hpp"
#include "guest/link/relatives.hpp"
#include "guest/link/session.hpp"
#include "guest/process/exec.hpp"
#include "guest/process/following.hpp"
#include "guest/process/hand_back.hpp"
#include "guest/process/notices.hpp"
#include "guest/process/opening.hpp"
#include "guest/process/showing.hpp"
#include "guest/process/vfork.hpp"
#include "guest/socket/arrival.hpp"
#include "guest/socket/idle_child.hpp"
#include "guest/socket/keepalive.hpp"
#include "guest/socket/leaving.hpp"
#include "guest/socket/lost_bytes.hpp"
#include "guest/socket/offers.hpp"
#include "guest/socket/ring_proof.hpp"
#include "guest/sys/signals.hpp"
#include "guest/wait/sharing.hpp"

namespace nearwire::guest {
namespace {

bool child_has_marks_to_set;  // during a fork, under process_lock

bool is_connection(const Socket& socket) {
  return socket.kind == File::Kind::kSocket && socket.descriptor_count > 0 && !socket.is(State::kClosed) &&
         !socket.is(State::kListening);
}

// With process_lock. All are sealed first, so that the peers and the agent work on them side by side.
bool seal_and_save_all() {
  for (Socket& socket : sockets) {
    if (!is_connection(socket)) continue;
    resend_before_new_holder(socket);
    end_rings(socket);
  }
  bool has_saved_all = true;
  for (Socket& socket : sockets) {
    if (is_connection(socket)) has_saved_all = has_saved_all && save_unread(socket);
  }
  return has_saved_all;
}

// Where marks are refused, and no agent hands the bytes back.
bool share_by_memory(Socket& socket) {
  const InTurn turn(socket, socket.in.turn);
  SavedBytes* saved = socket.saved.load();
  return saved == nullptr || saved->share_by_memory();
}

// With no lock held. False if some socket has bytes that a child could not get.
bool do_without_slots() {
  HandBackPatience patience;
  bool can_share_all = true;
  for (Socket& each : sockets) {
    if (is_kernels_alone(each)) continue;
    const SocketInUse used(each.descriptor);
    Socket* socket = used.get();
    if (socket == nullptr) continue;
    do_without_slot(*socket, patience);
    can_share_all = can_share_all &&
                    (can_be_shared(*socket) || try_hand_back(*socket, patience) || share_by_memory(*socket));
  }
  return can_share_all;
}

// Takes process_lock, and keeps it in any case.
bool leave_channels() {
  process_lock.lock();
  child_is_starting();
  if (!seal_and_save_all()) return false;
  process_lock.unlock();
  const bool can_share_all = do_without_slots();
  handle_agent_notices();
  process_lock.lock();
  return can_share_all;
}

void prepare_fork() {
  show_busy_channels();
  child_has_marks_to_set = false;
  bool has_family = false;
  for (Socket& socket : sockets) {
    child_has_marks_to_set |= is_connection(socket);
    has_family |= socket.kind == File::Kind::kSocket && socket.holders.has_relatives();
  }
  if (child_has_marks_to_set && !has_family) found_family();
  if (child_has_marks_to_set) expect_newborn();
  for (Socket& socket : sockets) {
    if (!is_connection(socket)) continue;
    socket.holders.before_fork(socket.descriptor);
    cover_write_under_way(socket);
    pass_doubt_to_child(socket);
  }
  sets_before_fork();
}

// The child of a vfork cannot mark the sockets for a family, since the guest's table is not its own.
void before_fork_in_vfork_child() {
  hand_back_survivors();
  HandBackPatience patience;
  for_each_connection_of_child([&](Socket& socket) {
    do_without_slot(socket, patience);
    const Locked locked(process_lock);
    expect_new_holder(socket);
  });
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
  close_proof_pipe(socket);
  advance(socket, Event::kClose);
}

}  // namespace

bool before_child(Child child) {
  Thread& thread = front::this_thread();
  if (in_vfork_child(thread)) {
    if (child == Child::kFork && follows_descriptors()) before_fork_in_vfork_child();
    return true;
  }
  end_idleness();
  make_room_for_one_descriptor();  // for CLONE_PIDFD
  before_mask_is_inherited();
  thread.starting_child = follows_descriptors();
  if (!thread.starting_child) return true;
  if (child != Child::kFork) {
    const Locked locked(process_lock);
    begin_vfork_loan(thread);
    child_is_starting();
    return true;
  }
  thread.starting_child = leave_channels();
  if (thread.starting_child) {
    prepare_fork();
    return true;
  }
  child_has_started();
  process_lock.unlock();
  return false;
}

void after_child_in_parent(Child child, long result) {
  Thread& thread = front::this_thread();
  if (in_vfork_child(thread) || !std::exchange(thread.starting_child, false)) return;
  if (child == Child::kFork) {
    sets_after_fork_in_parent();
    if (child_has_marks_to_set) note_newborn(result);
    spell_after_fork_in_parent(result);
    for (Socket& socket : sockets) {
      if (socket.slot.load() != nullptr) close_proof_pipe(socket);
    }
  } else {
    lock_and_end_vfork_loan(thread);
    sets_after_vfork(owe_hand_back_for_set);
  }
  child_has_started();
  process_lock.unlock();
  pay_hand_backs();
  handle_agent_notices();
}

void after_fork_in_child() {
  Thread& thread = front::this_thread();
  process_lock.forget_holder();
  if (nearwire_main_thread == nullptr && process_barrier() == wire::Reason::kNone)
    nearwire_main_thread = &thread;
  if (!std::exchange(thread.starting_child, false)) return;
  forget_starting_children();
  forget_news();
  forget_mailbox();  // before a socket changes its state, and so its record
  forget_calls_under_way();
  for (Socket& socket : sockets) {
    forget_other_threads(socket);
    close_if_only_a_call_had_it(socket);
    if (is_connection(socket)) socket.holders.after_birth(socket.descriptor);
  }
  sets_after_fork_in_child();
  forget_session_after_fork();
  if (child_has_marks_to_set) newborn_is_marked();
}

void before_exit() {
  if (!follows_descriptors() || in_vfork_child(front::this_thread())) return;
  const Locked locked(process_lock);
  // A peer's later bytes then meet the kernel's FIN, and are not taken for bytes that this process died on.
  // The other holders get their last chance of proof.
  for (Socket& socket : sockets) {
    if (!is_connection(socket)) continue;
    close_account_if_paid(socket);
    stamp_end(socket), end_rings(socket);
  }
}

}  // namespace nearwire::guest
