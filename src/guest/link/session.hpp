// The process's session with its host's agent. No thread serves it: each call looks at the mailbox first.
#pragma once

#include "guest/socket/socket.hpp"
#include "protocol/wire/messages.hpp"

namespace nearwire::guest {

// Mapped with the first TCP socket, and at one address from then on. Private memory until a session begins.
[[gnu::visibility("hidden")]] extern wire::Mailbox* mailbox;

// These take process_lock.
void read_notices();
bool ask_for_blocks(const Mapping& mapping);  // true if the agent has been asked

inline void attend() {
  if (mailbox != nullptr && mailbox->notices.load() != 0) read_notices();
}

uint32_t thread_number();

inline wire::Totals& totals() {
  return mailbox->totals[thread_number() % wire::Mailbox::kShards];
}

void add_tcp_bytes(size_t bytes);

inline wire::SocketRecord& record_of(const Socket& socket) {
  return mailbox->sockets[sockets.index_of(socket)];
}

// Whether a session is lacking, and it is time to try for one.
bool session_is_due();

// The process's own bell, or -1.
int process_bell();

// Returns a new socket connected to the agent, or -errno.
long connect_to_agent(int flags);
bool send_with_descriptors(long socket, const void* message, size_t size, int first, int second = -1);

// The rest need process_lock.

bool map_mailbox();
void fill_record(const Socket& socket);
int make_process_bell();
// True if there is one. Tries at growing intervals.
bool begin_session();
bool send_to_agent(const void* message, size_t size);
// Offers leave a part of the socket's buffer free: a Mapped that does not fit ends the session.
bool session_has_room_for_offer();

template <typename Message>
bool send_to_agent(const Message& message) {
  return send_to_agent(&message, sizeof message);
}

bool has_agent();
// Whether it is there, and has taken every message.
bool agent_has_caught_up();

// Leaves every slot and channel, and closes the session.
void end_session();
// Also closes the rest of the guest's descriptors, where it can do without them; never keeps `needed`.
void give_up_descriptors(int needed);
void forget_session();  // in the child of a fork

// Why no socket of this process may use rings, or kNone.
wire::Reason process_barrier();
void set_process_barrier(wire::Reason reason);

}  // namespace nearwire::guest
