#include "agent/placement/planner.hpp"

#include <algorithm>
#include <cmath>
#include <map>
#include <numeric>
#include <utility>

namespace nearwire::agent {
namespace {

// The CPU time that a home saves a turn, in seconds, and so the rule's mean wait.
constexpr double kWakeUp = 30e-6;
// Guests count their own turns, so none is believed to be shorter or longer than these.
constexpr double kShortestTurn = kWakeUp / 2;
constexpr double kLongestTurn = 400e-6;
// The same work costs less on fewer cores. Its load goes with this power of their number.
constexpr double kCostOfSpreading = 0.25;
// The rule is applied to the highest load of late, which falls this share of the way to the present one at
// each plan. A load under half of it may only be pausing, and changes nothing.
constexpr double kFading = 0.1;
// A hearth stands until the load is beyond it by this factor, since a move empties caches.
constexpr double kLeeway = 1.1;
// With more processes than this, a request makes parallel calls, which single cores run one after another.
// TCP's do not queue on a light host. So there they need two cores, and turns that rings have made this
// short.
constexpr size_t kMostOnOneCore = 8;
constexpr double kShortTurn = 40e-6;
// A crowd has this many processes for each core. Single cores would double its tail, even within the rule.
constexpr size_t kFewestInCrowd = 12;
// No core is planned to be fuller than this, unless the host is full.
constexpr double kFull = 0.9;
// Threaded processes whose turns are too long to believe compute on several cores at once, and residents
// could not get out of their way. So nobody gets a home while they have this share of the load.
constexpr double kMostComputing = 0.25;
// A mesh has this many processes for each core, and leaves other work at most this share of the cores.
constexpr size_t kFewestInMesh = 2;
constexpr double kMostOtherWork = 1.0 / 6;
// With longer turns, single cores save a full host less than their unevenness costs, unless it is threaded.
constexpr double kLongestTurnOnFullHost = 100e-6;
// Cores whose loads or idle shares differ by less than this count as equal.
constexpr double kEven = 0.12;
// Other work that takes this much of a core, for so many plans, has not made way for the hearth.
constexpr double kOccupied = 0.35;
constexpr int kPatience = 3;

using Loads = std::map<uint32_t, double>;  // by core

// What the processes ask of a host, all together.
struct Demand {
  explicit Demand(const std::vector<Dweller>& dwellers) {
    double turns = 0;
    for (const Dweller& dweller : dwellers) {
      const double own = dweller.load / std::max(dweller.turn_rate, 1.0);
      load += dweller.load;
      turns += dweller.load * std::clamp(own, kShortestTurn, kLongestTurn);
      threaded += dweller.is_threaded ? dweller.load : 0;
      computing += dweller.is_threaded && own > kLongestTurn ? dweller.load : 0;
      largest = std::max(largest, dweller.load);
    }
    if (load > 0) turn = turns / load;
  }

