#include "agent/reports/explainer.hpp"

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
  refreshed_ = Clock::now();
  guests_files_.clear();
  idle_guests_files_.clear();
  std::erase_if(accounts_, [&, limit = Clock::now() - oldest](const auto& entry) {
    return entry.first == vm || entry.second.taken + entry.second.grace < limit;
  });
}

void Explainer::note_limited(const std::string& vm, const std::unordered_set<std::string>& files) {
  std::erase_if(limited_files_, [&](const auto& entry) {
    return entry.first == vm || !registry_.members().contains(entry.first);
  });
  if (!files.empty()) limited_files_[vm] = files;
}

Explainer::Accounts Explainer::gather_accounts(const Vm& vm) const {
  using wire::Reason;
  constexpr std::chrono::milliseconds kGraceForEach{1};
  constexpr std::chrono::seconds kLongestGrace{10};
  Accounts accounts{Clock::now(), {}, {}, {}};
  // Guests write the records, and could claim any number.
  size_t records_left = 4 * control::kMostListedConnections;
  const Policy& policy = parties_.policy();
  const bool has_switches = policy.drained || !policy.vms.empty() || !policy.ports.empty();
  const bool is_kept = vm.is_kept_on_tcp(policy);
  for (const auto& session : local_.site(vm.id).sessions) {
    const uint32_t records = std::min<size_t>(session->mailbox().socket_limit.load(), records_left);
    records_left -= records;
    const auto of_process =
        static_cast<Reason>(session->mailbox().reason.load() & ~wire::Mailbox::kHasUnseenSockets);
    for (const wire::SocketRecord& record : session->socket_records(records)) {
      const int descriptor = record.descriptor();
      auto reason = of_process != Reason::kNone ? of_process : record.reason();
      // Or a lasting cause would give way to "pairing" at each new offer.
      if (reason == Reason::kOffered)
        reason = record.reason(!parties_.pairing().keeps(session->id(), descriptor));
      const bool would_ask =
          reason == Reason::kLittleTraffic || reason == Reason::kOffered || reason == Reason::kBudget;
      if ((is_kept && would_ask) ||
          (has_switches && parties_.pairing().is_held_by_policy(session->id(), descriptor)))
        reason = Reason::kPolicy;
      const Account account{session->process().pid(),
                            descriptor,
                            cause_of(reason),
                            record.ring_sent.load(),
                            record.ring_received.load(),
                            record.ring_writes.load(),
                            detail_of(reason)};
      if (const uint64_t cookie = record.cookie.load()) {
        const auto [entry, is_new] = accounts.by_cookie.emplace(cookie, account);
        if (!is_new && reason == Reason::kNone) entry->second = account;
      }
      if (reason != Reason::kNone) accounts.unnamed.emplace_back(session->shared_process(), account);
    }
  }
  accounts.grace = std::min<Clock::duration>(kGraceForEach * accounts.by_cookie.size(), kLongestGrace);
  return accounts;
}

const Account* Explainer::account_of(const Vm& vm, const Name& socket) {
  const auto [entry, is_new] = accounts_.try_emplace(vm.spec.name);
  Accounts& accounts = entry->second;
  if (is_new) accounts = gather_accounts(vm);
  if (const auto found = accounts.by_cookie.find(socket.cookie); found != accounts.by_cookie.end())
    return &found->second;
  if (!accounts.unnamed.empty() && Clock::now() >= searches_.next_start()) {
    const auto before = cpu_time();
    for (const auto& [holder, account] : std::exchange(accounts.unnamed, {})) {
      const auto process = holder.lock();
      if (const auto held = process ? process->socket_at(account.descriptor) : std::nullopt)
        accounts.by_inode.emplace(held->inode, account);
    }
    searches_.spend(cpu_time() - before);
  }
  const auto found = accounts.by_inode.find(socket.inode);
  return found == accounts.by_inode.end() ? nullptr : &found->second;
}

