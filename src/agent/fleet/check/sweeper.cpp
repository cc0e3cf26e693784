#include "agent/fleet/check/sweeper.hpp"

#include <sched.h>

#include <condition_variable>
#include <deque>
#include <map>
#include <mutex>
#include <utility>

#include "agent/fleet/check/returning_links.hpp"
#include "agent/fleet/check/vm_check.hpp"
#include "agent/fleet/transport.hpp"
#include "base/jobs.hpp"
#include "base/log.hpp"
#include "base/netns.hpp"

namespace nearwire::fleet {
namespace {

using Clock = std::chrono::steady_clock;

// A review's, and the replies to its own, on the densest host.
constexpr size_t kMostWaitingQueries = 1 << 18;
// After a round of censuses comes a rest so many times as long as its work.
constexpr int kRestPerCensus = 100;
// The same between two VMs' reviews, which are in no hurry.
constexpr int kRestPerReview = 4;
// The agent outranks the programs, so a round takes only a quarter of the cores until it has lasted so long.
constexpr Time kCalmCensuses = kHeartbeat;

struct Member {
  enum class State { kResting, kStepping, kBehind };

  const uint64_t tenant;
  VmCheck check;
  Census census;
  State state = State::kResting;
  VmCheck::News news{};
  Time next_step = kForever;   // while it rests
  Time step_began = kForever;  // unless it rests
  bool is_removed = false;
  bool is_in_census = false;
  bool has_arrived = false;
  std::set<Address> peers{};  // under which the index has it
};

using Vm = std::shared_ptr<Member>;

struct Uncounted {
  Vm vm;
  std::shared_ptr<const std::map<AddressKey, Time>> news;
  Time asked;
};

size_t own_cores() {
  cpu_set_t cores;
  return sched_getaffinity(0, sizeof cores, &cores) == 0 ? CPU_COUNT(&cores) : 1;
}

}  // namespace

// The mutex is over all of it, and over each Member but for its check and its census. Nothing under it waits.
class Sweeper::Schedule : public std::enable_shared_from_this<Schedule> {
 public:
  Schedule(Consult consult, Relay relay, Unplugged unplugged)
      : context(new CheckContext{.host = Translator(base::current_netns().get()),
                                 .consult = std::move(consult),
                                 .relay = std::move(relay),
                                 .unplugged = std::move(unplugged)}) {}

  void run(const std::stop_token& stop) {
    pthread_setname_np(pthread_self(), "nearwire-check");
    for (std::unique_lock lock(mutex); !stop.stop_requested();) {
      const Time now = steady_now();
      while (!timers_.empty() && timers_.begin()->first <= now) wake(Vm(timers_.begin()->second));
      if (next_review() <= now) review_next(now);
      if (next_round() <= now) begin_round(lock);
      if (hurry_from_ <= now) hurry();
      if (rest_from_ <= now) rest(now);
      const Time next = next_event();
      changed_.wait_until(lock, stop, Clock::time_point(std::clamp<Time>(next, now, now + 24h)),
                          [&] { return next_event() < next; });
    }
  }

  void add(const std::string& name, const Vm& vm) {
    remove(name);
    vms.emplace(name, vm);
    if (unreviewed_.empty()) reviews_from_ = std::max(reviews_from_, steady_now() + kQueryAfterArrival);
    unreviewed_.push_back(vm);
    changed_.notify_one();
  }

  void remove(const std::string& name) {
    remote.vms.erase(name);
    const auto removed = vms.extract(name);
    if (!removed) return;
    const Vm& vm = removed.mapped();
    keep_peers(vm, {});
    vm->is_removed = vm->news.removed = true;
    wake(vm);
  }

  void suspect(const std::set<AddressKey>& peers) {
    const Time now = steady_now();
    for (const AddressKey& peer : peers) {
      recent_[peer] = now;
      const auto found = index_.find(peer);
      if (found == index_.end()) continue;
      for (const Vm& vm : found->second) {
        vm->news.peers.insert(peer.address);
        wake(vm);
      }
    }
    last_news_ = now;
    if (!std::exchange(has_fresh_news_, true)) changed_.notify_one();
  }

  void review_soon(const std::string& name) {
    const std::lock_guard lock(mutex);
    const auto found = vms.find(name);
    if (found == vms.end()) return;
    found->second->news.review = steady_now() + kQueryAfterArrival;
    wake(found->second);
  }