  double load = 0;
  double threaded = 0;  // these three are parts of the load
  double computing = 0;
  double largest = 0;
  double turn = kShortestTurn;  // of the one that a waiting turn finds ahead of it
};

// The rule. A turn waits if all `width` cores of its home are busy, and then for 1 / (1 - busy) others.
bool keeps_the_tail(double busy, double turn, size_t width) {
  return kLeeway * busy < kFull && turn * std::pow(busy, width) / (1 - busy) <= kWakeUp;
}

double spreading(size_t cores) {
  return std::pow(cores, kCostOfSpreading);
}

// A process gets a further core when it would fill over half of the last.
size_t cores_for(const Dweller& dweller) {
  return static_cast<size_t>(std::ceil(dweller.load + kFull / 2));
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
// If `loops_share`, each process that is not threaded gets all of it.
double settle(std::vector<Dweller>& dwellers, std::span<const uint32_t> hearth, bool loops_share) {
  Loads loads;
  for (const uint32_t core : hearth) loads[core] = 0;
  std::vector<Dweller*> homeless;
  const auto width = [&](const Dweller& dweller) {
    return loops_share && !dweller.is_threaded ? hearth.size() : std::min(cores_for(dweller), hearth.size());
  };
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
  shape_.cores = hearth_.size();
}

void Planner::plan(std::vector<Dweller>& dwellers, std::span<const double> idle) {
  const Demand demand(dwellers);
  const double work = demand.load / spreading(hearth_.empty() ? cores_.size() : hearth_.size());
  highest_work_ = std::max(work, std::lerp(highest_work_, work, kFading));
  if (work < highest_work_ / 2) return;
  is_threaded_ = (is_threaded_ ? 4 : 2) * demand.threaded > demand.load;
  leave_occupied_core(dwellers, idle);
  shape_ = choose(dwellers, idle, work > 0 ? highest_work_ / work : 1);
  hearth_ = hearth_of(shape_.cores, idle);
  if (shape_.cores > 0 && !shape_.is_shared)
    return static_cast<void>(settle(dwellers, hearth_, shape_.loops_share));
  for (Dweller& dweller : dwellers) dweller.home = hearth_;
}

// `recent` is the highest load of late, over the present one.
Planner::Shape Planner::choose(const std::vector<Dweller>& dwellers, std::span<const double> idle,
                               double recent) const {
  const Demand demand(dwellers);
  const double free_cores = std::accumulate(cores_.begin(), cores_.end(), demand.load,
                                            [&](double sum, uint32_t core) { return sum + idle[core]; });
  const size_t most = std::clamp<size_t>(std::lround(free_cores), 1, cores_.size()) - 1;
  if (most == 0 || demand.computing > kMostComputing * demand.load) return {};
  const bool is_mesh = dwellers.size() >= kFewestInMesh * cores_.size() && demand.largest < 1 / kFull &&
                       free_cores >= (1 - kMostOtherWork) * static_cast<double>(cores_.size());

  // What the load would be in that shape, over the present one.
  const auto change = [&](Shape shape) {
    const size_t present = shape_.cores > 0 ? shape_.cores : cores_.size();
    return shape == shape_ ? 1 / kLeeway
                           : recent * std::min(spreading(shape.cores) / spreading(present), 1.0);
  };
  const auto load_in = [&](Shape shape) { return change(shape) * demand.load; };
  const auto has_room = [&](Shape shape) {
    std::vector<Dweller> moved = dwellers;
    return settle(moved, hearth_of(shape.cores, idle), shape.loops_share) <= kFull;
  };
  const auto fits = [&](Shape shape) {
    const double busy = load_in(shape) / static_cast<double>(shape.cores);
    return keeps_the_tail(busy, change(shape) * demand.turn, shape.is_shared ? shape.cores : 1) &&
           (shape.is_shared || (2 * busy <= 1 && has_room(shape)));
  };

  const Shape all{most + 1, false, !is_threaded_};
  const bool is_full = recent * demand.load * (1 + kWakeUp / demand.turn) >
                       static_cast<double>(all.cores) * (shape_ == all ? kFull : 1);
  if (is_threaded_) {
    const Shape spread{.cores = most, .loops_share = is_mesh};
    if (!(is_mesh && is_full) && has_room(spread)) return spread;
    return is_mesh ? all : Shape{};
  }
  // A loop that fills a core never has to be woken. So one or two of those leave nothing to save.
  if (demand.largest > kFull && 2 * demand.largest > kFull * demand.load) return {};
  if (is_mesh && is_full && demand.turn <= kLongestTurnOnFullHost) return all;
  const bool are_few = dwellers.size() <= kMostOnOneCore;
  const bool may_queue = dwellers.size() < kFewestInCrowd * cores_.size() &&
                         (are_few || demand.turn <= kShortTurn * std::max(demand.load, 1.0));
  for (Shape singles{are_few ? 1U : 2U}; may_queue && singles.cores <= most; ++singles.cores) {
    if (fits(singles)) return singles;
  }
  // A tenth of the CPU time is not worth a core.
  if (kWakeUp < demand.turn / 10) return {};
  for (Shape shared{most, true}; shared.cores <= most + (is_mesh ? 1 : 0); ++shared.cores) {
    if (fits(shared)) return shared;
  }
  return {};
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

// The oldest cores of the present hearth, and then the idlest of the others.
std::vector<uint32_t> Planner::hearth_of(size_t size, std::span<const double> idle) const {
  std::vector<uint32_t> hearth = hearth_;
  while (hearth.size() < size) {
    uint32_t best = 0;
    double best_idle = -1;
    for (const uint32_t core : cores_) {
      if (idle[core] <= best_idle + kEven || std::ranges::count(hearth, core) > 0) continue;
      best = core;
      best_idle = idle[core];
    }
    hearth.push_back(best);
  }
  hearth.resize(size);
  return hearth;
}

}  // namespace nearwire::agent
