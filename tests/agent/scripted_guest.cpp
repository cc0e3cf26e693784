#include "scripted_guest.hpp"

#include <poll.h>
#include <sys/epoll.h>
#include <sys/wait.h>

#include <csignal>
#include <cstring>
#include <thread>

#include "agent/processes/process.hpp"
#include "base/error.hpp"
#include "base/files.hpp"
#include "lab/build.hpp"
#include "lab/wait.hpp"
#include "sockets/flow.hpp"

namespace nearwire::test {
namespace {

using base::check;
using base::Descriptor;

lab::Plan one_host(const std::string& budget, int vms) {
  lab::Plan plan;
  plan.hosts = 1;
  plan.vms = vms;
  plan.agents = true;
  plan.budget = budget;
  return plan;
}

// The process lives in vm0, where a survey expects it to have one mailbox.
std::string mailbox_name(int vm) {
  return std::string(wire::kMailboxName) + (vm == 0 ? "" : "-elsewhere");
}

Descriptor socket_in(const Descriptor& netns, int family, int type) {
  return base::in_netns(netns.get(),
                        [&] { return Descriptor(check(socket(family, type | SOCK_CLOEXEC, 0), "socket")); });
}

sockets::Endpoint name_of(int (*get_name)(int, sockaddr*, socklen_t*), const Descriptor& socket) {
  sockaddr_storage name{};
  socklen_t size = sizeof name;
  check(get_name(socket.get(), reinterpret_cast<sockaddr*>(&name), &size), "reading a socket's name");
  return sockets::Endpoint::from(name);
}

wire::Endpoint on_the_wire(const sockets::Endpoint& endpoint) {
  wire::Endpoint result{{}, endpoint.port, 0};
  std::memcpy(result.address, endpoint.address.bytes.data(), sizeof result.address);
  return result;
}

}  // namespace

bool eventually(const std::function<bool()>& condition, std::chrono::seconds patience) {
  return lab::wait_until(patience, condition);
}

Descriptor dial_agent(const Descriptor& netns) {
  Descriptor socket = socket_in(netns, AF_UNIX, SOCK_SEQPACKET);
  const base::UnixAddress address(std::string(1, '\0') + wire::kAgentAddress);
  check(connect(socket.get(), address.get(), address.size()), "calling the agent");
  return socket;
}

OneHost::OneHost(const std::string& budget, int vms)
    : lab(lab::up(one_host(budget, vms), fmt::format("agent{}", getpid()))),
      agent(lab.agent_folder(lab::Host{0})) {
  visit_.emplace(netns(0).get());
}

OneHost::~OneHost() {
  visit_.reset();
  lab::down(lab.name());
}

Descriptor OneHost::netns(int vm) const {
  return base::open_file(lab.netns(lab::Vm{vm}.name()), O_RDONLY);
}

control::VmSpec OneHost::spec(int vm) const {
  const lab::Vm named{vm};
  return {named.name(), lab.netns(named.name()), {named.ipv4(), named.ipv6()}, {}};
}

Connection OneHost::connect(int client_vm, int server_vm, const std::string& address) const {
  sockets::Endpoint target{sockets::Address::parse(address.empty() ? lab::Vm{server_vm}.ipv4() : address)};
  const Descriptor listener = socket_in(netns(server_vm), AF_INET6, SOCK_STREAM);
  check(listen(listener.get(), 1), "listen");
  target.port = name_of(getsockname, listener).port;
  Descriptor client = socket_in(netns(client_vm), target.address.family(), SOCK_STREAM);
  const sockaddr_storage name = target.name(target.address.family());
  check(::connect(client.get(), reinterpret_cast<const sockaddr*>(&name), sizeof name), "connect");
  return {std::move(client),
          Descriptor(check(accept4(listener.get(), nullptr, nullptr, SOCK_CLOEXEC), "accept"))};
}

void OneHost::replace_worker(int signal) const {
  const pid_t worker = agent.status().at("worker_pid");
  check(kill(worker, signal), "signalling the worker");
  if (!eventually([&] { return agent.status().at("worker_pid") != worker; }))
    base::fail("no new worker came");
}

ScriptedGuest::ScriptedGuest(const OneHost& host, int vm, uint32_t wire_version)
    : netns_(host.netns(vm)),
      mailbox_file_(check(memfd_create(mailbox_name(vm).c_str(), MFD_CLOEXEC | MFD_ALLOW_SEALING), "memfd")),
      bell_(socket_in(netns_, AF_UNIX, SOCK_DGRAM)),
      bell_watch_(epoll_create1(EPOLL_CLOEXEC)) {
  check(ftruncate(mailbox_file_.get(), sizeof(wire::Mailbox)), "sizing the mailbox");
  check(fcntl(mailbox_file_.get(), F_ADD_SEALS, F_SEAL_SHRINK), "sealing the mailbox");
  mailbox = agent::map_file<wire::Mailbox>(mailbox_file_.get());
  mailbox->wire_version = wire_version;
  mailbox->bell_descriptor.store(bell_.get());
  shutdown(bell_.get(), SHUT_RD);
  epoll_event edge{EPOLLIN | EPOLLET, {}};
  check(epoll_ctl(bell_watch_.get(), EPOLL_CTL_ADD, bell_.get(), &edge), "watching the bell");
  bell_rang();
  call(wire_version);
}

void ScriptedGuest::call(uint32_t wire_version, bool keeps_channels) {
  session = dial_agent(netns_);
  say_hello(wire_version, keeps_channels);
}

void ScriptedGuest::call_as_child(std::set<int> sockets) {
  session = socket_in(netns_, AF_UNIX, SOCK_SEQPACKET);
  const base::UnixAddress address(std::string(1, '\0') + wire::kAgentAddress);
  sockets.insert(bell_.get());
  child_ = check(fork(), "fork");
  if (child_ == 0) {
    if (connect(session.get(), address.get(), address.size()) != 0) _exit(1);
    int next = 0;
    for (const int kept : sockets) close_range(std::exchange(next, kept + 1), kept - 1, 0);
    close_range(next, ~0U, 0);
    _exit(raise(SIGSTOP));
  }
  waitpid(child_, nullptr, WUNTRACED);
  say_hello(wire::kVersion, false);
}

void ScriptedGuest::die() {
  if (child_ == 0) return;
  kill(child_, SIGKILL);
  waitpid(std::exchange(child_, 0), nullptr, 0);
  session.reset();
}

void ScriptedGuest::say_hello(uint32_t wire_version, bool keeps_channels) {
  mailbox->notices.store(0);
  if (!keeps_channels) seats.clear();
  refusals.clear();
  send(wire::Hello{.wire_version = wire_version,
                   .layout_version = channel::kLayoutVersion,
                   .keeps_channels = keeps_channels},
       std::array{mailbox_file_.get(), bell_.get()});
}

wire::Offer ScriptedGuest::offer_of(const Descriptor& socket, uint32_t flags, uint32_t lane) {
  wire::Offer offer{};
  offer.flags = flags;
  offer.token = offer.descriptor = socket.get();
  offer.cookie = agent::socket_option<uint64_t>(socket.get(), SO_COOKIE);
  offer.lane = lane;
  offer.local = on_the_wire(name_of(getsockname, socket));
  offer.remote = on_the_wire(name_of(getpeername, socket));
  return offer;
}

void ScriptedGuest::attend() {
  while (true) {
    union {
      wire::Type type;
      wire::Grant grant;
      wire::Attach attach;
      wire::Refuse refuse;
      wire::Far far;
    } message{};
    std::vector<Descriptor> descriptors;
    const auto bytes = std::as_writable_bytes(std::span(&message, 1));
    if (base::receive_message(session.get(), bytes, descriptors, MSG_DONTWAIT) <= 0) return;
    if (message.type == wire::Type::kGrant) {
      channels.try_emplace(message.grant.channel,
                           agent::map_foreign_memfd<channel::Channel>(descriptors.at(0).get()));
      channels.at(message.grant.channel)->header.mapped_blocks[message.grant.side].store(mapped_blocks);
      send(wire::Mapped{.side = static_cast<uint16_t>(message.grant.side),
                        .accepted = accepts_channels,
                        .channel = message.grant.channel});
    } else if (message.type == wire::Type::kAttach) {
      const Seat seat{channels.at(message.attach.channel).get(), message.attach};
      seat.end().hold.store(channel::Hold::kAttached);
      seats.insert_or_assign(message.attach.token, seat);
    } else if (message.type == wire::Type::kFar) {
      far_addresses.insert(message.far.address_hash);
    } else {
      refusals[message.refuse.token] = static_cast<wire::Reason>(message.refuse.reason);
    }
  }
}

bool ScriptedGuest::session_is_closed() const {
  pollfd hang_up{session.get(), POLLRDHUP, 0};
  return poll(&hang_up, 1, 0) == 1;
}

bool ScriptedGuest::bell_rang() {
  epoll_event event{};
  return epoll_wait(bell_watch_.get(), &event, 1, 0) == 1;
}

bool attend_until(ScriptedGuest& one, ScriptedGuest& other, const std::function<bool()>& done) {
  return eventually([&] {
    one.attend();
    other.attend();
    return done();
  });
}

bool pair(ScriptedGuest& client, ScriptedGuest& server, const Connection& connection, uint32_t flags,
          uint32_t lane) {
  const int near = connection.client.get();
  const int far = connection.server.get();
  client.seats.erase(near);
  client.refusals.erase(near);
  server.seats.erase(far);
  server.refusals.erase(far);
  client.offer(connection.client, flags, lane);
  server.offer(connection.server, flags);
  const auto seated = [&] { return client.seats.contains(near) && server.seats.contains(far); };
  const auto answered = [&] {
    return seated() || client.refusals.contains(near) || server.refusals.contains(far);
  };
  if (!attend_until(client, server, answered)) base::fail("the offers got no answer");
  return seated();
}

}  // namespace nearwire::test
