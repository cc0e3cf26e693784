// The process's session with its host's agent: one Unix socket, on which it never waits.
//
// A session begins with the first write, or the first offer. It ends in one of three ways:
//
//   The agent hangs up, as at a migration. It has sealed the process's channels first.
//   The agent dies or is replaced. The channels carry on, and its successor adopts them.
//   The guest closes it, to give its descriptors back to the program. It has left its channels first.
//
// The guest need not tell the first two apart. It reads what was still queued, leaves whichever channels are
// sealed, calls again, and repeats its offers.
#pragma once

#include <optional>

#include "guest/link/dialing.hpp"
#include "guest/link/mapping.hpp"
#include "guest/link/notices.hpp"
#include "protocol/wire/messages.hpp"

namespace nearwire::guest {

// For a writer that holds its socket's lock, and so may not wait for process_lock. False if that was taken,
// and the caller asks again at its next write.
bool ask_for_blocks(const Mapping& mapping);

// Whether a session is lacking, and it is time to try for one.
bool session_is_due();

// The process's own bell, or -1.
int process_bell();

// The rest need process_lock.

int make_process_bell();
// Gives the bell another descriptor, or closes it.
void move_process_bell();
void close_process_bell();

// True if there is one. Tries at growing intervals.
bool begin_session();
// An agent has shown that it is there, so the next try need not wait.
void expect_agent();

bool send_to_agent(const void* message, size_t size);
template <typename Message>
bool send_to_agent(const Message& message) {
  return send_to_agent(&message, sizeof message);
}
// The same even if the session is over or its queue full. In the child of a vfork, the session's number may
// be any file's.
template <typename Message>
void tell_agent(const Message& message) {
  if (in_vfork_child(front::this_thread()) || !send_to_agent(message))
    tell_agent_without_session(&message, sizeof message);
}
// Offers leave a part of the socket's buffer free: a Mapped that does not fit ends the session.
bool session_has_room_for_offer();

// What the folders above must act on. A Grant or an Introduction has been carried out by then.
union AgentMessage {
  wire::Type type;
  wire::Grant grant;
  wire::Introduction introduction;
  wire::Attach attach;
  wire::Refuse refuse;
  wire::Far far;
  wire::Decline decline;
};
// Empty if nothing is queued. If the agent's end is closed too, this closes the session, and posts the notice
// kOffersLost.
std::optional<AgentMessage> receive_from_agent();

bool has_agent();

// The process must have left every channel. The agent forgets its offers.
void close_session();
// In the child of a fork.
void forget_session();

// Why no socket of this process may use rings, or kNone.
wire::Reason process_barrier();
void set_process_barrier(wire::Reason reason);

}  // namespace nearwire::guest
