#include "agent/fleet/monitor.hpp"

#include <fcntl.h>
#include <sodium.h>
#include <sys/resource.h>

#include <asio/dispatch.hpp>
#include <asio/post.hpp>
#include <asio/steady_timer.hpp>
#include <mutex>
#include <thread>

#include "agent/fleet/anchors.hpp"
#include "agent/fleet/identity.hpp"
#include "agent/fleet/node.hpp"
#include "agent/fleet/overhearer.hpp"
#include "agent/fleet/remains.hpp"
#include "agent/fleet/store.hpp"
#include "agent/fleet/strangers.hpp"
#include "agent/fleet/sweeper.hpp"
#include "agent/fleet/transport.hpp"
#include "base/error.hpp"
#include "base/log.hpp"
#include "sockets/namespaces.hpp"

namespace nearwire::fleet {
namespace {

// The thread does little, and its deadlines must hold on a host whose VMs use every core.
constexpr int kNiceness = -20;
// How long a host answers for a VM that has left it, if no other announces the arrival.
constexpr Time kUnclaimed = 60s;
constexpr Time kLongestFlush = 200ms;
constexpr Time kLongestSilencing = 1500ms;  // the supervisor gives a silent worker 2.2 s
// Of VMs and addresses. Past it, listing all of each VM's sockets costs less than naming the addresses.
constexpr size_t kMostSuspectedPairs = 50000;

uint64_t random_number() {
  uint64_t number = 0;
  randombytes_buf(&number, sizeof number);
  return number;
}

std::vector<AddressKey> keys_of(const MonitoredVm& vm) {
  std::vector<AddressKey> keys;
  keys.reserve(vm.addresses.size());
  for (const Address& address : vm.addresses) keys.push_back({hash_of(vm.tenant), address});
  return keys;
}

// Stale files name the process that a VM had before it migrated away and back, whose end was no crash.
Anchor present_anchor(const AddressRecord& record, const CrashMonitor::Registered& registered) {
  if (record.fate != VmFate::kRunning || registered.count(record.incarnation) != 1) return record.anchor;
  const pid_t pid = registered.find(record.incarnation)->second;
  if (pid == 0 || pid == record.anchor.pid || !has_ended(record.anchor)) return record.anchor;
  const Anchor present = anchor_of(pid);
  return has_ended(present) ? record.anchor : present;
}

struct WatchedVm : LocalVm {
  uint64_t admission;
  Time seen_alive;  // before this worker began to watch its process
  bool is_host;
};

}  // namespace

// Whoever holds the mutex works on the node and then commits: the agent's main loop, the probing thread, the
// overhearing thread, or a VM's sweeping thread. Nothing that is done under it can block.
class CrashMonitor::Workings {
 public:
  Workings(const FleetSettings& settings, const std::filesystem::path& state_folder, int memfd,
           const Registered& registered, Gone gone)
      : identity_(settings),
        gone_(std::move(gone)),
        node_(identity_.self, identity_.secret, identity_.seeds, random_number(), identity_.patience),
        strangers_(node_, identity_.self, hash_of(settings.own_tenant), identity_.patience),
        store_(state_folder, identity_.self.boot, memfd) {
    if (!identity_.alone) transport_.emplace(identity_.self.endpoint, identity_.secret);
    const Store::Contents stored = store_.load();
    const Time now = steady_now();
    for (AddressRecord record : stored.records) {
      // A host that was alone had no address. Passed on, that would be a host that nobody can reach.
      if (record.host == HostBoot{Endpoint(), identity_.self.boot}) record.host = identity_.self;
      if (record.host.boot == identity_.self.boot) record.anchor = present_anchor(record, registered);
      if (!identity_.alone || record.host.boot == identity_.self.boot) node_.learn(record, now);
    }
    for (const AddressRecord& record : stored.departures) node_.resume_departure(record);
    for (const Detector::Suspect& suspect : stored.suspects) node_.detector().resume(suspect, now);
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
    thread_ = std::jthread([this] { run(); });
  }
  Workings(const Workings&) = delete;
  Workings& operator=(const Workings&) = delete;
  ~Workings() { loop_.stop(); }

