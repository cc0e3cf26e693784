#include "agent/fleet/watch.hpp"

#include <fcntl.h>
#include <sodium.h>
#include <sys/resource.h>

#include <asio/post.hpp>
#include <mutex>
#include <thread>

#include "agent/fleet/anchors.hpp"
#include "agent/fleet/identity.hpp"
#include "agent/fleet/node.hpp"
#include "agent/fleet/store.hpp"
#include "agent/fleet/sweeper.hpp"
#include "agent/fleet/transport.hpp"
#include "base/error.hpp"
#include "base/log.hpp"

namespace nearwire::fleet {
namespace {

// The thread does little, and its deadlines must hold on a host whose VMs use every core.
constexpr int kNiceness = -20;
// A hypervisor's process at the source ends as the VM arrives elsewhere. News of the arrival comes within
// this.
constexpr Time kDepartureGrace = 500ms;
// How long a host answers for a VM that has left it, if no other announces the arrival.
constexpr Time kUnclaimed = 60s;
constexpr Time kLoneRest = 1min;

uint64_t random_number() {
  uint64_t number = 0;
  randombytes_buf(&number, sizeof number);
  return number;
}

uint64_t wall_microseconds() {
  return std::chrono::floor<std::chrono::microseconds>(std::chrono::system_clock::now().time_since_epoch())
      .count();
}

}  // namespace

// The caller's thread changes and stores the directory, under the mutex, so that what the agent has confirmed
// survives its death. Everything that can take long happens on the loop's thread.
class Watch::Worker {
 public:
  Worker(const Settings& settings, const std::filesystem::path& state_folder, Crashed crashed)
      : identity_(settings),
        crashed_(std::move(crashed)),
        node_(identity_.self, identity_.secret, identity_.seeds, random_number()),
        store_(state_folder, identity_.self.boot) {
    if (!identity_.alone) transport_.emplace(identity_.self.endpoint, identity_.secret);
    const Time now = steady_now();
    for (const Record& record : store_.load()) {
      if (!identity_.alone || record.host.boot == identity_.self.boot) node_.learn(record, now);
    }
    for (const Detector::Suspect& suspect : store_.load_suspects()) node_.detector().resume(suspect, now);
    for (const Record& record : node_.directory().hosted()) {
      if (has_ended(record.anchor)) bury(record.anchor);
    }
    commit();
    if (transport_) {
      readable_.assign(
          base::check(fcntl(transport_->descriptor(), F_DUPFD_CLOEXEC, 0), "cannot copy a descriptor"));
      await_datagrams();
    }
    asio::post(loop_, [this] { tick(); });
    thread_ = std::jthread([this] { run(); });
  }
  Worker(const Worker&) = delete;
  Worker& operator=(const Worker&) = delete;
  ~Worker() { loop_.stop(); }

  void add(const Vm& vm, bool restored) {
    auto territory = open_territory(vm.netns);
    const uint64_t tenant = hash_of(vm.tenant);
    Resident resident{{}, vm.incarnation, anchor_of(vm.pid)};
    for (const Address& address : vm.addresses) resident.keys.push_back({tenant, address});

    const std::lock_guard lock(mutex_);
    if (restored && node_.directory().is_dead(resident)) {
      asio::post(loop_, [this, vm] { crashed_(vm.name, vm.incarnation); });
      return;
    }
    if (const auto old = vms_.find(vm.name); old != vms_.end()) {
      Resident given_up = old->second.resident;
      std::erase_if(given_up.keys,
                    [&](const Key& key) { return std::ranges::count(resident.keys, key) != 0; });
      node_.directory().end(given_up, Fate::kRemoved, steady_now());
    }
    vms_[vm.name] = {resident, node_.welcome(resident, restored ? 0 : wall_microseconds(), steady_now())};
    commit();
    asio::post(loop_, [this, name = vm.name, tenant, territory = std::move(territory)]() mutable {
      sweeper_.add(name, tenant, std::move(territory));
      watch_anchors();
    });
  }

  void depart(const std::string& name) {
    const std::lock_guard lock(mutex_);
    const auto found = vms_.find(name);
    if (found == vms_.end()) return;
    found->second.departed = true;
    node_.directory().release(found->second.resident);
  }

