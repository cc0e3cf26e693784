#include "advice/search.hpp"

#include <algorithm>
#include <cmath>
#include <numeric>
#include <optional>
#include <queue>
#include <random>

namespace nearwire::advice {
namespace {

constexpr int kRounds = 1000;
constexpr double kStepsForEachVm = 3000;
constexpr double kFewestSteps = 3e5;
constexpr double kMostSteps = 15e6;
constexpr double kFirstHeat = 1;
constexpr double kLastHeat = 0.005;
constexpr size_t kMostEvicted = 4;
constexpr int kCandidates = 3;  // for each choice of a VM to evict

// The best placement that has been met. Keeping it costs a constant time for each move.
class Best {
 public:
  explicit Best(const Problem& problem) : has_changed_(problem.vms.size()) {
    for (const Problem::Vm& vm : problem.vms) hosts_.push_back(vm.origin);
  }

  void note_move(Id vm) {
    if (!has_changed_[vm]) changed_.push_back(vm);
    has_changed_[vm] = true;
  }
  void note_gain(double gain, const Placement& placement) {
    if ((behind_ -= gain) <= 0) catch_up([&](Id vm) { hosts_[vm] = placement.host_of(vm); });
  }
  void restore(Placement& placement) {
    catch_up([&](Id vm) {
      placement.take_out(vm);
      placement.put(vm, hosts_[vm]);
    });
  }

 private:
  void catch_up(const auto& settle) {
    for (const Id vm : changed_) settle(vm), has_changed_[vm] = false;
    changed_.clear();
    behind_ = 0;
  }

  std::vector<Id> hosts_;
  std::vector<bool> has_changed_;
  std::vector<Id> changed_;
  double behind_ = 0;  // how much less the present placement is worth
};

class Annealer {
 public:
  Annealer(const Problem& problem, size_t most_moves)
      : problem_(problem), most_moves_(std::min(most_moves, problem.vms.size())), placement_(problem) {
    double all = 0;
    for (const Problem::Group& group : problem.groups) {
      double sum = 0;
      std::vector<double>& sums = running_worths_.emplace_back();
      for (const Problem::Partner& partner : group.partners) sums.push_back(sum += partner.worth);
      all += sum;
    }
    std::vector<double> odds;
    for (Id vm = 0; vm < problem.vms.size(); ++vm)
      odds.push_back(problem.vms[vm].is_pinned || stake_of(vm) == 0 ? 0 : std::sqrt(stake_of(vm)));
    const auto talkers = static_cast<double>(std::ssize(odds) - std::ranges::count(odds, 0));
    if (talkers == 0) return;
    const double tickets = 4 * talkers / std::reduce(odds.begin(), odds.end());
    for (Id vm = 0; vm < odds.size(); ++vm)
      lottery_.insert(lottery_.end(), static_cast<size_t>(std::ceil(odds[vm] * tickets)), vm);
    usual_stake_ = all / talkers;
    price_ = least_price_ = usual_stake_ * 1e-4;
  }

  Placement run(const Search& search) && {
    if (lottery_.empty() || most_moves_ == 0) return std::move(placement_);
    const auto at_stake = static_cast<double>(std::min(std::ssize(problem_.vms), 2 * most_moves_));
    const double usual = std::clamp(kStepsForEachVm * at_stake, kFewestSteps, kMostSteps);
    const auto steps = static_cast<int64_t>(std::ceil(search.effort * usual / kRounds));
    take_best_first();
    for (int round = 1; round <= kRounds; ++round) {
      const double share = static_cast<double>(round) / kRounds;
      const double spare = take_steps(steps, kFirstHeat * std::pow(kLastHeat / kFirstHeat, share));
      // A price on each move keeps a few to spare, so that a better move can take a worse one's place.
      const bool is_tight =
          most_moves_ < std::ssize(problem_.vms) && spare < 0.5 + 0.01 * static_cast<double>(most_moves_);
      price_ = std::max(is_tight ? price_ * 1.1 : price_ / 1.1, least_price_);
      if (search.progress) search.progress(share);
    }
    for (; price_ > least_price_; price_ = std::max(price_ / 1.3, least_price_)) take_steps(steps, 0);
    best_.restore(placement_);
    moves_ = 0;
    for (Id vm = 0; vm < problem_.vms.size(); ++vm) moves_ += is_away(vm, placement_.host_of(vm));
    take_best_first();
    price_ = least_price_;
    for (int round = 0; round < kRounds / 50; ++round) take_steps(steps, 0);
    for (int64_t before = -1; before != moves_;) {
      before = moves_;
      for (Id vm = 0; vm < problem_.vms.size(); ++vm) try_move(vm, problem_.vms[vm].origin, least_price_ / 2);
    }
    return std::move(placement_);
  }