  // Call it after adding to the VM's news.
  void wake(const Vm& vm) {
    if (vm->state != Member::State::kResting) {
      vm->state = Member::State::kBehind;
      return;
    }
    timers_.erase({std::exchange(vm->next_step, kForever), vm});
    vm->state = Member::State::kStepping;
    vm->step_began = steady_now();
    steps_.add([self = shared_from_this(), vm] { self->step(vm); });
  }

  void stop() {
    while (!vms.empty()) remove(std::string(vms.begin()->first));
    is_stopped_ = true;
    timers_.clear();
  }

  const std::shared_ptr<CheckContext> context;
  std::mutex mutex;
  std::map<std::string, Vm> vms;
  RemoteChecks remote;
  uint64_t steps_taken = 0;
  uint64_t censuses_taken = 0;

 private:
  [[nodiscard]] Time next_review() const { return unreviewed_.empty() ? kForever : reviews_from_; }
  [[nodiscard]] Time next_event() const {
    return std::min({timers_.empty() ? kForever : timers_.begin()->first, next_review(), next_round(),
                     hurry_from_, rest_from_});
  }
  // A census that is late, such as a huge VM's, does not hold up the others' next.
  [[nodiscard]] Time next_round() const {
    if (recent_.empty()) return kForever;
    const Time rest = std::min(duration_cast<Time>(kRestPerCensus * round_work_), kLongestCensusRest);
    return std::max(round_began_ + rest, has_fresh_news_ ? kNever : last_news_ + kSocketRest);
  }

  void step(const Vm& vm) {
    std::unique_lock lock(mutex);
    vm->state = Member::State::kStepping;
    const VmCheck::News news = std::exchange(vm->news, {});
    const bool is_review = news.review != kForever && !vm->has_arrived;
    ++steps_taken;
    lock.unlock();
    const Time began = steady_now();
    const Time next = vm->check.step(news);
    const Time now = steady_now();
    lock.lock();
    if (is_review)
      reviews_from_ = std::max(reviews_from_, now) + std::min(kRestPerReview * (now - began), kErrorDue);
    if (std::exchange(vm->state, Member::State::kResting) == Member::State::kBehind) return wake(vm);
    if (next == kForever || is_stopped_) return;
    if (timers_.emplace(vm->next_step = next, vm); timers_.begin()->second == vm) changed_.notify_one();
  }

  void review_next(Time now) {
    const Vm vm = unreviewed_.front().lock();
    unreviewed_.pop_front();
    if (!vm || vm->has_arrived || vm->is_removed) return;
    reviews_from_ = now + kLeastReviewRest;
    vm->news.review = now;
    wake(vm);
  }

  void begin_round(std::unique_lock<std::mutex>& lock) {
    const Time now = round_began_ = steady_now();
    const auto news = std::make_shared<const std::map<AddressKey, Time>>(recent_);
    has_fresh_news_ = false;
    rest_from_ = now + kLongestListening;
    std::vector<Vm> counted;
    bool is_whole = true;
    for (const auto& [name, vm] : vms) {
      is_whole &= !vm->is_in_census;
      if (!std::exchange(vm->is_in_census, true)) counted.push_back(vm);
    }
    // A VM whose last census is still under way has yet to be looked at for this news.
    std::erase_if(recent_, [&](const auto& entry) {
      return entry.second + (is_whole ? kSocketRest : kLongestQueue) <= now;
    });
    if (!is_whole) last_news_ = std::max(last_news_, now + kTick - kSocketRest);
    lock.unlock();
    const Clock::time_point began = Clock::now();
    const auto stale =
        std::partition(counted.begin(), counted.end(), [](const Vm& vm) { return !is_out_of_date(*vm); });
    const Time asked = steady_now();
    const Clock::duration work = Clock::now() - began;
    lock.lock();
    round_work_ = work;
    for (const Vm& vm : std::span(counted.begin(), stale)) vm->is_in_census = false;
    for (const Vm& vm : std::span(stale, counted.end())) {
      uncounted_.push_back({vm, news, asked});
      calm_censuses_.add([self = shared_from_this()] { self->count_next(); });
      hurry_from_ = std::min(hurry_from_, now + kCalmCensuses);
    }
  }

  void hurry() {
    hurry_from_ = kForever;
    for (size_t left = uncounted_.size(); left > 0; --left)
      censuses_.add([self = shared_from_this()] { self->count_next(); });
  }