  void add(const MonitoredVm& vm, Arrival arrival, bool departed) {
    const uint64_t tenant = hash_of(vm.tenant);
    Resident resident{keys_of(vm), vm.incarnation, anchor_of(vm.pid)};
    for (const Address& address : sockets::link_local_addresses(vm.netns)) {
      if (std::ranges::count(vm.addresses, address) == 0) resident.keys.push_back({tenant, address});
    }

    const bool is_host =
        std::filesystem::equivalent(fmt::format("/proc/self/fd/{}", vm.netns), "/proc/thread-self/ns/net");

    const std::lock_guard lock(mutex_);
    if (arrival == Arrival::kRestored && node_.directory().is_dead(resident)) {
      const bool unseen = !departed && found_ended_.contains(vm.pid);
      if (unseen) silence_unwatched(vm, inherited_watch_);
      asio::post(loop_, [this, vm, unseen] { gone_(vm.name, vm.admission, unseen); });
      return;
    }
    // Another VM may have taken an address over since this one departed.
    std::erase_if(resident.keys, [&](const AddressKey& key) {
      const AddressRecord* known = node_.directory().find(key);
      return departed && known != nullptr && known->incarnation != vm.incarnation;
    });
    sweeper_.add(vm.name, tenant, vm.netns, resident.keys);
    overhearer_.add(vm.name, vm.netns);
    if (const auto old = vms_.find(vm.name); old != vms_.end()) {
      Resident given_up = old->second.resident;
      std::erase_if(given_up.keys,
                    [&](const AddressKey& key) { return std::ranges::count(resident.keys, key) != 0; });
      node_.directory().end(given_up, VmFate::kRemoved, steady_now());
    }
    const Time seen_alive = arrival == Arrival::kRestored  ? inherited_watch_
                            : resident.anchor.started != 0 ? steady_now()
                                                           : kNever;
    vms_[vm.name] = {{resident, node_.welcome(resident, arrival, steady_now()), departed},
                     vm.admission,
                     seen_alive,
                     is_host};
    if (departed) node_.depart(resident, steady_now());
    ended_.erase(vm.name);
    left_.erase(vm.name);
    if (arrival == Arrival::kRestored) return;
    sweeper_.note_arrival(vm.name);  // it may have missed rulings on its way here
    commit();
    asio::post(loop_, [this, anchor = resident.anchor] {
      watch_anchors();
      // Its end may have been reported already, for an earlier registration.
      if (has_ended(anchor)) anchor_ended(anchor, kNever);
    });
  }

  void resume() {
    const std::lock_guard lock(mutex_);
    has_resumed_ = true;
    const std::set<AddressKey> young = node_.young_addresses(steady_now());
    const std::set<AddressKey> unsettled = strangers_.with_aliases(node_.unsettled_addresses());
    if ((young.size() + unsettled.size()) * vms_.size() > kMostSuspectedPairs) {
      sweeper_.suspect_all();
    } else {
      Time stagger{};
      for (const auto& [name, vm] : vms_) {
        stagger = (stagger + kStaggerStep) % kLongestStagger;
        sweeper_.suspect(young, Sweeper::Translations::kAsRead, name, stagger);
      }
      sweeper_.suspect(unsettled, Sweeper::Translations::kAsRead);
    }
    commit();
    asio::post(loop_, [this] { watch_anchors(); });
  }

  void depart(const std::string& name) {
    const std::lock_guard lock(mutex_);
    const auto found = vms_.find(name);
    if (found == vms_.end()) return;
    found->second.departed = true;
    node_.depart(found->second.resident, steady_now());
    commit();
  }