 private:
  // The most that the VM can add.
  [[nodiscard]] double stake_of(Id vm) const {
    const Id group = problem_.vms[vm].group;
    const std::vector<double>& sums = running_worths_[group];
    return sums.empty() ? 0 : sums.back() / static_cast<double>(problem_.groups[group].vms.size());
  }

  double fraction() { return (static_cast<double>(random_() >> 11) + 0.5) * 0x1p-53; }
  Id any_of(const std::vector<Id>& ids) { return ids[(random_() >> 32) * ids.size() >> 32]; }

  Id host_of_a_partner(Id vm) {
    const Id group = problem_.vms[vm].group;
    const std::vector<double>& sums = running_worths_[group];
    if (sums.empty()) return any_host_for(vm);
    const auto chosen = std::ranges::lower_bound(sums, fraction() * sums.back()) - sums.begin();
    return placement_.host_of(any_of(problem_.groups[problem_.groups[group].partners[chosen].group].vms));
  }

  Id any_host_for(Id vm) { return any_of(problem_.zones[problem_.services[problem_.vms[vm].service].zone]); }

  [[nodiscard]] int is_away(Id vm, Id host) const { return problem_.vms[vm].origin != host ? 1 : 0; }
  [[nodiscard]] double value_at(Id vm, Id host) const {
    return placement_.gain(vm, host) - price_ * is_away(vm, host);
  }
  [[nodiscard]] double value_now(Id vm) const {
    return placement_.contribution(vm) - price_ * is_away(vm, placement_.host_of(vm));
  }

  // What the VM's best move to a partner would add, and that host.
  std::pair<double, Id> best_move_of(Id vm) {
    std::pair best(value_now(vm), placement_.host_of(vm));
    for (int tried = 0; tried < 8; ++tried) {
      const Id host = host_of_a_partner(vm);
      if (host != best.second && host != placement_.host_of(vm) && placement_.is_allowed(vm, host))
        best = std::max(best, {value_at(vm, host), host});
    }
    return {best.first - value_now(vm), best.second};
  }

  // Random steps would seldom meet the few best moves of a large fleet. A move that must evict others comes
  // up again with its gain divided among them. This leaves the price at what the last move added.
  void take_best_first() {
    std::priority_queue<std::tuple<double, Id, size_t>> queue;  // the gain of each of so many moves
    price_ = least_price_;
    for (Id vm = 0; vm < problem_.vms.size(); ++vm) queue.emplace(best_move_of(vm).first, vm, 1);
    while (!queue.empty() && moves_ < most_moves_) {
      const auto [expected, vm, moves] = queue.top();
      queue.pop();
      price_ = least_price_;
      const auto [gain, host] = best_move_of(vm);
      const double each = gain / static_cast<double>(moves);
      if (each <= least_price_) continue;
      if (each < 0.9 * expected) {
        queue.emplace(each, vm, moves);
        continue;
      }
      price_ = std::max(0.9 * each, least_price_);
      try_move(vm, host, 0);
      if (placement_.host_of(vm) != host && moves <= kMostEvicted)
        queue.emplace(gain / static_cast<double>(moves + 1), vm, moves + 1);
    }
    if (moves_ < most_moves_) price_ = least_price_;
  }

