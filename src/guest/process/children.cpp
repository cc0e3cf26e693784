// fork and vfork. Neither takes a socket off its rings.
//
// The child of a fork inherits each channel that carries one of its sockets, and is that channel's heir. It
// ends a socket's rings at its first use of that socket, and then reads what is left in place
// (socket/leaving.hpp). It can see no other connection's later bytes: its parent puts no new connection on
// the channel, and a socket that the child closes leaves the channel (closing.cpp). socket/holders.hpp tells
// how relatives learn that they are alone.
#include "guest/guest.hpp"
#include "guest/link/relatives.hpp"
#include "guest/link/session.hpp"
#include "guest/process/following.hpp"
#include "guest/process/hand_back.hpp"
#include "guest/process/notices.hpp"
#include "guest/process/vfork.hpp"
#include "guest/socket/leaving.hpp"
#include "guest/sys/signals.hpp"
#include "guest/wait/sharing.hpp"

namespace nearwire::guest {
namespace {

bool child_has_marks_to_set;  // during a fork, under process_lock

bool is_connection(const Socket& socket) {
  return socket.kind == File::Kind::kSocket && socket.descriptor_count > 0 && !socket.is(State::kClosed) &&
         !socket.is(State::kListening);
}

void prepare_fork() {
  child_has_marks_to_set = false;
  for (Socket& socket : sockets) {
    if (!is_connection(socket)) continue;
    if (!std::exchange(child_has_marks_to_set, true)) begin_unmarked();
    socket.holders.before_fork(socket.descriptor);
    socket.error.share_with_child();
    if (socket.slot.load() == nullptr || socket.mapping->was_inherited) continue;
    socket.mapping->shared->was_inherited[socket.side].store(1);
    let_children_inherit(*socket.mapping);
  }
  sets_before_fork();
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
  if (socket.slot.load() != nullptr) {
    socket.slot.store(nullptr);
    socket.mapping->sockets[socket.slot_index].store(nullptr);
    --socket.mapping->onlookers;
  }
  close_private(socket.descriptor);
  advance(socket, Event::kClose);
}

}  // namespace

void before_child(Child child) {
  Thread& thread = front::this_thread();
  if (in_vfork_child(thread)) return;
  before_mask_is_inherited();
  thread.starting_child = follows_descriptors();
  if (!thread.starting_child) return;
  process_lock.lock();
  child_is_starting();
  child == Child::kFork ? prepare_fork() : process_lock.unlock();
}

void after_child_in_parent(Child child, bool is_born) {
  Thread& thread = front::this_thread();
  if (in_vfork_child(thread) || !std::exchange(thread.starting_child, false)) return;
  if (child == Child::kFork) {
    sets_after_fork_in_parent();
    if (child_has_marks_to_set && !is_born) end_unmarked();
  } else {
    end_vfork_loan(thread);
    process_lock.lock();
    sets_after_vfork(owe_hand_back);
  }
  child_has_started();
  process_lock.unlock();
  pay_hand_backs();
  handle_agent_notices();
}

void after_fork_in_child() {
  Thread& thread = front::this_thread();
  process_lock.forget_holder();
  if (!std::exchange(thread.starting_child, false)) return;
  forget_starting_children();
  forget_news();
  forget_mailbox();  // before a socket changes its state, and so its record
  for (Socket& socket : sockets) {
    forget_other_threads(socket);
    close_if_only_a_call_had_it(socket);
    if (is_connection(socket)) socket.holders.after_birth(socket.descriptor);
  }
  sets_after_fork_in_child();
  forget_session();
  mark_as_heir();
  if (child_has_marks_to_set) end_unmarked();
}

void before_exit() {
  if (!follows_descriptors() || in_vfork_child(front::this_thread())) return;
  const Locked locked(process_lock);
  // The agent sets reset-on-close through the owner's descriptors, which are about to go.
  live_mappings.for_each([](Mapping& mapping) {
    if (mapping.was_inherited && has_heirs(mapping)) end_all_rings(mapping);
  });
}

}  // namespace nearwire::guest