  void remove(const std::string& name, bool crashed) {
    const std::lock_guard lock(mutex_);
    const auto removed = vms_.extract(name);
    if (!removed) return;
    const Local& vm = removed.mapped();
    if (vm.departed && !crashed && !identity_.alone) {
      after(kUnclaimed, [this, resident = vm.resident] { give_up(resident); });
    } else {
      const bool dead = crashed || (!vm.departed && has_ended(vm.resident.anchor));
      node_.directory().end(vm.resident, dead ? Fate::kDead : Fate::kRemoved, steady_now());
      commit();
    }
    asio::post(loop_, [this, name] {
      sweeper_.remove(name);
      watch_anchors();
    });
  }

  nlohmann::json status() {
    const std::lock_guard lock(mutex_);
    const Node::Counters& counters = node_.counters();
    return {{"known_hosts", node_.known_hosts() + 1},
            {"reachable_hosts", node_.reachable_hosts() + 1},
            {"mute_hosts", node_.mute_hosts()},
            {"addresses", node_.directory().size()},
            {"datagrams_received", counters.received},
            {"datagrams_sent", counters.sent},
            {"datagrams_rejected", counters.rejected},
            {"datagrams_repeated", counters.repeated},
            {"echoes_sent", counters.echoes},
            {"alarms_raised", counters.alarms},
            {"host_verdicts", counters.verdicts},
            {"sockets_reset", sweeper_.sockets_reset()},
            {"sockets_challenged", sweeper_.sockets_challenged()}};
  }

 private:
  struct Local {
    Resident resident;
    Time silence_from;  // see Node::welcome
    bool departed = false;
  };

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

  void after(Time delay, std::function<void()> action) {
    auto timer = std::make_shared<asio::steady_timer>(loop_, delay);
    timer->async_wait([timer, action = std::move(action)](std::error_code) { action(); });
  }

  // With the mutex held, after any change to the node.
  void commit() {
    Node::Effects effects = node_.take_effects(steady_now());
    if (!effects.changes.records.empty()) store_.save(effects.changes.records, node_.directory());
    asio::post(loop_, [this, effects = std::move(effects)] { perform(effects); });
  }

  void perform(const Node::Effects& effects) {
    for (const Node::Datagram& datagram : effects.datagrams) transport_->send(datagram.to, datagram.bytes);
    for (const Endpoint& host : effects.echoes) transport_->echo(host, steady_now());
    for (const Endpoint& host : effects.fell_silent) log::warning("host_silent", {{"peer", host.text()}});
    for (const Endpoint& host : effects.returned) log::info("host_returned", {{"peer", host.text()}});
    if (!effects.changes.suspect.empty()) sweeper_.suspect(effects.changes.suspect);
    if (effects.changes.twin)
      log::error("fleet_address_in_use", {{"listen", identity_.self.endpoint.text()}});
    if (effects.suspect_all) sweeper_.suspect_all();
    if (effects.changes.hosted) watch_anchors();
  }

  void receive() {
    transport_->receive(
        [this](std::string_view datagram, Time arrived) { node_.receive(datagram, arrived, steady_now()); });
  }

  void await_datagrams() {
    readable_.async_wait(asio::posix::stream_descriptor::wait_read, [this](std::error_code) {
      const std::lock_guard lock(mutex_);
      const bool was_alone = node_.known_hosts() == 0;
      receive();
      await_datagrams();
      if (was_alone && node_.known_hosts() != 0) {
        next_tick_ = steady_now();
        await_tick();
      }
      commit();
    });
  }

  void await_tick() {
    tick_timer_.expires_at(std::chrono::steady_clock::time_point(next_tick_));
    tick_timer_.async_wait([this](std::error_code cancelled) {
      if (!cancelled) tick();
    });
  }

  // A host that is alone only has old records to forget.
  void tick() {
    const std::lock_guard lock(mutex_);
    if (transport_) {
      receive();
      transport_->receive_echoes(
          [this](const Endpoint& host, Time asked) { node_.echoed(host, asked, steady_now()); });
    }
    const Time now = steady_now();
    const Time rest = node_.tick(now);
    // Lateness does not add up, but probes always get half a tick for their answers.
    next_tick_ =
        std::max(next_tick_ + (node_.known_hosts() == 0 ? kLoneRest : rest), now + Detector::kTick / 2);
    await_tick();
    store_.save_suspects(node_.detector().suspects());
    commit();
  }