  // Returns how many moves were to spare on average.
  double take_steps(int64_t steps, double heat) {
    int64_t spare = 0;
    for (int64_t step = 0; step < steps; ++step, spare += most_moves_ - moves_) {
      const Id vm = any_of(lottery_);
      const double choice = fraction();
      const Id host = choice < 0.9    ? host_of_a_partner(vm)
                      : choice < 0.97 ? problem_.vms[vm].origin
                                      : any_host_for(vm);
      // Stakes differ a millionfold, so each VM has a temperature of its own.
      if (host != placement_.host_of(vm))
        try_move(vm, host, heat * std::sqrt(usual_stake_ * stake_of(vm)) * std::log(fraction()));
    }
    return static_cast<double>(spare) / static_cast<double>(steps);
  }

  // Moves the VM, and others that are in its way, if all that is worth at least `least`.
  void try_move(Id vm, Id host, double least) {
    const Id from = placement_.host_of(vm);
    if (host == from || !placement_.is_allowed(vm, host)) return;
    if (value_at(vm, host) - value_now(vm) < least) return;
    lifted_.clear();
    change_ = 0;
    const int64_t moves_before = moves_;
    lift(vm);
    while (!placement_.fits(vm, host) && lifted_.size() <= kMostEvicted) {
      const std::optional<Id> other = least_needed_on(host);
      if (!other) break;
      lift(*other);
    }
    size_t placed = 0;
    for (; placed < lifted_.size(); ++placed) {
      const Id next = lifted_[placed].vm;
      const std::optional<Id> to = placed == 0 ? host : best_host_for(next, from);
      if (!to || !placement_.fits(next, *to)) break;
      change_ += value_at(next, *to);
      moves_ += is_away(next, *to);
      placement_.put(next, *to);
    }
    if (placed == lifted_.size() && change_ >= least && moves_ <= most_moves_) {
      for (const Lifted& each : lifted_) best_.note_move(each.vm);
      return best_.note_gain(change_ + (price_ - least_price_) * static_cast<double>(moves_ - moves_before),
                             placement_);
    }
    while (placed > 0) placement_.take_out(lifted_[--placed].vm);
    for (const Lifted& each : lifted_) placement_.put(each.vm, each.from);
    moves_ = moves_before;
  }

  void lift(Id vm) {
    lifted_.push_back({vm, placement_.host_of(vm)});
    change_ -= value_now(vm);
    moves_ -= is_away(vm, placement_.host_of(vm));
    placement_.take_out(vm);
  }

  std::optional<Id> least_needed_on(Id host) {
    std::optional<Id> best;
    double least = INFINITY;
    for (int tried = 0; tried < kCandidates && !placement_.vms_on(host).empty(); ++tried) {
      const Id vm = any_of(placement_.vms_on(host));
      if (problem_.vms[vm].is_pinned) continue;
      if (const double value = value_now(vm); value < least) std::tie(best, least) = std::pair(vm, value);
    }
    return best;
  }

  std::optional<Id> best_host_for(Id vm, Id vacated) {
    std::optional<Id> best;
    double most = -INFINITY;
    for (const Id host : {vacated, problem_.vms[vm].origin, placement_.host_of(vm), host_of_a_partner(vm),
                          any_host_for(vm), any_host_for(vm)}) {
      if (!placement_.fits(vm, host) || !placement_.is_allowed(vm, host)) continue;
      if (const double value = value_at(vm, host); value > most)
        std::tie(best, most) = std::pair(host, value);
    }
    return best;
  }

  struct Lifted {
    Id vm;
    Id from;
  };

  const Problem& problem_;
  int64_t most_moves_;
  Placement placement_;
  Best best_{problem_};
  std::vector<std::vector<double>> running_worths_;  // of each group's partners
  std::vector<Id> lottery_;                          // of VMs. One with more at stake has more tickets
  std::mt19937_64 random_;
  double usual_stake_ = 0;
  double least_price_ = 0;
  double price_ = 0;  // of having one VM away from its origin
  int64_t moves_ = 0;
  // Of the move that is being tried.
  std::vector<Lifted> lifted_;
  double change_ = 0;
};

}  // namespace

Placement find_placement(const Problem& problem, const Search& search) {
  return Annealer(problem, search.most_moves).run(search);
}

}  // namespace nearwire::advice
