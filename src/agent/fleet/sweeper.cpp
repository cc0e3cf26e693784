#include "agent/fleet/sweeper.hpp"

#include <fcntl.h>
#include <sys/resource.h>
#include <sys/stat.h>

#include <atomic>
#include <condition_variable>
#include <mutex>
#include <shared_mutex>
#include <thread>

#include "agent/fleet/message.hpp"
#include "agent/fleet/territory.hpp"
#include "agent/fleet/transport.hpp"
#include "base/error.hpp"
#include "base/files.hpp"
#include "base/log.hpp"

namespace nearwire::fleet {
namespace {

constexpr int kNiceness = -10;       // ahead of the VMs, and well behind the thread that probes
constexpr Time kRetryDelay = 200ms;  // after a sweep that failed, or took the detour
constexpr Time kLongestRetryDelay = 10s;
// Questions that took this long to send are given as long for their answers.
constexpr Time kSlowSending = 50ms;
constexpr size_t kMostWaitingQueries = 1 << 16;

bool is_same_file(int one, int other) {
  std::array<struct stat, 2> files{};
  base::check(fstat(one, &files.at(0)) | fstat(other, &files.at(1)), "cannot compare two namespaces");
  return files[0].st_ino == files[1].st_ino;
}

}  // namespace

// What the threads share. They may outlive the Sweeper, since a VM can keep its thread from ending.
struct Sweeper::CommonGround {
  // One reading of the host's table serves all the VMs that an event concerns.
  std::shared_ptr<const sockets::Redirections> host_redirections() {
    const std::lock_guard lock(reading);
    if (const uint64_t wanted = redirections_wanted; wanted != redirections_read) {
      redirections = std::make_shared<sockets::Redirections>(host_services.redirections());
      redirections_read = wanted;
    }
    return redirections;
  }

  Ruling rule(const std::string& vm, const AddressKey& peer, Time heard) {
    const std::shared_lock lock(consulting);
    return consult ? consult(vm, peer, heard) : Ruling();
  }

  void pass_on(const std::string& vm, uint64_t tenant, std::vector<SocketQuery> queries) {
    if (queries.empty()) return;
    for (SocketQuery& query : queries) query.tenant = tenant;
    const std::shared_lock lock(consulting);
    if (relay) relay(vm, std::move(queries));
  }

  std::shared_mutex consulting;  // over the next two
  Consult consult;
  Relay relay;

  base::Descriptor host_netns = base::open_file("/proc/thread-self/ns/net", O_RDONLY);
  std::atomic<uint64_t> redirections_wanted = 1;
  std::mutex reading;  // over the next three
  sockets::Services host_services{host_netns.get()};
  std::shared_ptr<const sockets::Redirections> redirections;
  uint64_t redirections_read = 0;

  DeadConnections dead;
  std::atomic<uint64_t> reset = 0;
  std::atomic<uint64_t> challenged = 0;
};

class Sweeper::SweepingThread {
 public:
  // What the thread has yet to take in. Its size is bounded by the number of addresses in the fleet.
  struct Inbox {
    std::map<Address, Time> peers;     // each with the time that its sweep may wait
    std::vector<SocketQuery> queries;  // and replies, up to kMostWaitingQueries
    bool everything = false;
    bool arrived = false;
    std::vector<Sparing> crashes;
    bool removed = false;
  };

  SweepingThread(std::shared_ptr<CommonGround> common, std::string name, uint64_t tenant, int netns,
                 std::vector<AddressKey> keys)
      : common_(std::move(common)),
        name_(std::move(name)),
        tenant_(tenant),
        keys_(std::move(keys)),
        is_hosts_(is_same_file(netns, common_->host_netns.get())),
        territory_(netns) {}

  [[nodiscard]] uint64_t tenant() const { return tenant_; }

  void post(const std::function<void(Inbox&)>& fill) {
    const std::lock_guard lock(mutex_);
    if (!inbox_) inbox_ = Inbox();
    fill(*inbox_);
    posted_.notify_one();
  }

  // With `consulting`, or in a call of the Sweeper's, which cannot meet its destructor.
  void relay_remains(SocketQuery::State remains) const {
    if (!common_->relay) return;
    for (const AddressKey& key : keys_) {
      SocketQuery word{.state = remains, .flow = {{}, {key.address, 0}}};
      word.tenant = key.tenant;
      common_->relay(name_, {word});
    }
  }