std::unordered_set<uint64_t> Explainer::leased_sockets(const Parties& parties, const Vm& vm) {
  std::unordered_set<uint64_t> cookies;
  for (const Party* party : vm.parties) {
    for (const HeldChannel* channel : parties.channels().of(*party)) {
      for (uint32_t slot = 0, count = channel->slots(); slot < count; ++slot) {
        const Lease lease = channel->lease(slot);
        if ((channel->file()->memory().cell(slot).load() & channel::Cell::kOpen) != 0) continue;
        for (const int side : {0, 1}) {
          if (lease.is_live && channel->ends()[side].party == party) cookies.insert(lease.ends[side].cookie);
        }
      }
    }
  }
  return cookies;
}

ListedConnection Explainer::list(const Vm& vm, const sockets::Traffic::Connection& connection,
                                 const std::unordered_set<uint64_t>& leased) {
  const Account* given = account_of(vm, {connection.cookie, connection.inode});
  const Account account = given != nullptr ? *given : Account{};
  const bool on_rings = account.cause == Cause::kOnRings && leased.contains(connection.cookie) &&
                        !vm.blocked.is_blocked(connection);
  return {connection, account, on_rings ? Explanation{Cause::kOnRings} : explain_tcp(vm, connection)};
}

// The VM that has the address. If several have it, the one in `tenant` is chosen.
Vm* Explainer::owner_of(const sockets::Address& address, const std::string& tenant) {
  if (!owners_) {
    owners_.emplace();
    for (const auto& [name, member] : registry_.members()) {
      for (const sockets::Address& each : member->addresses) owners_->emplace(each, member);
    }
  }
  Vm* owner = nullptr;
  for (auto [entry, end] = owners_->equal_range(address); entry != end; ++entry) {
    if (owner == nullptr || entry->second->spec.tenant == tenant) owner = entry->second;
  }
  return owner;
}

// A guest reports a socket from just after it has got it until just before it closes it, unless io_uring has
// made it.
std::optional<Cause> Explainer::cause_in_guest(const Vm& vm, uint32_t inode) {
  const auto [entry, is_new] = guests_files_.try_emplace(vm.spec.name);
  auto& files = entry->second;
  const bool searches = is_new && Clock::now() >= searches_.next_start();
  const auto before = cpu_time();
  int64_t left = searches ? 4096 : 0;
  for (const auto& session : local_.site(vm.id).sessions) {
    if (left <= 0) break;
    const uint32_t reason = session->mailbox().reason.load();
    const Cause cause = reason == wire::Mailbox::kHasUnseenSockets ? Cause::kIoUring
                        : reason != 0 ? cause_of(static_cast<wire::Reason>(reason))
                                      : Cause::kClosing;
    session->process().each_descriptor(
        [&](int, std::string_view file) { files.emplace(file, cause), --left; }, left);
  }
  if (searches) searches_.spend(cpu_time() - before);
  const auto found = files.find(fmt::format("socket:[{}]", inode));
  return found != files.end() ? std::optional(found->second) : std::nullopt;
}

bool Explainer::is_held_by_idle_guest(const Vm& vm, uint32_t inode) {
  const auto [entry, is_new] = idle_guests_files_.try_emplace(vm.spec.name);
  auto& files = entry->second;
  // With no door, the guests could not reach the agent if they tried.
  if (is_new && vm.has_door) {
    int64_t left = 4096;
    const auto note_files = [&](const Process& process) {
      process.each_descriptor([&](int, std::string_view file) { files.emplace(file), --left; }, left);
      return left > 0;
    };
    local_.site(vm.id).idle_guests.each(note_files);
  }
  return files.contains(fmt::format("socket:[{}]", inode));
}

