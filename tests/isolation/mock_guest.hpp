// A stand-in for the guest library, which speaks to the agent of its own VM and keeps none of the rules.
#pragma once

#include <chrono>
#include <optional>
#include <span>
#include <vector>

#include "agent/common/mapped_file.hpp"
#include "base/descriptor.hpp"
#include "protocol/channel/layout.hpp"
#include "protocol/wire/mailbox.hpp"
#include "protocol/wire/messages.hpp"
#include "protocol/wire/ticket.hpp"
#include "sockets/flow.hpp"

namespace nearwire::isolation {

// None if the agent's queue is full.
base::Descriptor dial_agent();
// The connection has tickets only if it `signs`. Otherwise the server offers it.
base::Descriptor dial(const sockets::Endpoint& server, bool signs = false);

wire::Ticket ask_for_ticket(int socket, wire::Question question);

// An honest offer of a connected socket.
wire::Offer offer_of(int socket);

struct Granted {
  wire::Grant grant;
  std::vector<base::Descriptor> descriptors;  // the memfd and two bells
  agent::MappedFile<channel::Channel> memory;
};

class MockGuest {
 public:
  MockGuest();

  // False if the agent has hung up, or takes no more for now.
  template <typename Message>
  bool send(const Message& message) {
    return send_bytes(std::as_bytes(std::span(&message, 1)));
  }

  // Maps what is granted. Returns at an Attach or a Refuse, or, with none, once the agent has been quiet so
  // long.
  std::optional<wire::Type> await_answer(std::chrono::milliseconds patience);

  std::vector<Granted> channels;
  agent::MappedFile<wire::Mailbox> mailbox;

 private:
  bool send_bytes(std::span<const std::byte> bytes);

  base::Descriptor bell_;
  base::Descriptor session_;
};

}  // namespace nearwire::isolation
