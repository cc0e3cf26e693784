#include "mock_guest.hpp"

#include <netinet/in.h>
#include <poll.h>

#include <cstring>

#include "base/error.hpp"
#include "base/passing.hpp"

namespace nearwire::isolation {
namespace {

using base::check;

template <typename GetName>
wire::Endpoint endpoint_of(int socket, GetName get_name) {
  sockaddr_in name{};
  socklen_t size = sizeof name;
  check(get_name(socket, reinterpret_cast<sockaddr*>(&name), &size), "cannot name a socket");
  wire::Endpoint endpoint{{0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0xff, 0xff}, ntohs(name.sin_port), 0};
  std::memcpy(&endpoint.address[12], &name.sin_addr, sizeof name.sin_addr);
  return endpoint;
}

}  // namespace

base::Descriptor dial_agent() {
  const base::UnixAddress address(std::string(1, '\0') + wire::kAgentAddress);
  base::Descriptor session(socket(AF_UNIX, SOCK_SEQPACKET | SOCK_NONBLOCK, 0));
  if (connect(session.get(), address.get(), address.size()) != 0) session.reset();
  return session;
}

base::Descriptor dial(const sockets::Endpoint& server, bool signs) {
  const sockaddr_storage address = server.name(AF_INET);
  base::Descriptor connection(check(socket(AF_INET, SOCK_STREAM, 0), "cannot make a socket"));
  if (signs) ask_for_ticket(connection.get(), wire::Question::kSign);
  check(connect(connection.get(), reinterpret_cast<const sockaddr*>(&address), sizeof(sockaddr_in)),
        "cannot connect");
  return connection;
}

wire::Ticket ask_for_ticket(int socket, wire::Question question) {
  return wire::ask_for_ticket(question, [socket](void* value, socklen_t* size) {
    getsockopt(socket, SOL_SOCKET, SO_COOKIE, value, size);
  });
}

wire::Offer offer_of(int socket) {
  wire::Offer offer{};
  socklen_t size = sizeof offer.cookie;
  check(getsockopt(socket, SOL_SOCKET, SO_COOKIE, &offer.cookie, &size), "cannot read a cookie");
  offer.token = offer.descriptor = socket;
  offer.local = endpoint_of(socket, getsockname);
  offer.remote = endpoint_of(socket, getpeername);
  return offer;
}

MockGuest::MockGuest()
    : bell_(check(socket(AF_UNIX, SOCK_DGRAM, 0), "cannot make a bell")), session_(dial_agent()) {
  const base::Descriptor file(
      check(memfd_create(wire::kMailboxName, MFD_ALLOW_SEALING), "cannot make a mailbox"));
  check(ftruncate(file.get(), sizeof(wire::Mailbox)), "cannot size a mailbox");
  check(fcntl(file.get(), F_ADD_SEALS, F_SEAL_SHRINK), "cannot seal a mailbox");
  mailbox = agent::map_file<wire::Mailbox>(file.get());
  mailbox->wire_version = wire::kVersion;
  mailbox->bell_descriptor.store(bell_.get());
  ask_for_ticket(bell_.get(), wire::Question::kSign);
  const wire::Hello hello{.wire_version = wire::kVersion, .layout_version = channel::kLayoutVersion};
  base::send_message(session_.get(), std::as_bytes(std::span(&hello, 1)),
                     std::array{file.get(), bell_.get()});
}

bool MockGuest::send_bytes(std::span<const std::byte> bytes) {
  return base::send_message(session_.get(), bytes) >= 0;
}

std::optional<wire::Type> MockGuest::await_answer(std::chrono::milliseconds patience) {
  for (pollfd waiting{session_.get(), POLLIN, 0};
       poll(&waiting, 1, static_cast<int>(patience.count())) > 0;) {
    Granted granted{};
    const auto message = std::as_writable_bytes(std::span(&granted.grant, 1));
    if (base::receive_message(session_.get(), message, granted.descriptors) <= 0) break;
    if (granted.grant.type != wire::Type::kGrant) return granted.grant.type;
    granted.memory = agent::map_file<channel::Channel>(granted.descriptors.at(0).get());
    send(wire::Mapped{
        .side = static_cast<uint16_t>(granted.grant.side), .accepted = 1, .channel = granted.grant.channel});
    channels.push_back(std::move(granted));
  }
  return std::nullopt;
}

}  // namespace nearwire::isolation
