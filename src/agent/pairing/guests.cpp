#include "agent/pairing/guests.hpp"

#include <sys/stat.h>

#include <algorithm>

#include "base/log.hpp"

namespace nearwire::agent {

Guests::Guests(asio::io_context& loop, const Quotas& quotas, RunningTotals& totals,
               const std::filesystem::path& state_folder, std::chrono::seconds probe_interval)
    : loop_(loop),
      totals_(totals),
      channels_(loop, quotas.memory, totals, host_conntrack_, probe_interval,
                [this](Session& session, const wire::Offer& message) { pairing_.restore(session, message); }),
      pairing_(channels_, policy_, host_conntrack_),
      hand_backs_(state_folder) {}

std::shared_ptr<Door> Guests::make_door(Vm& vm) {
  return std::make_shared<Door>(
      loop_, vm,
      Door::Handlers{[this, &vm](Session::Greeting greeting) { greet(vm, std::move(greeting)); },
                     [this](sockets::HandBackService::Request request) {
                       return hand_backs_.submit(std::move(request));
                     },
                     [this, &vm](int socket, const wire::Taken& message) {
                       return announce_taking(vm, socket, message);
                     }});
}

void Guests::greet(Vm& vm, Session::Greeting greeting) {
  // Sessions leave half of the VM's descriptors for its channels and hand-backs.
  const auto others = std::ssize(sessions_in(vm));
  if (std::cmp_greater_equal(others, kMostSessionsInVm) ||
      others * Session::kDescriptors > vm.descriptors->room()) {
    // With no notice in its mailbox, the guest calls again ever less often.
    count_bytes(*greeting.mailbox, totals_, vm.spec.name);
    log::debug("session_refused", {{"vm", vm.spec.name}, {"pid", greeting.process.pid()}});
    vm.discard(std::move(greeting.socket));
    vm.discard(std::move(greeting.bell));
    return;
  }
  Session::Handler& handler = *this;
  const auto session = std::make_shared<Session>(loop_, vm, handler, std::move(greeting));
  sessions_[&vm].insert(session);
  session->start();
}

bool Guests::announce_taking(Vm& vm, int socket, const wire::Taken& message) {
  struct stat taken {};
  // Only a socket has a cookie. Asking any other kind of file for its inode could block for ever.
  const auto cookie = socket_option<uint64_t>(socket, SO_COOKIE);
  if (cookie == UINT64_MAX || fstat(socket, &taken) != 0) return false;
  if (vm.taken_sockets.size() == kMostTakenSockets) vm.taken_sockets.erase(vm.taken_sockets.begin());
  vm.taken_sockets.insert(cookie);
  bool found = false;
  for (const auto& session : sessions_in(vm)) {
    const auto held = session->process().socket_at(message.descriptor);
    if (!held || held->inode != taken.st_ino) continue;
    found = true;
    pairing_.withdraw(*session, message.descriptor);
    session->send(message);
    channels_.seal_all_of(*session);
    session->announce_seal();
  }
  return found;
}

void Guests::end(Session& session) {
  const Vm& vm = session.vm();
  channels_.seal_all_of(session);
  pairing_.forget(session);
  count_bytes(session.mailbox(), totals_, vm.spec.name);
  session.close();
  auto& sessions = sessions_[&vm];
  sessions.erase(session.shared_from_this());
  if (sessions.empty()) sessions_.erase(&vm);
}

void Guests::dismiss(const Vm& vm) {
  while (!sessions_in(vm).empty()) end(**sessions_in(vm).begin());
}

const Guests::Sessions& Guests::sessions_in(const Vm& vm) const {
  static const Sessions none;
  const auto found = sessions_.find(&vm);
  return found == sessions_.end() ? none : found->second;
}

void Guests::enforce(Policy policy) {
  policy_ = std::move(policy);
  channels_.seal_if([&](const HeldChannel& link) {
    return policy_.drained || policy_.vms.contains(link.vm(0).spec.name) ||
           policy_.vms.contains(link.vm(1).spec.name) ||
           std::ranges::any_of(policy_.ports, [&](uint16_t port) { return link.carries_port(port); });
  });
  pairing_.retry_all();
}

void Guests::count() {
  for (const auto& [vm, sessions] : sessions_) {
    for (const auto& session : sessions) count_bytes(session->mailbox(), totals_, vm->spec.name);
  }
}

}  // namespace nearwire::agent
