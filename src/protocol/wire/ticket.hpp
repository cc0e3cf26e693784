// Asks for a ticket (ticket.h).
#pragma once

#include <sys/socket.h>

#include "protocol/wire/ticket.h"

namespace nearwire::wire {

using Ticket = nearwire_ticket;

enum class Question : socklen_t { kSign = TICKET_SIGN, kLook = TICKET_LOOK, kWithdraw = TICKET_WITHDRAW };

inline constexpr uint64_t kWithdrawn = TICKET_WITHDRAWN;

// `get(value, size)` is getsockopt for SO_COOKIE. What the kernel does not answer is 0.
template <typename Get>
Ticket ask_for_ticket(Question question, Get get) {
  struct {
    Ticket ticket;
    uint64_t for_question;
  } buffer{};
  auto size = static_cast<socklen_t>(question);
  get(&buffer, &size);
  return buffer.ticket;
}

}  // namespace nearwire::wire
