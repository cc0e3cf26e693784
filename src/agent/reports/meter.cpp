#include "agent/reports/meter.hpp"

#include "agent/local/diag_lock.hpp"
#include "agent/local/mailbox.hpp"
#include "base/error.hpp"
#include "base/log.hpp"

namespace nearwire::agent {
namespace {

using Scope = sockets::TrafficReader::Scope;

constexpr std::chrono::seconds kPeriod{10};
constexpr std::chrono::milliseconds kFreshEnough{250};  // for an operator who is looking
// A VM that had sent nothing sits out three turns.
constexpr auto kRest = 3 * kPeriod + kPeriod / 2;
constexpr std::chrono::seconds kPatience{1};
// A VM can hold up its own reading for ever, and with it one thread.
constexpr size_t kMostThreads = Registry::kMostVms;
constexpr size_t kMostReadAtOnce = 32768;  // sockets, which take about half a second
constexpr size_t kMostListeners = 256;
static_assert(RunningTotals::kMostProgress >= Registry::kMostVms);

Progress* find_progress(RunningTotals& totals, uint64_t netns_cookie) {
  const auto found = std::ranges::find(totals.progress(), netns_cookie, &Progress::netns_cookie);
  return found == totals.progress().end() ? nullptr : &*found;
}

}  // namespace

TrafficMeter::TrafficMeter(Rota& rota, const Broker& broker, const Local& local, RunningTotals& totals,
                           bool is_scraped)
    : loop_(rota.loop()),
      registry_(broker.registry),
      local_(local),
      totals_(totals),
      unasked_(diag_has_one_lock() && !is_scraped ? Scope::kNone : Scope::kSenders),
      explainer_(broker, local),
      errands_(loop_, kMostThreads),
      turns_(std::make_shared<Turns>(rota)),
      timer_(loop_) {
  if (unasked_ != Scope::kNone) read_periodically();
}

// One VM at a time. Reading them all together would take every core for a moment, and then the main thread.
void TrafficMeter::read_periodically() {
  auto next = gauges_.upper_bound(read_last_);
  if (next == gauges_.end()) next = gauges_.begin();
  if (next != gauges_.end() && Clock::now() >= allowance_.next_start()) {
    read_last_ = next->first;
    if (Clock::now() >= next->second->rests_until) request(next->second, Scope::kSenders);
  }
  timer_.expires_after(gauges_.empty() ? kPatience : Clock::duration(kPeriod) / std::ssize(gauges_));
  timer_.async_wait([this](std::error_code cancelled) {
    if (!cancelled) read_periodically();
  });
}

// The work is put off, so that it adds nothing to a migration's pause.
void TrafficMeter::follow_registry() {
  explainer_.forget_vms();
  if (!std::exchange(registry_changed_, true)) asio::post(loop_, [this] { match_registry(); });
}

void TrafficMeter::match_registry() {
  if (!std::exchange(registry_changed_, false)) return;
  const bool is_first_match = !std::exchange(has_matched_, true);
  std::map<std::string, std::shared_ptr<Gauge>> former = std::exchange(gauges_, {});
  for (const auto& [name, member] : registry_.members()) {
    const Vm& vm = *member;
    if (vm.is_away() || !vm.netns) continue;
    if (former.contains(name) && former.at(name)->netns_cookie == vm.netns_cookie) {
      gauges_.insert(former.extract(name)).position->second->vm = vm.spec;
      continue;
    }
    try {
      const auto gauge = std::make_shared<Gauge>(Gauge{vm.spec, vm.netns_cookie, vm.netns->inode,
                                                       sockets::TrafficReader(vm.netns->descriptor.get())});
      gauges_.emplace(name, gauge);
      const Progress* earlier = is_first_match ? find_progress(totals_, vm.netns_cookie) : nullptr;
      if (earlier != nullptr) gauge->reader.resume(earlier->counts);
      // The VMs that a new worker finds are listed in their turns, so that a restart costs the host little.
      if (earlier == nullptr || unasked_ == Scope::kNone)
        request(gauge, is_first_match ? Scope::kNone : unasked_);
    } catch (const std::system_error& error) {
      log::warning("traffic_not_counted", {{"vm", name}, {"error", error.what()}});
    }
  }
  for (const auto& [name, gauge] : former) request(gauge, unasked_);
  if (former.empty() && !is_first_match) return;
  std::set<uint64_t> here;
  for (const auto& [name, gauge] : gauges_) here.insert(gauge->netns_cookie);
  for (Progress& each : totals_.progress()) {
    if (!here.contains(each.netns_cookie)) each.netns_cookie = 0;
  }
}

// By its guests' word, so one VM counts only for so many.
size_t TrafficMeter::sockets_of(const Gauge& gauge) const {
  const Vm* const vm = if_here(gauge);
  if (vm == nullptr) return 0;
  size_t sockets = 0;
  for (const auto& session : local_.site(vm->id).sessions) sockets += session->mailbox().socket_limit.load();
  return std::min(sockets, kMostReadAtOnce / 4);
}

void TrafficMeter::read_stalest() {
  std::multimap<Clock::time_point, std::shared_ptr<Gauge>> by_age;
  for (const auto& [name, gauge] : gauges_) by_age.emplace(gauge->read_at, gauge);
  size_t sockets = 0;
  for (auto next = by_age.begin(); next != by_age.end() && sockets < kMostReadAtOnce / 8; ++next) {
    sockets += sockets_of(*next->second);
    request(next->second, Scope::kSenders, [](const auto&, const auto&) {});
  }
}

void TrafficMeter::catch_up(std::function<void()> done, bool is_asked) {
  match_registry();
  size_t sockets = 0;
  for (const auto& [name, gauge] : gauges_) sockets += sockets_of(*gauge);
  if (sockets > kMostReadAtOnce) {
    if (is_asked) read_stalest();
    return done();
  }
  // Each reading holds the timer, and the last to let go of it ends the wait.
  const auto patience = std::make_shared<asio::steady_timer>(loop_, kPatience);
  patience->async_wait([done = std::move(done)](std::error_code) { done(); });
  for (const auto& [name, gauge] : gauges_) {
    if (gauge->listeners.size() < kMostListeners)
      request(gauge, is_asked ? Scope::kSenders : unasked_, [patience](const auto&, const auto&) {});
  }
}

void TrafficMeter::list(const std::string& vm, Listener listener) {
  const auto member = registry_.members().find(vm);
  const bool is_away =
      member != registry_.members().end() && member->second->is_away() && member->second->netns;
  if (!(is_away ? list_departed(*member->second, std::move(listener))
                : list_if_prompt(vm, std::move(listener))))
    base::fail("{} is slow to list its sockets: a program in it may be waiting for a page", vm);
}

// The gauge lasts only as long as its readings, so that it keeps no hold on the namespace.
bool TrafficMeter::list_departed(const Vm& vm, Listener listener) {
  std::erase_if(departed_, [](const auto& entry) { return entry.second.expired(); });
  std::shared_ptr<Gauge> gauge = departed_[vm.id].lock();
  if (!gauge) {
    departed_[vm.id] = gauge = std::make_shared<Gauge>(Gauge{
        vm.spec, vm.netns_cookie, vm.netns->inode, sockets::TrafficReader(vm.netns->descriptor.get()), true});
  }
  if (gauge->listeners.size() >= kMostListeners) return false;
  request(gauge, Scope::kAll, std::move(listener));
  return true;
}

bool TrafficMeter::list_if_prompt(const std::string& vm, Listener listener) {
  match_registry();
  const auto found = gauges_.find(vm);
  if (found == gauges_.end()) return listener({}, nullptr), true;
  if (found->second->listeners.size() >= kMostListeners) return false;
  request(found->second, Scope::kAll, std::move(listener));
  return true;
}

TrafficMeter::Sent TrafficMeter::sent_by(const std::string& vm) {
  const auto found = gauges_.find(vm);
  const Vm* const member = found == gauges_.end() ? nullptr : if_here(*found->second);
  if (member == nullptr) return {};
  for (const auto& session : local_.site(member->id).sessions) count_bytes(session->mailbox(), totals_, vm);
  return {found->second->sent.tcp, found->second->sent.opened, totals_.of(vm).shm_bytes};
}

void TrafficMeter::request(const std::shared_ptr<Gauge>& gauge, Scope scope, Listener listener) {
  gauge->wanted = std::max(gauge->wanted.value_or(scope), scope);
  if (listener) gauge->listeners.push_back(std::move(listener));
  begin_reading(gauge);
}

void TrafficMeter::begin_reading(const std::shared_ptr<Gauge>& gauge) {
  if (gauge->busy || !gauge->wanted) return;
  gauge->busy = true;
  gauge->read_at = Clock::now();
  const Scope scope = *gauge->wanted;
  gauge->wanted.reset();
  const Clock::duration oldest = gauge->listeners.empty() ? kPeriod : kFreshEnough;
  const auto read = [gauge, scope, oldest, limited = limited_guests_] {
    const auto began = cpu_time();
    sockets::Traffic traffic = gauge->reader.read(scope);
    if (!traffic.connections.empty()) gauge->limited_files = limited->files_in(gauge->netns, oldest);
    gauge->cost = cpu_time() - began;
    return traffic;
  };
  const auto tally =
      std::make_shared<Tally>(Tally{gauge, std::exchange(gauge->listeners, {}), scope == Scope::kAll});
  errands_.add(read, [this, tally](std::future<sockets::Traffic> reading) {
    try {
      tally->traffic = reading.get();
    } catch (const std::system_error& error) {
      log::warning("traffic_not_counted", {{"vm", tally->gauge->vm.name}, {"error", error.what()}});
      tally->error = std::current_exception();
    }
    unexplained_.push_back(tally);
    if (unexplained_.size() == 1) turns_->add([this] { take_step(); });
  });
}

const Vm* TrafficMeter::if_here(const Gauge& gauge) const {
  const auto found = registry_.members().find(gauge.vm.name);
  if (found == registry_.members().end() || !found->second->netns) return nullptr;
  return found->second->is_here() || gauge.only_lists ? found->second : nullptr;
}

void TrafficMeter::take_step() {
  const std::shared_ptr<Tally> tally = unexplained_.front();
  if (tally->explained == 0) {
    const bool is_awaited = !tally->listeners.empty();
    explainer_.refresh(tally->gauge->vm.name, is_awaited ? kFreshEnough : kPeriod, is_awaited);
    explainer_.note_limited(tally->gauge->vm.name, tally->gauge->limited_files);
    if (const Vm* vm = tally->lists ? if_here(*tally->gauge) : nullptr)
      tally->leased = explainer_.leased_sockets(*vm);
  }
  explain_some(*tally);
  const bool is_done = tally->explained == tally->traffic.connections.size();
  if (is_done) unexplained_.pop_front();
  if (!unexplained_.empty()) turns_->add([this] { take_step(); });
  if (is_done) finish(*tally);
}

void TrafficMeter::explain_some(Tally& tally) try {
  constexpr std::chrono::microseconds kStep{200};
  const auto began = cpu_time();
  const auto end = Clock::now() + kStep;
  const Vm* const listed = tally.lists ? if_here(*tally.gauge) : nullptr;
  while (tally.explained < tally.traffic.connections.size()) {
    const auto& connection = tally.traffic.connections[tally.explained++];
    if (connection.recent.bytes > 0)
      tally.bytes[explainer_.explain(tally.gauge->vm, connection).cause] += connection.recent.bytes;
    if (listed != nullptr && tally.listed.size() < control::kMostListedConnections)
      tally.listed.push_back(explainer_.list(*listed, connection, tally.leased));
    if (Clock::now() >= end) break;
  }
  tally.cost += cpu_time() - began;
} catch (const std::system_error& error) {
  if (!std::exchange(tally.error, std::current_exception()))
    log::warning("traffic_not_counted", {{"vm", tally.gauge->vm.name}, {"error", error.what()}});
}

void TrafficMeter::finish(Tally& tally) {
  Gauge& gauge = *tally.gauge;
  tally.bytes[Cause::kUnseen] += tally.traffic.unseen.bytes;
  if (gauge.only_lists) tally.bytes.clear();
  uint64_t sum = 0;
  for (const auto& [cause, amount] : tally.bytes) {
    totals_.add_tcp_by_cause(gauge.vm.name, static_cast<size_t>(cause), amount);
    sum += amount;
  }
  gauge.sent.tcp += tally.traffic.unseen;
  for (const auto& connection : tally.traffic.connections) gauge.sent.tcp += connection.recent;
  gauge.sent.opened += tally.traffic.opened;
  gauge.busy = false;
  gauge.rests_until = sum > 0 ? Clock::time_point() : Clock::now() + kRest;
  note_progress(tally.gauge);
  if (tally.listeners.empty()) allowance_.spend(gauge.cost + tally.cost);
  if (if_here(gauge) == nullptr) tally.listed.clear();
  for (const Listener& listener : tally.listeners) listener(tally.listed, tally.error);
  begin_reading(tally.gauge);
}

void TrafficMeter::note_progress(const std::shared_ptr<Gauge>& gauge) {
  const auto current = gauges_.find(gauge->vm.name);
  if (current == gauges_.end() || current->second != gauge) return;
  Progress* entry = find_progress(totals_, gauge->netns_cookie);
  if (entry == nullptr) entry = find_progress(totals_, 0);
  if (entry != nullptr) *entry = {gauge->netns_cookie, gauge->reader.progress()};
}

}  // namespace nearwire::agent