  void watch_anchors() {
    std::set<Anchor> anchors;
    {
      const std::lock_guard lock(mutex_);
      for (const Record& record : node_.directory().hosted()) anchors.insert(record.anchor);
      for (const auto& [name, vm] : vms_) anchors.insert(vm.resident.anchor);
    }
    anchors_.watch(anchors);
  }

  void anchor_ended(const Anchor& anchor) {
    const std::lock_guard lock(mutex_);
    const bool resident = std::ranges::any_of(vms_, [&](const auto& entry) {
      return entry.second.resident.anchor == anchor && !entry.second.departed;
    });
    if (!resident) report_missing(anchor);
    after(resident ? 0ms : kDepartureGrace, [this, anchor] {
      const std::lock_guard later_lock(mutex_);
      bury(anchor);
      commit();
    });
  }

  std::vector<Record> records_of(const Anchor& anchor) {
    std::vector<Record> records = node_.directory().hosted();
    std::erase_if(records, [&](const Record& record) { return record.anchor != anchor; });
    return records;
  }

  void report_missing(const Anchor& anchor) {
    for (const Record& record : records_of(anchor)) {
      node_.report_missing(record, steady_now());
      commit();
      // Behind the datagrams.
      asio::post(loop_, [record] { log::info("vm_missing", {{"address", record.key.address.text()}}); });
    }
  }

  void bury(const Anchor& anchor) {
    for (const Record& record : records_of(anchor)) {
      log::warning("vm_process_ended", {{"address", record.key.address.text()}, {"pid", anchor.pid}});
      node_.directory().end({{record.key}, record.incarnation, anchor}, Fate::kDead, steady_now());
    }
    for (const auto& [name, vm] : vms_) {
      if (vm.resident.anchor != anchor) continue;
      node_.directory().release(vm.resident);
      asio::post(loop_,
                 [this, name = name, incarnation = vm.resident.incarnation] { crashed_(name, incarnation); });
    }
  }

  void give_up(const Resident& resident) {
    const std::lock_guard lock(mutex_);
    const bool back = std::ranges::any_of(
        vms_, [&](const auto& entry) { return entry.second.resident.keys == resident.keys; });
    if (back) return;
    node_.directory().end(resident, Fate::kRemoved, steady_now());
    commit();
  }

  Ruling rule(const std::string& name, const Key& peer) {
    const std::lock_guard lock(mutex_);
    const auto found = vms_.find(name);
    if (found == vms_.end()) return {};
    const Local& vm = found->second;
    const bool elsewhere = vm.departed && node_.lost_sight_of(vm.resident);
    return node_.ruling(peer, steady_now(), elsewhere ? Time::max() : vm.silence_from);
  }

  const Identity identity_;
  const Crashed crashed_;
  std::optional<Transport> transport_;

  std::mutex mutex_;  // over the next three
  Node node_;
  Store store_;
  std::map<std::string, Local> vms_;

  asio::io_context loop_;
  Time next_tick_ = steady_now();
  asio::steady_timer tick_timer_{loop_};
  asio::posix::stream_descriptor readable_{loop_};
  Anchors anchors_{loop_, [this](const Anchor& anchor) { anchor_ended(anchor); }};
  Sweeper sweeper_{loop_, [this](const std::string& vm, const Key& peer) { return rule(vm, peer); }};
  std::jthread thread_;
};

Watch::Watch(const Settings& settings, const std::filesystem::path& state_folder, Crashed crashed)
    : worker_(std::make_unique<Worker>(settings, state_folder, std::move(crashed))) {}

Watch::~Watch() = default;

void Watch::add(const Vm& vm) {
  worker_->add(vm, false);
}

void Watch::restore(const Vm& vm) {
  worker_->add(vm, true);
}

void Watch::depart(const std::string& name) {
  worker_->depart(name);
}

void Watch::remove(const std::string& name, bool crashed) {
  worker_->remove(name, crashed);
}

nlohmann::json Watch::status() const {
  return worker_->status();
}

}  // namespace nearwire::fleet