  void tell_of_remains(SocketQuery::State remains) const {
    const std::shared_lock lock(common_->consulting);
    relay_remains(remains);
  }

  void run() {
    pthread_setname_np(pthread_self(), "nearwire-sweep");
    setpriority(PRIO_PROCESS, gettid(), kNiceness);
    Time retry_delay = kRetryDelay;
    planner_.query_all(steady_now() + kQueryAfterArrival + Time(hash_of(name_) % kQuerySpread.count()));
    for (Time wake = steady_now(); take_inbox(wake);) {
      try {
        // What the detour could not see or reset is made up for as soon as sock_diag works again.
        const SocketTable& table = territory_.table();
        if (table.took_detour() && !table.is_jammed()) planner_.suspect_all(steady_now());
        if (planner_.next_sweep() <= steady_now()) sweep();
        common_->pass_on(name_, tenant_, territory_.replies_to(std::exchange(asked_, {})));
        if (planner_.next_sweep() == kForever) territory_.rest();
        wake = planner_.next_sweep();
        if (table.took_detour()) wake = std::min(wake, steady_now() + kRetryDelay);
        retry_delay = kRetryDelay;
      } catch (const std::exception& error) {
        log::warning("connections_not_checked", {{"vm", name_}, {"error", error.what()}});
        planner_.suspect_all(steady_now());
        wake = steady_now() + retry_delay;
        retry_delay = std::min(2 * retry_delay, kLongestRetryDelay);
      }
    }
  }

 private:
  // Waits for news, or until `wake`. False once the VM has been removed.
  bool take_inbox(Time wake) {
    std::unique_lock lock(mutex_);
    const Time limit = std::min<Time>(wake, steady_now() + 24h);
    posted_.wait_until(lock, std::chrono::steady_clock::time_point(limit),
                       [this] { return inbox_.has_value(); });
    const Inbox news = std::exchange(inbox_, std::nullopt).value_or(Inbox());
    lock.unlock();
    const Time now = steady_now();
    for (const auto& [peer, delay] : news.peers) planner_.suspect(peer, now + delay);
    if (news.everything) planner_.suspect_all(now);
    if (news.arrived) planner_.query_all(now + kQueryAfterArrival);
    for (const SocketQuery& query : news.queries) {
      if (query.state == SocketQuery::State::kAsked) {
        asked_.push_back(query);
      } else {
        planner_.note_reply(query, now);
      }
    }
    for (const Sparing& spare : news.crashes) silence(spare);
    return !news.removed;
  }

  // The host's own namespace outlives any process.
  void silence(const Sparing& spare) {
    std::vector<DeadConnections::Beginnings> had;
    bool are_all = false;
    try {
      if (!is_hosts_) common_->pass_on(name_, tenant_, territory_.silence(spare, &had));
      if (!territory_.has_bytes_left()) tell_of_remains(SocketQuery::State::kLinkRemains);
      are_all = !is_hosts_ && territory_.shows_every_connection();
    } catch (const std::exception& error) {
      log::warning("connections_not_reset", {{"vm", name_}, {"error", error.what()}});
    }
    common_->dead.add(had, are_all, steady_now());
    try {
      if (!territory_.has_carrier()) tell_of_remains(SocketQuery::State::kNothingRemains);
    } catch (const std::exception& error) {
      log::warning("connections_not_checked", {{"vm", name_}, {"error", error.what()}});
    }
  }

  void sweep() {
    const SweepPlanner::SweepScope scope = planner_.due(steady_now());
    const SocketListing listing = territory_.list(scope, *common_->host_redirections());
    const auto consult = [this](const Address& peer, Time heard) {
      return common_->rule(name_, {tenant_, peer}, heard);
    };
    const Time now = steady_now();
    const SweepOrders orders = planner_.sweep(scope, listing, consult, now);
    const size_t reset = territory_.carry_out(orders);
    const bool was_slow = steady_now() - now >= kSlowSending;
    common_->pass_on(name_, tenant_, territory_.queries_about(orders, now));
    common_->pass_on(name_, tenant_, orders.for_node);
    common_->reset += reset;
    common_->challenged += orders.challenges.size();
    if (reset != 0) log::info("connections_reset", {{"vm", name_}, {"count", reset}});
    if (was_slow && !orders.questions.empty()) std::this_thread::sleep_for(kSlowSending);
  }