  void count_next() {
    std::unique_lock lock(mutex);
    if (uncounted_.empty()) return;
    const Uncounted next = std::move(uncounted_.front());
    uncounted_.pop_front();
    lock.unlock();
    count(next.vm, *next.news, next.asked);
  }

  void rest(Time now) {
    rest_from_ = kForever;
    for (const auto& [name, vm] : vms) {
      if (vm->is_in_census) rest_from_ = now + kErrorDue;
      if (!vm->is_in_census) vm->census.rest();
    }
  }

  // The census then fails too, and says why.
  static bool is_out_of_date(Member& vm) try {
    return vm.census.is_out_of_date();
  } catch (const std::exception&) {
    return true;
  }

  void count(const Vm& vm, const std::map<AddressKey, Time>& news, Time asked) {
    const Clock::time_point began = Clock::now();
    std::optional<Census::Result> found;
    try {
      found = vm->census.take(context->host, asked);
      vm->check.report_peers(found->peers);
    } catch (const std::exception& error) {
      log::warning("connections_not_counted", {{"error", error.what()}});
    }
    const std::lock_guard lock(mutex);
    round_work_ += Clock::now() - began;
    ++censuses_taken;
    vm->is_in_census = false;
    if (vm->is_removed) return;
    if (!found) {
      vm->news.everything = asked;
      return wake(vm);
    }
    if (found->is_translated) vm->news.translated = asked;
    if (found->is_whole) keep_peers(vm, found->peers);
    bool is_concerned = false;
    for (const Address& peer : found->peers) {
      const AddressKey key{vm->tenant, peer};
      if (vm->peers.insert(peer).second) index_[key].insert(vm);
      // News may have come while the census was taken, and have missed the index.
      if (!news.contains(key) && !recent_.contains(key)) continue;
      vm->news.peers.insert(peer);
      is_concerned = true;
    }
    if (is_concerned) wake(vm);
  }

  void keep_peers(const Vm& vm, const std::set<Address>& kept) {
    std::erase_if(vm->peers, [&](const Address& peer) {
      if (kept.contains(peer)) return false;
      const auto entry = index_.find({vm->tenant, peer});
      entry->second.erase(vm);
      if (entry->second.empty()) index_.erase(entry);
      return true;
    });
  }

