#include "agent/daemon/explainer.hpp"

#include <fmt/format.h>

#include "sockets/sequences.hpp"

namespace nearwire::agent {

void Explainer::forget_vms() {
  owners_.reset();
}

void Explainer::refresh(const std::string& vm, Clock::duration oldest, bool is_waiting) {
  constexpr size_t kMostSecondLooks = 256;
  constexpr size_t kMostLooksAtPeers = 2048;
  looks_at_peers_left_ = kMostLooksAtPeers;
  second_looks_left_ = is_waiting ? kMostSecondLooks : 0;
  guests_files_.clear();
  idle_guests_files_.clear();
  std::erase_if(accounts_, [&, limit = Clock::now() - oldest](const auto& entry) {
    return entry.first == vm || entry.second.taken < limit;
  });
}

Explainer::Accounts Explainer::gather_accounts(const Vm& vm) const {
  using wire::Reason;
  Accounts accounts{Clock::now(), {}, {}, {}};
  // Guests write the records, and could claim any number.
  size_t records_left = 4 * control::kMostListedConnections;
  for (const auto& session : guests_.sessions_in(vm)) {
    const uint32_t records = std::min<size_t>(session->mailbox().socket_limit.load(), records_left);
    records_left -= records;
    const auto of_process = static_cast<Reason>(session->mailbox().reason.load());
    for (const wire::SocketRecord& record : session->socket_records(records)) {
      const int descriptor = record.descriptor();
      auto reason = of_process != Reason::kNone ? of_process : static_cast<Reason>(record.reason.load());
      if (guests_.pairing().is_held_by_policy(*session, descriptor)) reason = Reason::kPolicy;
      const Account account{session->process().pid(), descriptor, cause_of(reason), record.ring_sent.load(),
                            record.ring_received.load()};
      if (const uint64_t cookie = record.cookie.load()) {
        const auto [entry, is_new] = accounts.by_cookie.emplace(cookie, account);
        if (!is_new && reason == Reason::kNone) entry->second = account;
      } else {
        accounts.unnamed.emplace_back(session->shared_process(), account);
      }
    }
  }
  return accounts;
}

const Account* Explainer::account_of(const Vm& vm, const Name& socket) {
  const auto [entry, is_new] = accounts_.try_emplace(vm.spec.name);
  Accounts& accounts = entry->second;
  if (is_new) accounts = gather_accounts(vm);
  if (const auto found = accounts.by_cookie.find(socket.cookie); found != accounts.by_cookie.end())
    return &found->second;
  for (const auto& [holder, account] : std::exchange(accounts.unnamed, {})) {
    const auto process = holder.lock();
    if (const auto held = process ? process->socket_at(account.descriptor) : std::nullopt)
      accounts.by_inode.emplace(held->inode, account);
  }
  const auto found = accounts.by_inode.find(socket.inode);
  return found == accounts.by_inode.end() ? nullptr : &found->second;
}

std::unordered_set<uint64_t> Explainer::leased_sockets(const Vm& vm) const {
  std::unordered_set<uint64_t> cookies;
  for (const auto& [id, channel] : guests_.channels().all()) {
    for (const int side : {0, 1}) {
      if (&channel->vm(side) != &vm) continue;
      for (const Lease& lease : channel->leases()) {
        if (lease.is_live) cookies.insert(lease.ends[side].cookie);
      }
    }
  }
  return cookies;
}

// The VM that has the address. If several have it, the one in `tenant` is chosen.
Vm* Explainer::owner_of(const sockets::Address& address, const std::string& tenant) {
  if (!owners_) {
    owners_.emplace();
    for (const auto& [name, member] : registry_.members()) {
      for (const sockets::Address& each : member.vm->addresses) owners_->emplace(each, member.vm.get());
    }
  }
  Vm* owner = nullptr;
  for (auto [entry, end] = owners_->equal_range(address); entry != end; ++entry) {
    if (owner == nullptr || entry->second->spec.tenant == tenant) owner = entry->second;
  }
  return owner;
}

bool Explainer::is_held_by_guest(const Vm& vm, uint32_t inode) {
  const auto [entry, is_new] = guests_files_.try_emplace(vm.spec.name);
  auto& files = entry->second;
  int64_t left = is_new ? 4096 : 0;
  for (const auto& session : guests_.sessions_in(vm)) {
    if (left <= 0) break;
    session->process().each_descriptor([&](int, std::string_view file) { files.emplace(file), --left; },
                                       left);
  }
  return files.contains(fmt::format("socket:[{}]", inode));
}

bool Explainer::is_held_by_idle_guest(const Vm& vm, uint32_t inode) {
  const auto [entry, is_new] = idle_guests_files_.try_emplace(vm.spec.name);
  auto& files = entry->second;
  // With no door, the guests could not reach the agent if they tried.
  if (is_new && registry_.members().at(vm.spec.name).door) {
    int64_t left = 4096;
    vm.idle_guests.each([&](const Process& process) {
      process.each_descriptor([&](int, std::string_view file) { files.emplace(file), --left; }, left);
      return left > 0;
    });
  }
  return files.contains(fmt::format("socket:[{}]", inode));
}

Cause Explainer::cause_at(Vm& vm, const TcpTable::Socket& socket, bool used) {
  if (vm.departed) return Cause::kMigrating;
  if (const Account* account = account_of(vm, {socket.cookie, socket.inode})) return account->cause;
  // No guest reports a connection that has closed, so the reason that it was on TCP is lost.
  if (!socket.established) return used ? Cause::kUnseen : Cause::kClosing;
  if (socket.inode == 0) return Cause::kNotAccepted;
  if (!used) return Cause::kUnused;
  if (second_looks_left_ > 0 && is_held_by_idle_guest(vm, socket.inode)) return Cause::kLittleTraffic;
  if (second_looks_left_ == 0 || guests_.sessions_in(vm).empty()) return Cause::kNotUnderNearwire;
  --second_looks_left_;
  // A guest reports a socket from just after it has got it until just before it closes it.
  if (is_held_by_guest(vm, socket.inode)) return Cause::kClosing;
  return vm.tcp.has_closed(socket) ? Cause::kUnseen : Cause::kNotUnderNearwire;
}

// Each look keeps the main thread for a few system calls, and a VM may have any number of connections.
bool Explainer::may_look_at_peer() {
  if (looks_at_peers_left_ == 0) return false;
  --looks_at_peers_left_;
  return true;
}

Explanation Explainer::ask_peer(Vm& peer, const sockets::Flow& flow) {
  if (!may_look_at_peer()) return {Cause::kPairing};
  // The peer's own firewall may have redirected the connection, as it does for a sidecar.
  const auto entry = peer.conntrack.find(flow.reversed());
  const auto socket = peer.tcp.find(entry ? entry->beyond.reversed() : flow);
  if (!socket) return {Cause::kPairing};
  const Cause cause = cause_at(peer, *socket, true);
  if (cause == Cause::kPairing || cause == Cause::kOnRings) return {Cause::kPairing};
  return {cause, true};
}

Explanation Explainer::explain(const control::VmSpec& vm, const sockets::Traffic::Connection& connection) {
  const auto member = registry_.members().find(vm.name);
  Vm* own = member == registry_.members().end() ? nullptr : member->second.vm.get();
  const sockets::Flow& flow = connection.translated;
  const bool stays_inside = flow.remote.address.is_loopback() || flow.remote.address == flow.local.address;
  Vm* peer = stays_inside ? own : owner_of(flow.remote.address, vm.tenant);
  if (peer == nullptr) return {stays_inside ? Cause::kMigrating : Cause::kRemote};
  if (own == nullptr) return {Cause::kMigrating};
  // The same address may belong to a VM of this tenant on another host, so the other end must be found.
  if (peer->spec.tenant != vm.tenant)
    return {!may_look_at_peer() || peer->tcp.find(flow.reversed()) ? Cause::kOtherTenant : Cause::kRemote};
  const Cause cause = cause_at(
      *own,
      {connection.flow, connection.cookie, connection.established, connection.inode, 0, connection.interface},
      connection.sent + connection.received > 0);
  if ((cause == Cause::kUnverified || cause == Cause::kPairing) && sockets::bpf_refusal() != 0)
    return {Cause::kNoBpf};
  if (cause == Cause::kUnverified && !stays_inside && !own->owns(connection.flow.local.address))
    return {Cause::kUnregistered};
  return cause == Cause::kPairing ? ask_peer(*peer, flow.reversed()) : Explanation{cause};
}

Explanation Explainer::explain_tcp(const control::VmSpec& vm,
                                   const sockets::Traffic::Connection& connection) {
  const Explanation why = explain(vm, connection);
  if (why.cause != Cause::kOnRings) return why;
  const Policy& policy = guests_.policy();
  const sockets::Flow& flow = connection.translated;
  const Vm* peer = owner_of(flow.remote.address, vm.tenant);
  if (peer != nullptr && peer->departed) return {Cause::kMigrating, true};
  const bool is_switched = policy.drained || policy.vms.contains(vm.name) ||
                           (peer != nullptr && policy.vms.contains(peer->spec.name)) ||
                           policy.ports.contains(flow.local.port) || policy.ports.contains(flow.remote.port);
  return {is_switched ? Cause::kPolicy : Cause::kLittleTraffic};
}

}  // namespace nearwire::agent