Cause Explainer::cause_at(Vm& vm, const TcpTable::Socket& socket, bool used) {
  if (vm.is_away()) return Cause::kMigrating;
  if (const Account* account = account_of(vm, {socket.cookie, socket.inode})) return account->cause;
  // No guest reports a connection that has closed, so the reason that it was on TCP is lost.
  if (!socket.established) return used ? Cause::kUnseen : Cause::kClosing;
  if (socket.inode == 0) return Cause::kNotAccepted;
  if (!used) return Cause::kUnused;
  if (const auto limited = limited_files_.find(vm.spec.name);
      limited != limited_files_.end() && limited->second.contains(fmt::format("socket:[{}]", socket.inode)))
    return Cause::kDescriptors;
  if (second_looks_left_ > 0 && is_held_by_idle_guest(vm, socket.inode)) return Cause::kLittleTraffic;
  if (second_looks_left_ == 0 || local_.site(vm.id).sessions.empty()) return Cause::kNotUnderNearwire;
  if (const auto cause = cause_in_guest(vm, socket.inode)) return *cause;
  // A pool may close any number at once, so those do not count.
  if (network_of(vm).with_sockets([&](TcpTable& table) { return table.has_closed(socket); }))
    return Cause::kUnseen;
  --second_looks_left_;
  return Cause::kNotUnderNearwire;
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
  auto socket = network_of(peer).find_socket(flow);
  if (const auto entry = socket ? std::nullopt : network_of(peer).find_translation(flow.reversed()))
    socket = network_of(peer).find_socket(entry->beyond.reversed());
  if (!socket) return {Cause::kPairing};
  // The socket may be younger than what its guest last said.
  if (account_of(peer, {socket->cookie, socket->inode}) == nullptr &&
      accounts_.at(peer.spec.name).taken < refreshed_)
    accounts_.erase(peer.spec.name);
  const Cause cause = cause_at(peer, *socket, true);
  if (cause == Cause::kPairing || cause == Cause::kOnRings) return {Cause::kPairing};
  return {cause, true};
}

Explanation Explainer::explain(const control::VmSpec& vm, const sockets::Traffic::Connection& connection) {
  const auto member = registry_.members().find(vm.name);
  Vm* own = member == registry_.members().end() ? nullptr : member->second;
  const sockets::Flow& flow = connection.translated;
  const bool stays_inside = flow.remote.address.is_loopback() || flow.remote.address == flow.local.address;
  Vm* peer = stays_inside ? own : owner_of(flow.remote.address, vm.tenant);
  if (peer == nullptr) return {stays_inside ? Cause::kMigrating : Cause::kRemote};
  if (own == nullptr || !own->netns) return {Cause::kMigrating};
  if (!peer->netns) return {peer->spec.tenant == vm.tenant ? Cause::kOtherKernel : Cause::kRemote};
  // The same address may belong to a VM of this tenant on another host, so the other end must be found.
  if (peer->spec.tenant != vm.tenant)
    return {!may_look_at_peer() || network_of(*peer).find_socket(flow.reversed()) ? Cause::kOtherTenant
                                                                                  : Cause::kRemote};
  const Cause cause = cause_at(
      *own,
      {connection.flow, connection.cookie, connection.established, connection.inode, 0, connection.interface},
      connection.sent + connection.received > 0);
  if ((cause == Cause::kUnverified || cause == Cause::kPairing) && sockets::bpf_refusal() != 0)
    return {Cause::kNoBpf};
  if (cause == Cause::kUnverified && !stays_inside && !own->owns(connection.flow.local.address))
    return {Cause::kUnregistered};
  const Explanation why = cause == Cause::kPairing ? ask_peer(*peer, flow.reversed()) : Explanation{cause};
  return own->blocked.is_blocked(connection) && would_get_rings(why.cause) ? Explanation{Cause::kBlocked}
                                                                           : why;
}

Explanation Explainer::explain_tcp(const Vm& vm, const sockets::Traffic::Connection& connection) {
  const Explanation why = explain(vm.spec, connection);
  if (why.cause != Cause::kOnRings) return why;
  const Policy& policy = parties_.policy();
  const sockets::Flow& flow = connection.translated;
  const Vm* peer = owner_of(flow.remote.address, vm.spec.tenant);
  if (peer != nullptr && peer->is_away()) return {Cause::kMigrating, true};
  const bool is_switched = vm.is_kept_on_tcp(policy) || (peer != nullptr && peer->is_kept_on_tcp(policy)) ||
                           policy.ports.contains(flow.local.port) || policy.ports.contains(flow.remote.port);
  return {is_switched ? Cause::kPolicy : Cause::kLittleTraffic};
}

}  // namespace nearwire::agent