  bool remove(const std::string& name, Exit exit) {
    const std::lock_guard lock(mutex_);
    const auto removed = vms_.extract(name);
    if (!removed && exit == Exit::kCrashed && left_.contains(name)) {
      for (const AddressKey& key : let_go(left_.at(name)))
        node_.directory().revise(key, VmFate::kDead, steady_now());
      for (const AddressRecord& record : hosted(left_.at(name))) node_.process_ended(record, steady_now());
      commit();
    }
    if (!removed) return false;
    LocalVm& vm = removed.mapped();
    ended_.erase(name);
    // Its sockets are only noted, since they may be delivering or have other holders.
    if (exit == Exit::kEnded && !vm.departed) sweeper_.note_crash(name, spare_other_addresses({}));
    if (exit == Exit::kDisconnected) {
      if (!vm.departed) sweeper_.note_crash(name, spare_other_addresses(vm.resident.keys));
      exit = Exit::kEnded;
    }
    // Once another host has announced a departed VM, its namespace may be running there.
    if (exit == Exit::kCrashed && vm.departed && transport_) receive();
    if (exit == Exit::kCrashed && (!vm.departed || !hosted(vm.resident).empty())) sweeper_.note_crash(name);
    if (exit == Exit::kEnded && vm.resident.anchor.pid == 0) vm.resident.anchor = kExited;
    sweeper_.remove(name);
    overhearer_.remove(name);
    if (exit == Exit::kCrashed || (!vm.departed && (exit == Exit::kEnded || has_ended(vm.resident.anchor)))) {
      node_.directory().end(vm.resident, VmFate::kDead, steady_now());
    } else if (exit == Exit::kEnded) {
      for (const AddressRecord& record : hosted(vm.resident)) node_.process_ended(record, steady_now());
      if (identity_.alone) left_[name] = vm.resident;
    } else if (!vm.departed || identity_.alone) {
      node_.directory().end(vm.resident, VmFate::kRemoved, steady_now());
    } else {
      left_[name] = vm.resident;
    }
    commit();
    asio::post(loop_, [this] { watch_anchors(); });
    return true;
  }

  void silence(const MonitoredVm& vm, Time dead_by) {
    const std::lock_guard lock(mutex_);
    const bool has_next_run = std::ranges::any_of(keys_of(vm), [&](const AddressKey& key) {
      const AddressRecord* known = node_.directory().find(key);
      return known != nullptr && known->fate != VmFate::kDead;
    });
    if (!has_next_run) silence_unwatched(vm, dead_by);
  }

  void lose(const MonitoredVm& vm, Exit exit) {
    const std::lock_guard lock(mutex_);
    sweeper_.note_loss();
    const std::vector<AddressKey> keys = keys_of(vm);
    for (AddressRecord record : node_.directory().hosted()) {
      const bool is_link_local =
          record.key.tenant == hash_of(vm.tenant) && record.key.address.is_link_local();
      if (record.incarnation != vm.incarnation ||
          (!is_link_local && std::ranges::count(keys, record.key) == 0))
        continue;
      if (exit == Exit::kStopped) {
        node_.directory().end({{record.key}, record.incarnation, {}}, VmFate::kRemoved, steady_now());
      } else if (record.anchor.pid == 0) {
        record.anchor = kExited;
        node_.process_ended(record, steady_now());
      }
    }
    commit();
  }

  bool is_on_record(const MonitoredVm& vm) {
    const std::lock_guard lock(mutex_);
    return std::ranges::all_of(keys_of(vm), [&](const AddressKey& key) {
      const AddressRecord* known = node_.directory().find(key);
      return known != nullptr && known->incarnation == vm.incarnation &&
             (known->fate == VmFate::kRunning || known->anchor == kVanished);
    });
  }

  bool has_owner(const MonitoredVm& vm) {
    const std::lock_guard lock(mutex_);
    return std::ranges::any_of(keys_of(vm), [&](const AddressKey& key) {
      const AddressRecord* known = node_.directory().find(key);
      return known != nullptr && known->fate == VmFate::kRunning;
    });
  }

  void introduce(const std::vector<Endpoint>& hosts) {
    if (identity_.alone) return;
    std::vector<Endpoint> seeds = identity_.seeds;
    std::ranges::copy_if(hosts, std::back_inserter(seeds), [&](const Endpoint& host) {
      return host.address.family() == identity_.self.endpoint.address.family();
    });
    const std::lock_guard lock(mutex_);
    node_.set_seeds(seeds);
    commit();
  }

  void flush() {
    sweeper_.await_crashes(kLongestSilencing);  // the next worker will not know of those VMs
    store_.flush(kLongestFlush);
  }

