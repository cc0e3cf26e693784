// Rings beside a forked child that leaves its sockets alone, as one that writes a snapshot does.
// tests/model/holders_idle.pml is a model of this, and journal/beside-an-idle-child.md has the reasons.
//
// A fork ends all rings. But the parent may then empty its busy channels and "show" them to the child, which
// inherits their mappings (process/showing.hpp). That begins a "spell", in which each of their sockets may
// "resume", by taking one more slot in a shown channel. The child is "idle" until it makes a call that is not
// known to be harmless. It then seals those slots, saves their unread bytes and unmaps the channels. It needs
// neither its parent nor the agent for that, and from then on it is a relative like any other. No socket
// resumes until the child has reserved the memory for those bytes.
//
// One shared word for each socket decides whether the parent resumes or the child has woken first. The parent
// does not give such a slot back to the agent until the spell is over, so the child finds it as it was.
//
// A shown channel carries only connections that the child held. So each spell begins a new generation of
// lanes, and when the child has woken or died, the sockets move on to new channels.
#pragma once

#include "guest/socket/socket.hpp"

namespace nearwire::guest {

// Whether this process is such a child.
[[gnu::visibility("hidden")]] extern Atomic<bool> is_idle_child;

[[gnu::cold]] void wake_from_idleness();
// With no lock held, before anything that may use a socket or an epoll set.
inline void end_idleness() {
  if (is_idle_child.load()) wake_from_idleness();
}

// With no lock held. The child must then wake before it exits, since the parent may have been killed.
bool is_parent_resending();

// For the upkeep of a socket on rings: whether `review_spell` is due. Needs no lock.
bool is_spell_review_due(const Socket& socket);

// The rest need process_lock.

// Around a fork, in this order. Only the last two are called if no spell begins.
bool may_begin_spell();
[[nodiscard]] bool begin_spell();
void show_to_child(Mapping& mapping);
void show_to_child(Socket& socket);
void spell_after_fork_in_parent(long child);
// It calls `forget_session`, which would unmap the shown channels too.
void forget_session_after_fork();

// Ends the spell if the child has woken or died.
void review_spell();

// For a socket that a relative holds: whether that is only the idle child.
bool may_resume(const Socket& socket);
uint32_t lane_to_offer(const Socket& socket, Census census);
// When an offer's slot arrives. False if the socket must decline it.
bool confirm_slot(Socket& socket, Mapping& mapping, uint32_t slot);
// Whether this end must not yet be marked as having left the slot.
bool is_kept_for_child(const Mapping& mapping, uint32_t slot);

}  // namespace nearwire::guest