  std::condition_variable_any changed_;
  const base::JobQueue steps_{SIZE_MAX, base::JobQueue::Growth::kAtOnce};
  const base::JobQueue calm_censuses_{std::max<size_t>(1, own_cores() / 4), base::JobQueue::Growth::kAtOnce};
  const base::JobQueue censuses_{std::max(2U, std::thread::hardware_concurrency()),
                                 base::JobQueue::Growth::kAtOnce};
  std::deque<Uncounted> uncounted_;
  Time hurry_from_ = kForever;
  std::set<std::pair<Time, Vm>> timers_;
  std::map<AddressKey, std::set<Vm>> index_;
  std::map<AddressKey, Time> recent_;  // news that has yet to have its second round
  Time last_news_ = kNever;
  bool has_fresh_news_ = false;  // that has had no round
  Time round_began_ = kNever;
  Clock::duration round_work_{};
  Time rest_from_ = kForever;
  std::deque<std::weak_ptr<Member>> unreviewed_;
  Time reviews_from_ = kNever;
  bool is_stopped_ = false;
};

Sweeper::Sweeper(Consult consult, Relay relay, Unplugged unplugged)
    : schedule_(std::make_shared<Schedule>(std::move(consult), std::move(relay), std::move(unplugged))),
      links_(std::make_unique<ReturningLinks>(std::bind_front(&Schedule::review_soon, schedule_))),
      timer_(std::bind_front(&Schedule::run, schedule_)) {}

Sweeper::~Sweeper() {
  {
    const std::lock_guard lock(schedule_->mutex);
    schedule_->stop();
  }
  const std::lock_guard lock(schedule_->context->consulting);
  schedule_->context->consult = nullptr;
  schedule_->context->relay = nullptr;
  schedule_->context->unplugged = nullptr;
}

void Sweeper::add(const std::string& name, uint64_t tenant, int netns, const std::vector<AddressKey>& keys) {
  const auto translator = std::make_shared<Translator>(netns);
  const Vm vm(
      new Member{tenant, VmCheck(schedule_->context, name, tenant, translator, keys), Census(translator)});
  links_->add(name, netns);
  const std::lock_guard lock(schedule_->mutex);
  schedule_->add(name, vm);
}

void Sweeper::add(const std::string& name, RemoteChecks::Vm vm) {
  const std::lock_guard lock(schedule_->mutex);
  schedule_->remote.vms[name] = std::move(vm);
}

void Sweeper::remove(const std::string& name) {
  links_->remove(name);
  const std::lock_guard lock(schedule_->mutex);
  schedule_->remove(name);
}

void Sweeper::suspect(const std::set<AddressKey>& peers) {
  if (peers.empty()) return;
  const std::lock_guard lock(schedule_->mutex);
  schedule_->suspect(peers);
  schedule_->remote.suspect(peers);
}

// It is news of an address that nobody has.
void Sweeper::take_census() {
  const std::lock_guard lock(schedule_->mutex);
  schedule_->suspect({AddressKey()});
  for (const auto& [name, vm] : schedule_->remote.vms) vm.forward({.suspects = {Address()}});
}

void Sweeper::suspect_all() {
  const Time now = steady_now();
  const std::lock_guard lock(schedule_->mutex);
  schedule_->remote.suspect_all();
  for (const auto& [name, vm] : schedule_->vms) {
    vm->news.everything = now;
    schedule_->wake(vm);
  }
}

void Sweeper::deliver(const std::string& name, const SocketQuery& query) {
  const std::lock_guard lock(schedule_->mutex);
  if (schedule_->remote.tell(name, {.query = query})) return;
  const auto found = schedule_->vms.find(name);
  if (found == schedule_->vms.end() || found->second->tenant != query.tenant) return;
  const Vm& vm = found->second;
  if (query.state == SocketQuery::State::kSilenced) {
    // The dead VM's host has named this one, which spares a young connection the wait for a census.
    if (vm->peers.contains(query.flow.local.address)) return;
    vm->news.peers.insert(query.flow.local.address);
  } else if (vm->news.queries.size() < kMostWaitingQueries) {
    vm->news.queries.push_back(query);
  }
  schedule_->wake(vm);
}

void Sweeper::note_arrival(const std::string& name, Time left_by) {
  const std::lock_guard lock(schedule_->mutex);
  if (schedule_->remote.tell(name, {.left_by = left_by})) return;
  const Vm& vm = schedule_->vms.at(name);
  vm->has_arrived = true;
  vm->news.left_by = left_by;
  vm->news.everything = steady_now();
  vm->news.review = steady_now() + kQueryAfterArrival;
  schedule_->wake(vm);
}

void Sweeper::note_crash(const std::string& name, const Sparing& spare, std::shared_ptr<const void> note) {
  const std::lock_guard lock(schedule_->mutex);
  if (const auto remote = schedule_->remote.vms.find(name); remote != schedule_->remote.vms.end()) {
    schedule_->context->relay(name, remote->second.remains());
    return note_loss();
  }
  const Vm& vm = schedule_->vms.at(name);
  vm->check.relay_remains(SocketQuery::State::kBytesRemain);  // until its step has looked
  schedule_->context->dead.expect();
  Neighbours neighbours;
  for (const auto& [other, member] : schedule_->vms) {
    for (const AddressKey& key : member->check.keys()) neighbours.emplace(key.address, nullptr);
  }
  vm->news.crashes.push_back({spare, std::move(note), std::move(neighbours)});
  schedule_->wake(vm);
}

void Sweeper::await_crashes(Time limit) const {
  schedule_->context->dead.await_expected(limit);
}

bool Sweeper::is_held_up(const std::string& name) const {
  const std::lock_guard lock(schedule_->mutex);
  const auto found = schedule_->vms.find(name);
  return found != schedule_->vms.end() && found->second->state != Member::State::kResting &&
         steady_now() - found->second->step_began >= kHeldUp;
}

void Sweeper::note_loss() {
  schedule_->context->dead.expect();
  schedule_->context->dead.add({}, false, steady_now());
}

std::optional<SocketQuery> Sweeper::was_of_dead_vm(const SocketQuery& query) const {
  return schedule_->context->dead.had(query, steady_now());
}

Sweeper::Counts Sweeper::counts() const {
  const std::lock_guard lock(schedule_->mutex);
  return {schedule_->context->reset, schedule_->context->challenged, schedule_->steps_taken,
          schedule_->censuses_taken};
}

}  // namespace nearwire::fleet
