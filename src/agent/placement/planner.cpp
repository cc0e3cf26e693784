#include "agent/placement/planner.hpp"

#include <algorithm>
#include <cmath>
#include <map>
#include <numeric>

namespace nearwire::agent {
namespace {

// A hearth of n cores takes a load of n * kFull - kSlack. A small one needs a larger share to spare for the
// same tail, as any queue with few servers does.
constexpr double kFull = 0.95;
constexpr double kSlack = 0.4;
// A single core also runs a request's parallel calls one after another, so it takes still less.
constexpr double kMostOnOneCore = 0.3;
// A smaller hearth must have this much more to spare, for this many plans in a row.
constexpr double kMargin = 0.05;
constexpr int kPatience = 3;
// Cores whose loads or idle shares differ by less than this count as equal.
constexpr double kEven = 0.12;
// Other work that takes this much of a core has not made way for the hearth.
constexpr double kOccupied = 0.35;

using Loads = std::map<uint32_t, double>;  // by core

double total_load(const std::vector<Dweller>& dwellers) {
  return std::accumulate(dwellers.begin(), dwellers.end(), 0.0,
                         [](double sum, const Dweller& dweller) { return sum + dweller.load; });
}

size_t cores_for(double load) {
  return static_cast<size_t>(std::ceil((load + kSlack) / kFull));
}

size_t hearth_size_for(double load) {
  return std::max<size_t>(cores_for(load), load > kMostOnOneCore ? 2 : 1);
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
  const auto width = [&](const Dweller& dweller) { return std::min(cores_for(dweller.load), hearth.size()); };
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

void Planner::plan(std::vector<Dweller>& dwellers, std::span<const double> idle) {
  const double load = total_load(dwellers);
  const double free_cores = std::accumulate(cores_.begin(), cores_.end(), load,
                                            [&](double sum, uint32_t core) { return sum + idle[core]; });
  // At least one core must stay idle, or gathering saves nothing.
  const size_t most = std::clamp<size_t>(std::lround(free_cores), 1, cores_.size()) - 1;
  const size_t needed = hearth_size_for(load);

  leave_occupied_core(dwellers, idle);
  if (hearth_.size() > most) hearth_.resize(most);
  while (hearth_.size() < std::min(needed, most)) add_core(idle);
  bool fits = needed <= hearth_.size();
  while (fits && settle(dwellers, hearth_) > kFull) {
    fits = hearth_.size() < most;
    if (fits) add_core(idle);
  }
  if (fits) return shrink_if_roomy(dwellers);
  hearth_.clear();
  for (Dweller& dweller : dwellers) dweller.home.clear();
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
  roomy_plans_ = 0;
}

void Planner::shrink_if_roomy(std::vector<Dweller>& dwellers) {
  const std::span<const uint32_t> smaller(hearth_.data(), hearth_.size() - 1);
  roomy_plans_ = hearth_size_for(total_load(dwellers) + kMargin) <= smaller.size() ? roomy_plans_ + 1 : 0;
  if (roomy_plans_ < kPatience) return;
  std::vector<Dweller> gathered = dwellers;
  if (settle(gathered, smaller) > kFull - kMargin) return;
  dwellers = std::move(gathered);
  hearth_.pop_back();
}

}  // namespace nearwire::agent
