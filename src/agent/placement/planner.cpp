#include "agent/placement/planner.hpp"

#include <algorithm>
#include <cmath>
#include <map>
#include <numeric>
#include <utility>

namespace nearwire::agent {
namespace {

// The hearth is sized so that a turn waits this many seconds for its core on average.
constexpr double kMeanWait = 110e-6;
// Without homes, the more cores a host has, the more rarely a turn waits at all. So on a host with more cores
// than this, the mean wait shrinks in proportion, down to the next.
constexpr double kCoresForMeanWait = 8;
constexpr double kLeastMeanWait = 22e-6;
// The time that rings save a request pays for that wait. So it also shrinks, by the square, when they carry
// less than this share of the bytes. See journal/the-agent-and-the-tail.md.
constexpr double kRingShareForMeanWait = 0.8;
// No process's turns count as shorter or longer than these, which bounds how full a core is planned to be.
constexpr double kShortestTurn = 15e-6;
constexpr double kLongestTurn = 200e-6;
// Threaded processes fill no more of a core than this. They gain by having one core each, however many the
// hearth has, and a call to one takes several turns.
constexpr double kThreadedShare = 1.0 / 3;
// They get no homes if those whose turns are longer than this have such a share of the load. Those compute on
// several cores at once, and the others' threads could not get out of their way.
constexpr double kLongestThreadedTurn = 400e-6;
constexpr double kMostInLongTurns = 0.25;
// A single core also runs a request's parallel calls one after another, so it takes less.
constexpr double kMostOnOneCore = 0.3;
// Under this load nearly every message wakes an idle core anyway. So a third core costs nothing, if the host
// has one to spare, and it lets a request's calls run side by side.
constexpr double kLightLoad = 0.8;
constexpr size_t kCoresAtLightLoad = 3;
// A core with more load than this cannot wait for the plans that a change otherwise needs.
constexpr double kFull = 0.9;
// A process gets a further core when it comes within this much of filling those that it has.
constexpr double kSlack = 0.45;
// The same work costs less on fewer cores: this share less on one than on two, half of that less on two than
// on three, and so on.
constexpr double kSaving = 0.3;
// A smaller hearth must have this much more to spare.
constexpr double kMargin = 0.05;
// A load under this share of the last plan's is still falling. If it is only pausing, it must find its cores.
// So the hearth does not shrink, and on a wide one nobody moves: idle processes' loads say nothing of their
// work.
constexpr double kFalling = 0.8;
// The hearth changes when so many plans in a row have called for it.
constexpr int kPatience = 3;
// A mesh has this many processes for each core, none with more than this load, and leaves other work at most
// this share of the cores.
constexpr size_t kFewestInMesh = 2;
constexpr double kLargestInMesh = 1.2;
constexpr double kMostOtherWork = 1.0 / 6;
// With longer turns than this, homes save a mesh too little to make up for its queues, unless it is threaded.
constexpr double kLongestTurnInMesh = 100e-6;
// The core that stays out is a large part of a small host. So a hearth must have this many cores to be
// overfilled, and this many before its processes may no longer leave for that core.
constexpr size_t kSmallestToOverfill = 3;
constexpr size_t kSmallestToConfine = 6;
// A smaller one takes that core too when its load would fill this much of the others, until it would fill
// less than the next.
constexpr double kTakesLastCore = 0.85;
constexpr double kKeepsLastCore = 0.75;
// A threaded mesh of any size does so at this share of those loads, since its homes are less even.
constexpr double kSoonerIfThreaded = 0.75;
// A crowd has this many processes for each core. Each finds the caches cold on any core, so all share the
// whole hearth, where a turn waits only if every core is busy. See journal/a-shared-hearth.md.
constexpr double kFewestInCrowd = 12;
// Such a hearth has this many idle cores for the square root of its load, and is never fuller than the next.
constexpr double kIdleForCrowd = 0.95;
constexpr double kFullestForCrowd = 0.8;
// A crowd keeps its way and its cores until it is off by this factor.
constexpr double kCrowdsLeeway = 1.15;
// A crowd is mostly on TCP if rings carry less than this share of its bytes. Homes then save too little to
// make up for an unused core. See journal/placement-trials.md.
constexpr double kMostlyOnTcp = 0.6;
// So other work, which includes its processes that have no rings, gets this much of the core that stays out.
constexpr double kLentToOtherWork = 0.75;
// Cores whose loads or idle shares differ by less than this count as equal.
constexpr double kEven = 0.12;
// Other work that takes this much of a core has not made way for the hearth.
constexpr double kOccupied = 0.35;

using Loads = std::map<uint32_t, double>;  // by core

double total_load(const std::vector<Dweller>& dwellers) {
  return std::accumulate(dwellers.begin(), dwellers.end(), 0.0,
                         [](double sum, const Dweller& dweller) { return sum + dweller.load; });
}

size_t cores_for(const Dweller& dweller) {
  return static_cast<size_t>(std::ceil(dweller.load + kSlack));
}

// The length of the turn that a waiting one finds ahead of it. A process counts in step with its load.
double typical_turn(const std::vector<Dweller>& dwellers) {
  double sum = 0;
  for (const Dweller& dweller : dwellers) {
    const double turn = dweller.load / std::max(dweller.turn_rate, 1.0);
    sum += dweller.load * std::clamp(turn, kShortestTurn, kLongestTurn);
  }
  return sum > 0 ? sum / total_load(dwellers) : kShortestTurn;
}

double threaded_load(const std::vector<Dweller>& dwellers, double shortest_turn = 0) {
  double load = 0;
  for (const Dweller& dweller : dwellers)
    load += dweller.is_threaded && dweller.load > shortest_turn * dweller.turn_rate ? dweller.load : 0;
  return load;
}

bool is_mostly_threaded(const std::vector<Dweller>& dwellers) {
  return 2 * threaded_load(dwellers) > total_load(dwellers);
}

// A process counts in step with its load. Threaded ones gain from a home whatever carries their bytes.
double ring_share(const std::vector<Dweller>& dwellers) {
  double on_tcp = 0;
  for (const Dweller& dweller : dwellers)
    on_tcp += dweller.is_threaded ? 0 : dweller.load * (1 - dweller.ring_share);
  return on_tcp > 0 ? 1 - on_tcp / total_load(dwellers) : 1;
}

// The share of each core that may be filled. At a share of b, a turn waits for b / (1 - b) others.
double busy_share(const std::vector<Dweller>& dwellers, size_t host_cores) {
  const double for_cores = std::min(kCoresForMeanWait / static_cast<double>(host_cores), 1.0);
  const double for_rings = std::min(ring_share(dwellers) / kRingShareForMeanWait, 1.0);
  const double wait = std::max(kMeanWait * for_cores * for_rings * for_rings, kLeastMeanWait);
  return std::min(wait / (wait + typical_turn(dwellers)), is_mostly_threaded(dwellers) ? kThreadedShare : 1);
}

size_t hearth_size_for(double load, double busy, size_t available) {
  if (load <= kMostOnOneCore) return 1;
  const size_t fewest = load < kLightLoad && available >= kCoresAtLightLoad ? kCoresAtLightLoad : 2;
  return std::max(fewest, static_cast<size_t>(std::ceil(load / busy)));
}

bool is_crowd(const std::vector<Dweller>& dwellers, size_t cores, double leeway = 1) {
  return leeway * static_cast<double>(dwellers.size()) >= kFewestInCrowd * static_cast<double>(cores) &&
         !is_mostly_threaded(dwellers);
}

bool is_mesh(const std::vector<Dweller>& dwellers, size_t cores, double free_cores) {
  return dwellers.size() >= kFewestInMesh * cores &&
         free_cores >= (1 - kMostOtherWork) * static_cast<double>(cores) &&
         std::ranges::all_of(dwellers, [](const Dweller& dweller) { return dweller.load <= kLargestInMesh; });
}

void add_load(Loads& loads, const Dweller& dweller) {
  for (const uint32_t core : dweller.home)
    loads[core] += dweller.load / static_cast<double>(dweller.home.size());
}

// Moves one process from the busiest core to the least busy, if that brings the two closer.
bool even_out(std::vector<Dweller>& dwellers, Loads& loads) {
  const auto [least, most] = std::ranges::minmax_element(loads, {}, &Loads::value_type::second);
  const double gap = most->second - least->second;
  Dweller* best = nullptr;
  double best_gap = gap - kEven;
  for (Dweller& dweller : dwellers) {
    if (dweller.home.size() != 1 || dweller.home[0] != most->first) continue;
    const double new_gap = std::abs(gap - 2 * dweller.load);
    if (new_gap < best_gap || (best == nullptr && gap > 2 * kEven && new_gap < gap)) {
      best = &dweller;
      best_gap = new_gap;
    }
  }
  if (best == nullptr) return false;
  best->home[0] = least->first;
  most->second -= best->load;
  least->second += best->load;
  return true;
}

// Gives every process a home in `hearth`, changing few. Returns the load of the busiest core.
double settle(std::vector<Dweller>& dwellers, std::span<const uint32_t> hearth) {
  Loads loads;
  for (const uint32_t core : hearth) loads[core] = 0;
  std::vector<Dweller*> homeless;
  const auto width = [&](const Dweller& dweller) { return std::min(cores_for(dweller), hearth.size()); };
  for (Dweller& dweller : dwellers) {
    const bool keeps = dweller.home.size() == width(dweller) &&
                       std::ranges::all_of(dweller.home, [&](uint32_t core) { return loads.contains(core); });
    keeps ? add_load(loads, dweller) : homeless.push_back(&dweller);
  }
  std::ranges::sort(homeless, std::greater{}, &Dweller::load);
  for (Dweller* dweller : homeless) {
    dweller->home.assign(hearth.begin(), hearth.end());
    std::ranges::stable_sort(dweller->home, {}, [&](uint32_t core) { return loads[core]; });
    dweller->home.resize(width(*dweller));
    add_load(loads, *dweller);
  }
  // The bound keeps a plan's cost in step with the number of processes. The next plan carries on.
  constexpr int kMostMoves = 32;
  for (int moves = 0; moves < kMostMoves && even_out(dwellers, loads);) ++moves;
  return std::ranges::max_element(loads, {}, &Loads::value_type::second)->second;
}

}  // namespace

Planner::Planner(std::vector<uint32_t> cores, std::span<const Dweller> settled) : cores_(std::move(cores)) {
  std::ranges::copy_if(cores_, std::back_inserter(hearth_), [&](uint32_t core) {
    return std::ranges::any_of(
        settled, [core](const Dweller& each) { return std::ranges::count(each.home, core) > 0; });
  });
}

void Planner::plan(std::vector<Dweller>& dwellers, std::span<const double> idle) {
  const double load = total_load(dwellers);
  wide_load_ *= kFalling;
  if (load < kFalling * wide_load_) return;
  const double free_cores = std::accumulate(cores_.begin(), cores_.end(), load,
                                            [&](double sum, uint32_t core) { return sum + idle[core]; });
  const bool computes = threaded_load(dwellers, kLongestThreadedTurn) > kMostInLongTurns * load;
  const bool is_crowd_on_tcp = is_crowd(dwellers, cores_.size()) && ring_share(dwellers) < kMostlyOnTcp;
  const double lent = is_crowd_on_tcp ? kLentToOtherWork : 0;
  size_t most = computes ? 0 : std::clamp<size_t>(std::lround(free_cores + lent), 1, cores_.size()) - 1;
  const size_t needed = hearth_size_for(load, busy_share(dwellers, cores_.size()), most);
  const bool has_short_turns = typical_turn(dwellers) <= kLongestTurnInMesh;
  const bool may_overfill = most >= kSmallestToOverfill && is_mesh(dwellers, cores_.size(), free_cores) &&
                            (has_short_turns || is_mostly_threaded(dwellers));

  const bool gathers = has_short_turns && !is_mostly_threaded(dwellers);
  const bool is_short = may_overfill && gathers && needed > most;
  const double full = (hearth_.size() > most ? kKeepsLastCore : kTakesLastCore) * static_cast<double>(most);
  const bool takes_all = is_short && (most < kSmallestToConfine || is_crowd_on_tcp) && load > full;
  if (takes_all || (may_overfill && !gathers && load > kSoonerIfThreaded * full)) ++most;
  // A second core stays out for the agent.
  const size_t wanted = gathers ? needed : std::max(needed + 1, std::min(most, dwellers.size() + 1)) - 1;
  if (load < kFalling * std::exchange(last_load_, load)) roomy_plans_ = 0;

  leave_occupied_core(dwellers, idle);
  if (hearth_.size() > most) hearth_.resize(most);
  if (share_hearth(dwellers, idle, most)) return;
  if (!gathers) tight_plans_ = kPatience;
  const bool has_room =
      (may_overfill || needed <= most) && grow_and_settle(dwellers, idle, std::min(wanted, most), most);
  is_overfull_ = takes_all || (is_short && hearth_.size() >= kSmallestToConfine);
  wide_load_ = (has_room || may_overfill) && !gathers ? load : 0;
  if (has_room || may_overfill) {
    if (gathers) shrink_if_roomy(dwellers);
    return;
  }
  hearth_.clear();
  for (Dweller& dweller : dwellers) dweller.home.clear();
}

// False unless they are a crowd, and fit in `most` cores.
bool Planner::share_hearth(std::vector<Dweller>& dwellers, std::span<const double> idle, size_t most) {
  const double load = total_load(dwellers);
  const double leeway = is_shared_ ? kCrowdsLeeway : 1;
  is_shared_ = is_crowd(dwellers, cores_.size(), leeway) &&
               load < leeway * kFullestForCrowd * static_cast<double>(most);
  if (!is_shared_) return false;
  const auto size_for = [most](double some) {
    return std::min(1 + static_cast<size_t>(some + kIdleForCrowd * std::sqrt(some)), most);
  };
  while (hearth_.size() < size_for(load)) add_core(idle);
  roomy_plans_ = size_for(kCrowdsLeeway * load) < hearth_.size() ? roomy_plans_ + 1 : 0;
  if (roomy_plans_ >= kPatience) hearth_.pop_back();
  for (Dweller& dweller : dwellers) dweller.home = hearth_;
  is_overfull_ = false;
  wide_load_ = 0;
  return true;
}

// False if a core is still full when the hearth has `most`.
bool Planner::grow_and_settle(std::vector<Dweller>& dwellers, std::span<const double> idle, size_t wanted,
                              size_t most) {
  tight_plans_ = wanted > hearth_.size() ? tight_plans_ + 1 : 0;
  if (tight_plans_ >= kPatience || total_load(dwellers) >= kFull * static_cast<double>(hearth_.size())) {
    while (hearth_.size() < wanted) add_core(idle);
  }
  while (settle(dwellers, hearth_) > kFull) {
    if (hearth_.size() == most) return false;
    add_core(idle);
  }
  return true;
}

// The kernel moves other work off a busy core by itself, unless that work is pinned there too.
void Planner::leave_occupied_core(const std::vector<Dweller>& dwellers, std::span<const double> idle) {
  Loads ours;
  for (const Dweller& dweller : dwellers) add_load(ours, dweller);
  const auto occupied =
      std::ranges::find_if(hearth_, [&](uint32_t core) { return 1 - idle[core] - ours[core] > kOccupied; });
  occupied_plans_ = occupied == hearth_.end() ? 0 : occupied_plans_ + 1;
  if (occupied_plans_ < kPatience) return;
  occupied_plans_ = 0;
  hearth_.erase(occupied);
}

void Planner::add_core(std::span<const double> idle) {
  uint32_t best = 0;
  double best_idle = -1;
  for (const uint32_t core : cores_) {
    if (idle[core] <= best_idle + kEven || std::ranges::count(hearth_, core) > 0) continue;
    best = core;
    best_idle = idle[core];
  }
  hearth_.push_back(best);
  roomy_plans_ = tight_plans_ = 0;
}

void Planner::shrink_if_roomy(std::vector<Dweller>& dwellers) {
  const size_t smaller = hearth_.size() - 1;
  if (smaller == 0) return;
  const double cheaper = 1 - kSaving / static_cast<double>(smaller);
  const double load = cheaper * total_load(dwellers);
  size_t size = hearth_size_for(load + kMargin, busy_share(dwellers, cores_.size()), hearth_.size());
  roomy_plans_ = size <= smaller ? roomy_plans_ + 1 : 0;
  if (roomy_plans_ < kPatience) return;
  roomy_plans_ = 0;
  // A few large processes may need more cores than their total load does, and they save little by sharing
  // one.
  for (; size <= smaller; ++size) {
    std::vector<Dweller> gathered = dwellers;
    if (settle(gathered, {hearth_.data(), size}) > kFull + kMargin) continue;
    dwellers = std::move(gathered);
    hearth_.resize(size);
    // The loads are smoothed, so they would show the saving only after the next plan had judged them.
    for (Dweller& dweller : dwellers) dweller.load *= cheaper;
    return;
  }
}

}  // namespace nearwire::agent