  nlohmann::json status() {
    const std::lock_guard lock(mutex_);
    const Node::Counters& counters = node_.counters();
    return {
        {"known_hosts", node_.known_hosts() + 1},    {"reachable_hosts", node_.reachable_hosts() + 1},
        {"mute_hosts", node_.mute_hosts()},          {"addresses", node_.directory().size()},
        {"datagrams_received", counters.received},   {"datagrams_sent", counters.sent},
        {"datagrams_rejected", counters.rejected},   {"datagrams_repeated", counters.repeated},
        {"datagrams_forwarded", counters.forwarded}, {"echoes_sent", counters.echoes},
        {"alarms_raised", counters.alarms},          {"host_verdicts", counters.verdicts},
        {"sockets_reset", sweeper_.sockets_reset()}, {"sockets_challenged", sweeper_.sockets_challenged()}};
  }

 private:
  void run() {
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

  // Those of its records that still have it running here.
  std::vector<AddressRecord> hosted(const Resident& vm) {
    std::vector<AddressRecord> records;
    for (const AddressKey& key : vm.keys) {
      const AddressRecord* known = node_.directory().find(key);
      if (known != nullptr && known->incarnation == vm.incarnation && known->fate == VmFate::kRunning &&
          known->host.boot == identity_.self.boot) {
        records.push_back(*known);
      }
    }
    return records;
  }

  // With no fleet, its addresses that have left this host and are not known to be dead.
  std::vector<AddressKey> let_go(const Resident& vm) {
    std::vector<AddressKey> keys;
    std::ranges::copy_if(vm.keys, std::back_inserter(keys), [&](const AddressKey& key) {
      const AddressRecord* known = node_.directory().find(key);
      return identity_.alone && known != nullptr && known->incarnation == vm.incarnation &&
             (known->fate == VmFate::kRemoved || known->anchor == kVanished);
    });
    return keys;
  }

  // With no fleet nobody can announce a migrated VM, so one that goes on answering has arrived.
  void note_heard_alone(const AddressKey& peer, Time heard) {
    const AddressRecord* known = node_.directory().find(peer);
    if (known == nullptr || known->anchor != kVanished || heard < known->since + Detector::kPatience) return;
    node_.directory().revise(peer, VmFate::kRemoved, steady_now());
    asio::post(loop_, [this] {
      const std::lock_guard lock(mutex_);
      commit();
    });
  }

  // With the mutex held, after any change to the node. The datagrams leave before the caller has its answer,
  // so that other hosts know of a VM even if this agent is killed before its files are written.
  void commit() {
    const Node::Effects effects = node_.take_effects(steady_now());
    for (const Node::Datagram& datagram : effects.datagrams) transport_->send(datagram.to, datagram.bytes);
    for (const Endpoint& host : effects.echoes) transport_->echo(host, steady_now());
    if (!effects.changes.records.empty()) strangers_.note_change();
    sweeper_.suspect(strangers_.with_aliases(effects.changes.suspect), Sweeper::Translations::kReadAnew);
    sweeper_.suspect(strangers_.with_aliases(effects.overdue), Sweeper::Translations::kAsRead);
    if (effects.suspect_all) sweeper_.suspect_all();
    std::vector<SocketQuery> of_dead;
    for (const SocketQuery& query : effects.queries) {
      if (query.state == SocketQuery::State::kAskedOfDead && has_resumed_) {
        if (const auto was = sweeper_.was_of_dead_vm(query)) of_dead.emplace_back(query).state = *was;
      }
      for (const auto& [name, vm] : vms_) {
        if (vm.is_addressed(query)) sweeper_.deliver(name, query);
      }
    }
    if (!of_dead.empty()) relay({}, std::move(of_dead));
    if (effects.overhear_until) overhearer_.listen_until(*effects.overhear_until);
    store_.save(effects.changes.records, node_.directory());
    store_.save_departures(node_.departures());
    for (const Endpoint& host : effects.fell_silent) log::warning("host_silent", {{"peer", host.text()}});
    for (const Endpoint& host : effects.returned) log::info("host_returned", {{"peer", host.text()}});
    if (effects.changes.twin)
      log::error("fleet_address_in_use", {{"listen", identity_.self.endpoint.text()}});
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

  void receive() {
    transport_->receive([this](std::string_view datagram, const Endpoint& source) {
      node_.receive(datagram, source, steady_now());
    });
  }

  void await_datagrams() {
    readable_.async_wait(asio::posix::stream_descriptor::wait_read, [this](std::error_code) {
      const std::lock_guard lock(mutex_);
      await_datagrams();
      receive();
      commit();
    });
  }

  // Another thread's request may be overtaken by this thread's own, so a later time yields to an earlier one.
  void await_tick(Time due) {
    const std::chrono::steady_clock::time_point at(std::max(due, Time()));
    if (tick_awaited_ && tick_timer_.expiry() <= at) return;
    tick_awaited_ = true;
    tick_timer_.expires_at(at);
    tick_timer_.async_wait([this](std::error_code cancelled) {
      if (!cancelled) tick();
    });
  }

  void tick() {
    const std::lock_guard lock(mutex_);
    tick_awaited_ = false;
    if (const Time due = node_.next_tick(); due > steady_now()) return await_tick(due);
    if (transport_) {
      receive();
      transport_->receive_echoes(
          [this](const Endpoint& host, Time asked) { node_.echoed(host, asked, steady_now()); });
    }
    give_up_unclaimed(steady_now());
    node_.tick(steady_now());
    await_tick(node_.next_tick());
    store_.save_suspects(node_.detector().suspects());
    commit();
  }

  void watch_anchors() {
    std::set<Anchor> anchors;
    {
      const std::lock_guard lock(mutex_);
      for (const AddressRecord& record : node_.directory().hosted()) anchors.insert(record.anchor);
      for (const auto& [name, vm] : vms_) anchors.insert(vm.resident.anchor);
    }
    anchors_.watch(anchors);
  }

  // `seen_alive` is as in Anchors::Ended.
  void note_crash(const std::string& name, Time seen_alive) {
    if (seen_alive != kNever)
      sweeper_.note_crash(name, seen_alive == kForever ? Sparing() : spare_next_run(seen_alive));
  }

  void silence_unwatched(const MonitoredVm& vm, Time seen_alive) {
    sweeper_.add(vm.name, 0, vm.netns, keys_of(vm));
    note_crash(vm.name, seen_alive);
    sweeper_.remove(vm.name);
  }

  void anchor_ended(const Anchor& anchor, Time seen_alive) {
    const std::lock_guard lock(mutex_);
    note_end(anchor);
    for (const auto& [name, vm] : vms_) {
      if (vm.resident.anchor != anchor) continue;
      if (!vm.departed) node_.directory().end(vm.resident, VmFate::kDead, steady_now());
      if (!vm.departed) note_crash(name, std::max(seen_alive, vm.seen_alive));
      ended_.emplace(name, !vm.departed && seen_alive != kForever);
    }
    commit();
  }

  void note_end(const Anchor& anchor) {
    for (const AddressRecord& record : node_.directory().hosted()) {
      if (record.anchor != anchor) continue;
      log::info(node_.directory().dossier(record.key)->departed ? "vm_missing" : "vm_process_ended",
                {{"address", record.key.address.text()}, {"pid", anchor.pid}});
      node_.process_ended(record, steady_now());
    }
  }

  void give_up_unclaimed(Time now) {
    std::erase_if(left_, [this](const auto& entry) {
      return hosted(entry.second).empty() && let_go(entry.second).empty();
    });
    const auto earlier = std::exchange(unclaimed_, {});
    for (const AddressRecord& record : node_.departures()) {
      const bool is_registered = std::ranges::any_of(vms_, [&](const auto& entry) {
        return entry.second.resident.incarnation == record.incarnation &&
               std::ranges::count(entry.second.resident.keys, record.key) > 0;
      });
      if (is_registered) continue;
      const std::pair which(record.key, record.version);
      const Time since = unclaimed_[which] = earlier.contains(which) ? earlier.at(which) : now;
      if (now - since >= kUnclaimed)
        node_.directory().end({{record.key}, record.incarnation, {}}, VmFate::kRemoved, now);
    }
  }

  Ruling rule(const std::string& name, const AddressKey& peer, Time heard) {
    std::unique_lock lock(mutex_);
    const auto found = vms_.find(name);
    if (found == vms_.end()) return {};
    const WatchedVm& vm = found->second;
    if (identity_.alone) note_heard_alone(peer, heard);
    // Most of the connections in the host's own namespace have nothing to do with Nearwire.
    if (vm.is_host || !strangers_.covers(peer)) return node_.consult(peer, heard, vm, steady_now());
    const Ruling ruling = strangers_.rule(peer.address, vm, steady_now());
    lock.unlock();
    const bool is_at_stake = ruling.reset_before != kNever || ruling.presumption != Presumption::kNone;
    return is_at_stake && !is_in_private_subnet(peer.address, identity_.self.endpoint.address) ? ruling
                                                                                               : Ruling();
  }

  // On the probing thread, which has ended before anything that `commit` uses is gone.
  void relay(const std::string& name, std::vector<SocketQuery> queries) {
    asio::post(loop_, [this, name, queries = std::move(queries)] {
      const std::lock_guard lock(mutex_);
      const auto found = vms_.find(name);
      node_.relay(found == vms_.end() ? nullptr : &found->second, strangers_.addressed(queries),
                  steady_now());
      commit();
    });
  }

  void overheard(const std::string& name, const std::set<Address>& senders, Time time) {
    const std::lock_guard lock(mutex_);
    if (name.empty()) {
      node_.overheard(senders, time, steady_now());
    } else if (const auto found = vms_.find(name); found != vms_.end()) {
      node_.overheard_by(found->second, senders, time);
    }
  }

  const FleetIdentity identity_;
  const Gone gone_;
  std::optional<FleetSockets> transport_;

  std::mutex mutex_;  // over the next nine, and the calls that change the sweeper
  Node node_;
  Strangers strangers_;
  Store store_;
  std::map<std::string, WatchedVm> vms_;
  std::map<std::string, bool> ended_;     // those whose processes have, and whether unseen, until reported
  std::map<std::string, Resident> left_;  // departed and removed, until another host announces them
  // Since when each record has been of a departed VM that is not registered, by its key and version.
  std::map<std::pair<AddressKey, uint64_t>, Time> unclaimed_;
  Time next_tick_ = kForever;  // as last given to the timer
  bool has_resumed_ = false;   // until then, VMs that died unseen have yet to be restored
  const Time inherited_watch_ = store_.last_pulse();
  std::set<pid_t> found_ended_;  // at this worker's start

  asio::io_context loop_;
  asio::steady_timer tick_timer_{loop_};
  bool tick_awaited_ = false;
  asio::posix::stream_descriptor readable_{loop_};
  Anchors anchors_{loop_, std::bind_front(&Workings::anchor_ended, this),
                   std::bind_front(&Store::save_pulse, &store_)};
  Sweeper sweeper_{std::bind_front(&Workings::rule, this), std::bind_front(&Workings::relay, this)};
  Overhearer overhearer_{identity_.self.endpoint.address, std::bind_front(&Workings::overheard, this)};
  std::jthread thread_;
};

CrashMonitor::CrashMonitor(const FleetSettings& settings, const std::filesystem::path& state_folder,
                           int memfd, const Registered& registered, Gone gone)
    : workings_(std::make_unique<Workings>(settings, state_folder, memfd, registered, std::move(gone))) {}

CrashMonitor::~CrashMonitor() = default;

void CrashMonitor::add(const MonitoredVm& vm) {
  workings_->add(vm, Arrival::kNew, false);
}

void CrashMonitor::restore(const MonitoredVm& vm, bool departed) {
  workings_->add(vm, Arrival::kRestored, departed);
}

void CrashMonitor::resume() {
  workings_->resume();
}

void CrashMonitor::depart(const std::string& name) {
  workings_->depart(name);
}

bool CrashMonitor::remove(const std::string& name, Exit exit) {
  return workings_->remove(name, exit);
}

void CrashMonitor::silence(const MonitoredVm& vm, Time dead_by) {
  workings_->silence(vm, dead_by);
}

void CrashMonitor::lose(const MonitoredVm& vm, Exit exit) {
  workings_->lose(vm, exit);
}

bool CrashMonitor::is_on_record(const MonitoredVm& vm) const {
  return workings_->is_on_record(vm);
}

bool CrashMonitor::has_owner(const MonitoredVm& vm) const {
  return workings_->has_owner(vm);
}

void CrashMonitor::introduce(const std::vector<Endpoint>& hosts) {
  workings_->introduce(hosts);
}

void CrashMonitor::flush() {
  workings_->flush();
}

nlohmann::json CrashMonitor::status() const {
  return workings_->status();
}

}  // namespace nearwire::fleet