  const std::shared_ptr<CommonGround> common_;
  const std::string name_;
  const uint64_t tenant_;
  const std::vector<AddressKey> keys_;
  const bool is_hosts_;

  std::mutex mutex_;  // over the inbox, and never held during a sweep
  std::condition_variable posted_;
  std::optional<Inbox> inbox_;

  // The thread's own.
  Territory territory_;
  SweepPlanner planner_;
  std::vector<SocketQuery> asked_;
};

Sweeper::Sweeper(Consult consult, Relay relay) : common_(std::make_shared<CommonGround>()) {
  common_->relay = std::move(relay);
  common_->consult = std::move(consult);
}

Sweeper::~Sweeper() {
  while (!threads_.empty()) remove(std::string(threads_.begin()->first));
  const std::lock_guard lock(common_->consulting);
  common_->consult = nullptr;
  common_->relay = nullptr;
}

void Sweeper::add(const std::string& name, uint64_t tenant, int netns, const std::vector<AddressKey>& keys) {
  auto sweeping = std::make_shared<SweepingThread>(common_, name, tenant, netns, keys);
  remove(name);
  std::thread([sweeping] { sweeping->run(); }).detach();
  threads_.emplace(name, std::move(sweeping));
}

void Sweeper::remove(const std::string& name) {
  if (const auto removed = threads_.extract(name))
    removed.mapped()->post([](SweepingThread::Inbox& inbox) { inbox.removed = true; });
}

void Sweeper::suspect(const std::set<AddressKey>& peers, Translations translations, const std::string& only,
                      Time delay) {
  if (peers.empty()) return;
  if (translations == Translations::kReadAnew) ++common_->redirections_wanted;
  for (const auto& [name, sweeping] : threads_) {
    const uint64_t tenant = sweeping->tenant();
    const auto first = peers.lower_bound({tenant, {}});
    if (first == peers.end() || first->tenant != tenant || (!only.empty() && name != only)) continue;
    sweeping->post([&](SweepingThread::Inbox& inbox) {
      for (auto next = first; next != peers.end() && next->tenant == tenant; ++next)
        inbox.peers[next->address] = delay;
    });
  }
}

void Sweeper::suspect_all() {
  ++common_->redirections_wanted;
  for (const auto& [name, sweeping] : threads_)
    sweeping->post([](SweepingThread::Inbox& inbox) { inbox.everything = true; });
}

void Sweeper::deliver(const std::string& name, const SocketQuery& query) {
  const auto found = threads_.find(name);
  if (found == threads_.end() || found->second->tenant() != query.tenant) return;
  found->second->post([&](SweepingThread::Inbox& inbox) {
    if (inbox.queries.size() < kMostWaitingQueries) inbox.queries.push_back(query);
  });
}

void Sweeper::note_arrival(const std::string& name) {
  ++common_->redirections_wanted;
  threads_.at(name)->post([](SweepingThread::Inbox& inbox) { inbox.everything = inbox.arrived = true; });
}

void Sweeper::note_crash(const std::string& name, const Sparing& spare) {
  threads_.at(name)->relay_remains(SocketQuery::State::kBytesRemain);  // until its thread has looked
  threads_.at(name)->post([&](SweepingThread::Inbox& inbox) {
    common_->dead.expect();
    inbox.crashes.push_back(spare);
  });
}

void Sweeper::await_crashes(Time limit) const {
  common_->dead.await_expected(limit);
}

void Sweeper::note_loss() {
  common_->dead.expect();
  common_->dead.add({}, false, steady_now());
}

std::optional<SocketQuery::State> Sweeper::was_of_dead_vm(const SocketQuery& query) const {
  return common_->dead.had(query, steady_now());
}

uint64_t Sweeper::sockets_reset() const {
  return common_->reset;
}

uint64_t Sweeper::sockets_challenged() const {
  return common_->challenged;
}

}  // namespace nearwire::fleet
