#include "agent/placement/homes.hpp"

#include <fmt/format.h>
#include <sched.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <ctime>
#include <filesystem>
#include <set>
#include <thread>

namespace nearwire::agent {
namespace {

using wire::Cores;

constexpr auto kPlanInterval = std::chrono::milliseconds(100);
// A process that has not waited for rings during this many plans loses its home.
constexpr uint32_t kMostUnseenPlans = 10;
constexpr std::chrono::nanoseconds kReviewInterval{wire::Home::kReviewInterval};
// A process that has missed a review, and then uses this many seconds of CPU time, is in a long computation.
// There it cannot notice that it shares its core. The limit is so low because any number may share that core.
constexpr double kComputing = 1e-3;
// That is checked at each plan, and this often where few cores are at stake.
constexpr auto kGlanceInterval = kReviewInterval / 2;
// Processes that use less than this share of their cores hardly miss their homes during a restart. See
// journal/placement-trials.md.
constexpr double kNeedsHomes = 0.2;

// 0 if the process has ended.
double cpu_seconds_of(pid_t process) {
  clockid_t clock = 0;
  timespec used{};
  if (clock_getcpuclockid(process, &clock) != 0 || clock_gettime(clock, &used) != 0) return 0;
  return static_cast<double>(used.tv_sec) + static_cast<double>(used.tv_nsec) / 1e9;
}

// Does what the guest would at its next wait. The sets come from the guest, which could make these changes
// for itself.
void release_threads(pid_t process, const Cores& taken, const Cores& seats, const Cores& allowed) {
  std::error_code ended;
  for (std::filesystem::directory_iterator task(fmt::format("/proc/{}/task", process), ended), end;
       !ended && task != end; task.increment(ended)) {
    const pid_t thread = std::stoi(task->path().filename());
    Cores present;
    sched_getaffinity(thread, sizeof present, reinterpret_cast<cpu_set_t*>(&present));
    const bool is_seat = CPU_COUNT(reinterpret_cast<cpu_set_t*>(&present)) == 1 && present.lies_within(seats);
    if (present != taken && !is_seat) continue;
    wire::Policy policy;
    syscall(SYS_sched_getattr, thread, &policy, sizeof policy, 0);
    // The program may have pinned another of its threads to the same core.
    if (policy.kind != SCHED_BATCH) continue;
    policy.leave_home();
    syscall(SYS_sched_setattr, thread, &policy, 0);
    sched_setaffinity(thread, sizeof allowed, reinterpret_cast<const cpu_set_t*>(&allowed));
  }
}

// Neighbouring numbers tend to share a cache. The start differs between agents, for labs with several.
std::vector<uint32_t> in_order_of_preference(const Cores& allowed) {
  std::vector<uint32_t> cores;
  for (uint32_t core = 0; core < Cores::kMost; ++core) {
    if (allowed.has(core)) cores.push_back(core);
  }
  std::rotate(cores.begin(), cores.begin() + getpid() % std::ssize(cores), cores.end());
  return cores;
}

}  // namespace

void Homes::add(wire::Home& shared, pid_t process, Aside aside) {
  if (households_.empty() && is_enabled_) begin_planning();
  Household& household = households_[&shared] = {&shared, process, std::move(aside), {}};
  // An earlier agent may have left it a home.
  if (is_enabled_ && !shared.cores.empty()) return keep_home(household);
  shared.plan.store(0);
  evict(household);
  shared.plan_seen.store(plan_ - kMostUnseenPlans - 1);
}

// The first plan needs a starting point for each figure, or it would end the homes that `add` has kept.
void Homes::begin_planning() {
  planned_at_ = Clock::now();
  idle_ = {};
  idle_.measure();
  await_plan();
}

void Homes::keep_home(Household& household) const {
  wire::Home& shared = *household.shared;
  const Cores home = shared.cores & shared.allowed;
  if (!home.empty()) household.dweller.home = in_order_of_preference(home);
  household.cpu_seconds = cpu_seconds_of(household.process);
  household.turns = shared.turns.load();
  shared.plan.store(plan_);
  shared.plan_seen.store(plan_);
}

void Homes::remove(wire::Home& shared) {
  const auto found = households_.find(&shared);
  if (found == households_.end()) return;
  shared.plan.store(0);
  evict(found->second);
  std::erase(watched_, &found->second);
  households_.erase(found);
  if (!households_.empty()) return;
  timer_.cancel();
  bystander_.avoid({});
}

// A process sees the silence only as it waits for rings, so it must first show that it keeps doing that.
void Homes::remove_all_but_busy() {
  constexpr int kRollCalls = 3;
  constexpr auto kTimeToAnswer = std::chrono::milliseconds(20);
  if (share_of_cores_used() < kNeedsHomes) return suspend_all();
  for (int call = 0; call < kRollCalls && !households_.empty(); ++call) {
    publish_plan();
    std::this_thread::sleep_for(kTimeToAnswer);
    for (auto next = households_.begin(); next != households_.end();) {
      const auto& [shared, household] = *next++;
      if (shared->plan_seen.load() != plan_ || household.dweller.is_threaded ||
          household.dweller.home.empty())
        remove(*shared);
    }
  }
}

double Homes::share_of_cores_used() const {
  double share = 0;
  for (const auto& [shared, household] : households_)
    share += household.dweller.load / std::max(CPU_COUNT(reinterpret_cast<cpu_set_t*>(&shared->allowed)), 1);
  return share;
}

// A guest ignores its home while there is no plan, and the next agent gives it back at once.
void Homes::suspend_all() {
  while (!households_.empty()) {
    wire::Home& shared = *households_.begin()->first;
    const Cores home = shared.cores;
    remove(shared);
    shared.cores = home;
  }
}

std::vector<uint32_t> Homes::cores_in_use() const {
  std::set<uint32_t> cores;
  for (const auto& [shared, household] : households_)
    cores.insert(household.dweller.home.begin(), household.dweller.home.end());
  return {cores.begin(), cores.end()};
}

void Homes::await_plan() {
  timer_.expires_at(watched_.empty() ? planned_at_ + kPlanInterval : Clock::now() + kGlanceInterval);
  timer_.async_wait([this](const std::error_code& cancelled) {
    if (cancelled || households_.empty()) return;
    const Clock::time_point now = Clock::now();
    for (Household* household : watched_) release_if_computing(*household, now);
    if (now >= planned_at_ + kPlanInterval) plan();
    await_plan();
  });
}

// It goes home again at its first review after the next plan.
void Homes::release_if_computing(Household& household, Clock::time_point now) {
  const wire::Home& shared = *household.shared;
  if (const uint16_t reviews = shared.reviews.load(); std::exchange(household.reviews, reviews) != reviews) {
    household.reviewed_at = now;
    household.cpu_seconds_when_silent = 0;
  }
  if (now - household.reviewed_at < kReviewInterval || (shared.taken.empty() && shared.seats.empty())) return;
  const double used = cpu_seconds_of(household.process);
  if (household.cpu_seconds_when_silent == 0) household.cpu_seconds_when_silent = used;
  if (used - household.cpu_seconds_when_silent >= kComputing && shared.is_overfull.load() == 0)
    release(household);
}

void Homes::plan() {
  const Clock::time_point now = Clock::now();
  const std::chrono::duration<double> elapsed = now - std::exchange(planned_at_, now);
  std::map<decltype(Cores::words), std::vector<Household*>> groups;
  watched_.clear();
  for (auto& [shared, household] : households_) {
    if (!shared->seats.empty()) watched_.push_back(&household);
    if (!measure(household, elapsed.count())) continue;
    const Cores allowed = shared->allowed;
    if (!allowed.empty()) groups[allowed.words].push_back(&household);
  }
  std::erase_if(planners_, [&](const auto& entry) { return !groups.contains(entry.first); });

  const auto idle = groups.empty() ? std::vector<double>() : bystander_.as_if_idle(idle_.measure());
  for (const auto& [allowed, members] : groups) {
    std::vector<Dweller> dwellers;
    for (Household* member : members) dwellers.push_back(std::move(member->dweller));
    if (!planners_.contains(allowed))
      planners_.try_emplace(allowed, in_order_of_preference({allowed}), dwellers);
    Planner& planner = planners_.at(allowed);
    planner.plan(dwellers, idle);
    for (size_t index = 0; index < members.size(); ++index) {
      Cores home;
      for (const uint32_t core : dwellers[index].home) home.add(core);
      if (members[index]->shared->cores != home) members[index]->shared->cores = home;
      members[index]->shared->is_overfull.store_release(planner.is_overfull() ? 1 : 0);
      if (!home.empty() && !planner.is_overfull() && !planner.is_shared()) watched_.push_back(members[index]);
      members[index]->dweller = std::move(dwellers[index]);
    }
  }
  bystander_.avoid(cores_in_use());
  publish_plan();
}

void Homes::publish_plan() {
  plan_ = std::max(plan_ + 1, 1U);
  for (auto& [shared, household] : households_) shared->plan.store_release(plan_);
}

// True if the process is to be planned for.
bool Homes::measure(Household& household, double seconds) const {
  const uint32_t unseen = plan_ - household.shared->plan_seen.load();
  const double used = unseen <= kMostUnseenPlans ? cpu_seconds_of(household.process) : 0;
  const double before = std::exchange(household.cpu_seconds, used);
  const double work = std::max(used - before, 0.0);  // its id may have passed to another process
  const double load = work / seconds;
  const uint32_t turns = household.shared->turns.load();
  const double turn_rate = (turns - std::exchange(household.turns, turns)) / seconds;
  if (before == 0) return false;
  if (used == 0 || (unseen > 0 && work >= kComputing)) {
    evict(household);
    return false;
  }
  Dweller& dweller = household.dweller;
  if (dweller.load == 0) {
    dweller.load = load;
    dweller.turn_rate = turn_rate;
  }
  dweller.is_threaded = (household.shared->traits.load() & wire::Home::kThreaded) != 0;
  smooth(dweller.load, load);
  smooth(dweller.turn_rate, turn_rate);
  return true;
}

void Homes::evict(Household& household) {
  household.dweller = {};
  household.shared->cores = {};
  release(household);
}

void Homes::release(Household& household) {
  const Cores taken = std::exchange(household.shared->taken, {});
  const Cores seats = std::exchange(household.shared->seats, {});
  if (taken.empty() && seats.empty()) return;
  const bool is_unconfined = (household.shared->traits.load() & wire::Home::kUnconfined) != 0;
  const Cores allowed = is_unconfined ? wire::kEveryCore : household.shared->allowed;
  household.aside([process = household.process, taken, seats, allowed] {
    release_threads(process, taken, seats, allowed);
  });
}

}  // namespace nearwire::agent
