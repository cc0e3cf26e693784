#include "agent/fleet/monitor.hpp"

#include <fcntl.h>
#include <sodium.h>
#include <sys/resource.h>

#include <asio/dispatch.hpp>
#include <asio/post.hpp>

#include "base/error.hpp"
#include "base/jobs.hpp"
#include "base/log.hpp"
#include "base/standstill.hpp"

namespace nearwire::fleet {
namespace {

// The thread does little, and its deadlines must hold on a host whose VMs use every core.
constexpr int kNiceness = -20;

uint64_t random_number() {
  uint64_t number = 0;
  randombytes_buf(&number, sizeof number);
  return number;
}

// Stale files name the process that a VM had before it migrated away and back, whose end was no crash.
Anchor present_anchor(const AddressRecord& record, const CrashMonitor::Registered& registered) {
  if (record.fate != VmFate::kRunning || registered.count(record.incarnation) != 1) return record.anchor;
  const pid_t pid = registered.find(record.incarnation)->second;
  if (pid == 0 || pid == record.anchor.pid || !has_ended(record.anchor)) return record.anchor;
  const Anchor present = anchor_of(pid);
  return has_ended(present) ? record.anchor : present;
}

}  // namespace

CrashMonitor::CrashMonitor(const FleetSettings& settings, const std::filesystem::path& state_folder,
                           const Registered& registered, Gone gone)
    : identity_(settings),
      gone_(std::move(gone)),
      folder_(state_folder),
      node_(identity_.self, identity_.secret, identity_.seeds, random_number(), identity_.patience,
            settings.directory_hosts),
      strangers_(node_, identity_.self, hash_of(settings.own_tenant)),
      store_(state_folder, identity_.self.boot) {
  if (!identity_.alone) transport_.emplace(identity_.self.endpoint, identity_.secret);
  const Store::Contents stored = store_.load();
  const Time now = steady_now();
  for (AddressRecord record : stored.records) {
    // A host that was alone had no address. Passed on, that would be a host that nobody can reach.
    if (record.host == HostBoot{Endpoint(), identity_.self.boot}) record.host = identity_.self;
    if (record.host.boot == identity_.self.boot) record.anchor = present_anchor(record, registered);
    if (!identity_.alone || record.host.boot == identity_.self.boot) node_.learn(record, now);
  }
  if (stored.address == identity_.self.endpoint.address) {
    node_.directory().take_changes();  // they are stored already
  } else {
    if (stored.address) node_.leave_address(*stored.address, now);
    store_.save_address(identity_.self.endpoint.address);
  }
  node_.directory().date_stored_changes(now);
  for (const Membership::Suspect& suspect : stored.suspects) node_.membership().resume(suspect, now);
  for (const AddressRecord& record : node_.directory().hosted()) {
    if (!has_ended(record.anchor)) continue;
    if (registered.contains(record.incarnation) || node_.directory().dossier(record.key)->departed) {
      found_ended_.insert(record.anchor.pid);
      note_end(record.anchor);
    } else {
      // The files are stale, as a full disk leaves them. The address may have had a new owner for long.
      node_.directory().give_up_for_dead({{record.key}, record.incarnation, record.anchor}, now);
    }
  }
  commit();
  if (transport_) {
    readable_.assign(
        base::check(fcntl(transport_->descriptor(), F_DUPFD_CLOEXEC, 0), "cannot copy a descriptor"));
    await_datagrams();
  }
  unfinished_ = Silencing::unfinished_in(folder_);
  thread_ = std::jthread([this] { run(); });
}

CrashMonitor::~CrashMonitor() {
  loop_.stop();
}

void CrashMonitor::introduce(const std::vector<Endpoint>& hosts) {
  if (identity_.alone) return;
  std::vector<Endpoint> seeds = identity_.seeds;
  std::ranges::copy_if(hosts, std::back_inserter(seeds), [&](const Endpoint& host) {
    return host.address.family() == identity_.self.endpoint.address.family();
  });
  const std::lock_guard lock(mutex_);
  node_.set_seeds(seeds);
  commit();
}

void CrashMonitor::announce_pause(Time length) {
  const std::lock_guard lock(mutex_);
  if (!identity_.alone) node_.announce_pause(length, steady_now());
  commit();
}

void CrashMonitor::retire(const Address& host) {
  const std::lock_guard lock(mutex_);
  ask_all_about({host});
  node_.retire(host, steady_now());
  commit();
}

void CrashMonitor::ask_all_about(const std::vector<Address>& addresses) {
  bool have_answered = true;
  for (const Address& address : addresses) have_answered &= node_.has_asked_all_about(address, steady_now());
  if (have_answered) return;
  commit();
  throw StillAsking("the agent is still asking the other hosts");
}

void CrashMonitor::flush() {
  sweeper_.await_crashes(kLongestSilencing);  // there may be no next worker to finish that
}

nlohmann::json CrashMonitor::status() const {
  const std::lock_guard lock(mutex_);
  const Node::Counters& counters = node_.counters();
  const Sweeper::Counts checks = sweeper_.counts();
  return {{"known_hosts", node_.known_hosts() + 1},
          {"reachable_hosts", node_.reachable_hosts() + 1},
          {"mute_hosts", node_.mute_hosts()},
          {"hosts_told_of_pause", node_.hosts_told()},
          {"addresses", node_.directory().size()},
          {"datagrams_received", counters.received},
          {"datagrams_sent", counters.sent},
          {"datagrams_rejected", counters.rejected},
          {"datagrams_repeated", counters.repeated},
          {"datagrams_forwarded", counters.forwarded},
          {"echoes_sent", counters.echoes},
          {"alarms_raised", counters.alarms},
          {"host_verdicts", counters.verdicts},
          {"sockets_reset", checks.reset},
          {"sockets_challenged", checks.challenged},
          {"vm_checks", checks.steps},
          {"vm_censuses", checks.censuses},
          {"long_silences", counters.long_silences},
          {"longest_silence_ms", counters.longest_silence.count()}};
}

std::vector<std::string> CrashMonitor::other_hosts() const {
  const std::lock_guard lock(mutex_);
  std::vector<std::string> addresses;
  for (const auto& [endpoint, host] : node_.other_hosts()) addresses.push_back(endpoint.address.text());
  return addresses;
}

void CrashMonitor::run() {
  pthread_setname_np(pthread_self(), "nearwire-fleet");
  setpriority(PRIO_PROCESS, gettid(), kNiceness);
  while (!loop_.stopped()) {
    try {
      loop_.run();
    } catch (const std::exception& error) {
      log::error("crash_detection_error", {{"error", error.what()}});
    }
  }
}

// With the mutex held, after any change to the node. The datagrams leave before the caller has its answer,
// so that other hosts know of a VM even if this agent is killed before its files are written.
void CrashMonitor::commit() {
  const Node::Effects effects = node_.take_effects(steady_now());
  for (const Node::Datagram& datagram : effects.datagrams) transport_->send(datagram.to, datagram.bytes);
  for (const Endpoint& host : effects.echoes) transport_->echo(host, steady_now());
  sweeper_.suspect(strangers_.with_aliases(effects.changes.suspect));
  if (effects.suspect_all) sweeper_.suspect_all();
  if (effects.wants_census) sweeper_.take_census();
  std::vector<SocketQuery> of_dead;
  for (const SocketQuery& query : effects.queries) {
    if (query.state == SocketQuery::State::kAskedOfDead && has_resumed_) {
      if (const auto reply = sweeper_.was_of_dead_vm(query)) of_dead.push_back(*reply);
    }
    for (const auto& [name, vm] : vms_) {
      if (vm.is_addressed(query)) sweeper_.deliver(name, query);
    }
  }
  if (!of_dead.empty()) relay({}, std::move(of_dead));
  if (effects.overhear_until) overhearer_.listen_until(*effects.overhear_until, true);
  if (effects.overhear_strays_until) overhearer_.listen_until(*effects.overhear_strays_until, false);
  store_.save(effects.changes.records, node_.directory(), steady_now());
  for (const Endpoint& host : effects.fell_silent) log::warning("host_silent", {{"peer", host.text()}});
  for (const Endpoint& host : effects.returned) log::info("host_returned", {{"peer", host.text()}});
  if (effects.changes.twin) log::error("fleet_address_in_use", {{"listen", identity_.self.endpoint.text()}});
  if (effects.changes.hosted) asio::post(loop_, [this] { watch_anchors(); });
  std::erase_if(ended_, [this](const auto& end) {
    const WatchedVm& vm = vms_.at(end.first);
    if (!hosted(vm.resident).empty()) return false;
    asio::post(loop_, [this, end, admission = vm.admission] { gone_(end.first, admission, end.second); });
    return true;
  });
  if (const Time due = node_.next_tick(); std::exchange(next_tick_, due) != due)
    asio::dispatch(loop_, [this, due] { await_tick(due); });
}

void CrashMonitor::receive() {
  transport_->receive([this](std::string_view datagram, const Endpoint& source) {
    node_.receive(datagram, source, steady_now());
  });
}

void CrashMonitor::await_datagrams() {
  readable_.async_wait(asio::posix::stream_descriptor::wait_read, [this](std::error_code) {
    const std::lock_guard lock(mutex_);
    await_datagrams();
    receive();
    commit();
  });
}

// Another thread's request may be overtaken by this thread's own, so a later time yields to an earlier one.
void CrashMonitor::await_tick(Time due) {
  const std::chrono::steady_clock::time_point at(std::max(due, Time()));
  if (tick_awaited_ && tick_timer_.expiry() <= at) return;
  tick_awaited_ = true;
  tick_timer_.expires_at(at);
  tick_timer_.async_wait([this](std::error_code cancelled) {
    if (!cancelled) tick();
  });
}

void CrashMonitor::tick() {
  const std::lock_guard lock(mutex_);
  tick_awaited_ = false;
  const Time due = node_.next_tick();
  if (due > steady_now()) return await_tick(due);
  if (due > Time() && steady_now() - due >= kErrorDue) {
    for (auto& [name, vm] : vms_) vm.reconnected_by = steady_now() + kReconnecting;
  }
  if (transport_) {
    receive();
    transport_->receive_echoes(
        [this](const Endpoint& host, Time asked) { node_.echoed(host, asked, steady_now()); });
  }
  if (base::is_ready(own_addresses_)) node_.set_own_addresses(own_addresses_.get());
  give_up_unclaimed(steady_now());
  withdraw_doubts(steady_now());
  node_.tick(steady_now());
  await_tick(node_.next_tick());
  store_.save_suspects(node_.membership().suspects());
  for (auto& [name, vm] : vms_) vm.unplugged_ticks = std::max(vm.unplugged_ticks - 1, 0);
  save_unplugged();
  commit();
}

void CrashMonitor::note_unplugged(const std::string& name) {
  const std::lock_guard lock(mutex_);
  const auto found = vms_.find(name);
  if (found != vms_.end() && std::exchange(found->second.unplugged_ticks, kAskingThroughACut / kTick) == 0)
    save_unplugged();
}

void CrashMonitor::save_unplugged() {
  if (!has_resumed_) return;
  std::set<uint64_t> unplugged;
  for (const auto& [name, vm] : vms_) {
    // A check that is held up may be waiting for its look at the link.
    if (vm.unplugged_ticks > 0 || steady_now() < vm.reconnected_by || sweeper_.is_held_up(name))
      unplugged.insert(vm.resident.incarnation);
  }
  store_.save_unplugged(unplugged);
}

Ruling CrashMonitor::rule(const std::string& name, const AddressKey& peer, Time heard) {
  std::unique_lock lock(mutex_);
  const auto found = vms_.find(name);
  // CRIU would restore a reset as a clean end. The VM's connections are all checked when it arrives.
  if (found == vms_.end() || found->second.is_being_dumped || holds_checks_) return {};
  const WatchedVm& vm = found->second;
  if (identity_.alone) note_heard_alone(peer, heard);
  // Most of the connections in the host's own namespace have nothing to do with Nearwire.
  const bool is_covered = !vm.is_host && strangers_.covers(peer);
  const size_t followed = node_.followed();
  if (is_covered) node_.follow({kEveryTenant, peer.address}, steady_now(), vm.resident.incarnation, true);
  Ruling own = is_covered ? Ruling() : node_.consult(peer, heard, vm, steady_now());
  if (node_.followed() != followed) relay(name, {});  // so that its lookup leaves
  if (own.presumption == Presumption::kLost && own.rests_on_asking && steady_now() < vm.reconnected_by)
    own.presumption = Presumption::kInDoubt;
  if (!is_covered && (vm.is_host || !strangers_.may_have_succeeded(peer, steady_now()))) return own;
  const Ruling ruling = strangers_.rule(peer.address, vm, steady_now());
  lock.unlock();
  return choose_ruling(own, ruling, peer.address, identity_.self.endpoint.address, steady_now());
}

// On the probing thread, which has ended before anything that `commit` uses is gone.
void CrashMonitor::relay(const std::string& name, std::vector<SocketQuery> queries) {
  asio::post(loop_, [this, name, queries = std::move(queries)] {
    const std::lock_guard lock(mutex_);
    const auto found = vms_.find(name);
    const LocalVm* const vm = found == vms_.end() ? nullptr : &found->second;
    node_.relay(vm, strangers_.addressed(queries, vm != nullptr && vm->departed, steady_now()), steady_now());
    commit();
  });
}

void CrashMonitor::overheard(const std::string& name, const std::set<Address>& senders, Time time) {
  const std::lock_guard lock(mutex_);
  if (name.empty()) {
    node_.overheard(senders, time, steady_now());
  } else if (const auto found = vms_.find(name); found != vms_.end()) {
    node_.overheard_by(found->second, senders, time);
  }
}

}  // namespace nearwire::fleet
