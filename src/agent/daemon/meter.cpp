#include "agent/daemon/meter.hpp"

#include "agent/vms/diag_lock.hpp"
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
constexpr size_t kMostListeners = 256;
static_assert(RunningTotals::kMostProgress >= Registry::kMostVms);

Progress* find_progress(RunningTotals& totals, uint64_t netns_cookie) {
  const auto found = std::ranges::find(totals.progress(), netns_cookie, &Progress::netns_cookie);
  return found == totals.progress().end() ? nullptr : &*found;
}

}  // namespace

TrafficMeter::TrafficMeter(asio::io_context& loop, const Registry& registry, const Guests& guests,
                           RunningTotals& totals, bool is_scraped)
    : loop_(loop),
      registry_(registry),
      totals_(totals),
      unasked_(diag_has_one_lock() && !is_scraped ? Scope::kNone : Scope::kSenders),
      explainer_(registry, guests),
      errands_(loop, kMostThreads),
      timer_(loop) {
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
    const Vm& vm = *member.vm;
    if (vm.departed) continue;
    if (former.contains(name) && former.at(name)->netns_cookie == vm.netns.cookie) {
      gauges_.insert(former.extract(name)).position->second->vm = vm.spec;
      continue;
    }
    try {
      const auto gauge = std::make_shared<Gauge>(
          Gauge{vm.spec, vm.netns.cookie, sockets::TrafficReader(vm.netns.descriptor.get())});
      gauges_.emplace(name, gauge);
      const Progress* earlier = is_first_match ? find_progress(totals_, vm.netns.cookie) : nullptr;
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

void TrafficMeter::catch_up(std::function<void()> done, bool is_asked) {
  match_registry();
  // Each reading holds the timer, and the last to let go of it ends the wait.
  const auto patience = std::make_shared<asio::steady_timer>(loop_, kPatience);
  patience->async_wait([done = std::move(done)](std::error_code) { done(); });
  for (const auto& [name, gauge] : gauges_) {
    if (gauge->listeners.size() < kMostListeners)
      request(gauge, is_asked ? Scope::kSenders : unasked_, [patience](const Reading&) {});
  }
}

void TrafficMeter::list(const std::string& vm, Listener listener) {
  match_registry();
  const auto found = gauges_.find(vm);
  if (found == gauges_.end()) {
    std::promise<sockets::Traffic> none;
    none.set_value({});
    return listener(none.get_future());
  }
  if (found->second->listeners.size() >= kMostListeners)
    base::fail("{} is slow to list its sockets: a program in it may be waiting for a page", vm);
  request(found->second, Scope::kAll, std::move(listener));
}

void TrafficMeter::request(const std::shared_ptr<Gauge>& gauge, Scope scope, Listener listener) {
  gauge->wanted = std::max(gauge->wanted.value_or(scope), scope);
  if (listener) gauge->listeners.push_back(std::move(listener));
  begin_reading(gauge);
}

void TrafficMeter::begin_reading(const std::shared_ptr<Gauge>& gauge) {
  if (gauge->busy || !gauge->wanted) return;
  gauge->busy = true;
  const Scope scope = *gauge->wanted;
  gauge->wanted.reset();
  const auto read = [gauge, scope] {
    const auto began = cpu_time();
    sockets::Traffic traffic = gauge->reader.read(scope);
    gauge->cost = cpu_time() - began;
    return traffic;
  };
  errands_.add(read, [this, gauge, listeners = std::exchange(gauge->listeners, {})](const Reading& reading) {
    const auto began = cpu_time();
    gauge->busy = false;
    explainer_.refresh(gauge->vm.name, listeners.empty() ? kPeriod : kFreshEnough, !listeners.empty());
    gauge->rests_until = count(gauge->vm, reading) > 0 ? Clock::time_point() : Clock::now() + kRest;
    note_progress(gauge);
    if (listeners.empty()) allowance_.spend(gauge->cost + (cpu_time() - began));
    for (const Listener& listener : listeners) listener(reading);
    begin_reading(gauge);
  });
}

void TrafficMeter::note_progress(const std::shared_ptr<Gauge>& gauge) {
  const auto current = gauges_.find(gauge->vm.name);
  if (current == gauges_.end() || current->second != gauge) return;
  Progress* entry = find_progress(totals_, gauge->netns_cookie);
  if (entry == nullptr) entry = find_progress(totals_, 0);
  if (entry != nullptr) *entry = {gauge->netns_cookie, gauge->reader.progress()};
}

uint64_t TrafficMeter::count(const control::VmSpec& vm, const Reading& reading) try {
  const sockets::Traffic& traffic = reading.get();
  std::map<Cause, uint64_t> bytes{{Cause::kUnseen, traffic.unseen.bytes}};
  for (const auto& connection : traffic.connections) {
    if (connection.recent.bytes > 0)
      bytes[explainer_.explain(vm, connection).cause] += connection.recent.bytes;
  }
  uint64_t sum = 0;
  for (const auto& [cause, amount] : bytes) {
    totals_.add_tcp_by_cause(vm.name, static_cast<size_t>(cause), amount);
    sum += amount;
  }
  return sum;
} catch (const std::system_error& error) {
  log::warning("traffic_not_counted", {{"vm", vm.name}, {"error", error.what()}});
  return 0;
}

}  // namespace nearwire::agent
