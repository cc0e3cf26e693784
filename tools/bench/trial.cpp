#include "bench/trial.hpp"

#include <fmt/format.h>

#include <iostream>

#include "bench/cold_start.hpp"
#include "bench/homes.hpp"

namespace nearwire::bench {
namespace {

constexpr Seconds kUsualWindow{4};
constexpr Seconds kLongestWindow{12};
constexpr double kFewestRequests = 3000;  // in a window, so that 30 lie past its p99
constexpr Seconds kRamp{0.5};
constexpr Seconds kLongestObservation{600};

// At loads this light, queues are so short that homes may lengthen the tail a little.
constexpr double kLightShare = 0.1;
constexpr double kLightAllowance = 1.1;
// From this load on, fixed homes take every core.
constexpr double kFullShare = 0.6;

}  // namespace

Trial::Trial(const Rig& on, const Settings& settings, const Subject& subject, const Round& of)
    : rig(on),
      round(of),
      workload(subject.start(on, of.seed)),
      settings_(settings),
      concurrency_(subject.concurrency),
      fixed_homes_(subject.fixed_homes) {
  const bool open_loop_follows = round.tcp.peak_rate > 0 || settings.rate > 0;
  if (!settings.cold.value_or(true) || !open_loop_follows) warm_up({.concurrency = concurrency_});
}

void Trial::warm_up(const larkspur::Load& load) {
  warm_ = true;
  workload.set_load(load);
  if (settings_.cold.value_or(Seconds(settings_.warmup) >= kShortestColdStart)) {
    cold = watch_cold_start(rig, workload, Seconds(settings_.warmup), settings_.turns > 0);
  } else {
    pause_for(Seconds(settings_.warmup));
  }
  workload.await_requests(settings_.warmup_requests);
}

size_t Trial::cores() const {
  return rig.cpus_of(rig.vms().front()).size();
}

// The first homes change the services' costs, so they are dealt out a second time.
void Trial::deal_homes(size_t count) {
  homes_ = std::clamp<size_t>(settings_.homes.value_or(count), 1, cores());
  for (int deal = 0; deal < 2; ++deal) {
    std::vector<Seconds> weights = cpu_times(rig);
    pause_for(window() / 8);
    std::ranges::transform(cpu_times(rig), weights, weights.begin(), std::minus());
    give_homes(rig, weights, homes_, fixed_homes_);
  }
}

void Trial::spread_homes() {
  if (rig.path().homes) deal_homes(cores());
}

void Trial::go_to_peak() {
  rate_ = 0;
  workload.drain();
  workload.set_load({.concurrency = concurrency_});
  pause_for(Seconds(settings_.settle));
  spread_homes();
}

void Trial::go_to_rate(double rate) {
  rate_ = rate;
  if (!warm_) return warm_up({.rate = rate});
  workload.drain();
  if (std::exchange(homes_, 0) > 0) give_homes(rig, cpu_times(rig), 0, fixed_homes_);
  const Seconds ramp = std::min(kRamp, Seconds(settings_.settle));
  workload.set_load({.rate = rate, .ramp = ramp.count()});
  pause_for(ramp + Seconds(settings_.settle));
}

void Trial::go_to(double share) {
  go_to_rate(share * round.tcp.peak_rate);
  if (!rig.path().homes) return;
  if (fixed_homes_) return deal_homes(share < kFullShare ? cores() * 3 / 4 : cores());
  if (!round.tcp.loaded.contains(share)) return;
  const double tcp_p99 = round.tcp.loaded.at(share).value("p99_us", 0.0);
  find_homes(tcp_p99 * (share <= kLightShare ? kLightAllowance : 1));
}

// Tries more and more homes, from a number that is surely too few, until a short measurement is within the
// bound. One more than the cores that the load took without homes is surely enough: a longer tail there is
// noise.
void Trial::find_homes(double p99_bound) {
  constexpr double kMostThatHomesSave = 0.5;
  const Seconds probe = window() / 2;
  std::vector<Seconds> weights = cpu_times(rig);
  const double cores =
      workload.measure(probe / 4).at("cgroup_cores").get<double>() / rig.shape().loaded_hosts();
  std::ranges::transform(cpu_times(rig), weights, weights.begin(), std::minus());

  const size_t all = this->cores();
  const auto fewest = static_cast<size_t>(std::ceil(cores * (1 - kMostThatHomesSave)));
  const size_t most = std::min(all, static_cast<size_t>(std::ceil(cores)) + 1);
  for (homes_ = std::clamp<size_t>(settings_.homes.value_or(fewest), 1, all);; ++homes_) {
    workload.drain();
    give_homes(rig, weights, homes_);
    workload.set_load({.rate = rate_});
    pause_for(probe / 4);
    if (settings_.homes || homes_ >= most) return;
    const Figures figures = workload.measure(probe);
    if (kept_up(figures) && figures.value("p99_us", 0.0) <= p99_bound) return;
  }
}

Seconds Trial::window() const {
  if (settings_.seconds) return Seconds(*settings_.seconds);
  return rate_ > 0 ? std::clamp(Seconds(kFewestRequests / rate_), kUsualWindow, kLongestWindow)
                   : kUsualWindow;
}

Figures Trial::measure() {
  if (!warm_) warm_up({.concurrency = concurrency_});
  Figures figures =
      settings_.turns > 0 ? workload.measure_in_turns(window(), settings_.turns) : workload.measure(window());
  if (homes_ > 0) figures["homes"] = homes_;
  if (!settings_.observe.empty()) {
    Process observer("--observe", {"env", "BENCH_PATH=" + rig.path().name, "sh", "-c", settings_.observe});
    std::cerr << observer.finish(kLongestObservation) << observer.errors();
  }
  return figures;
}

double Trial::rate_of(const Figures& figures) const {
  return figures.value("requests_per_second", 0.0) / rig.shape().loaded_hosts();
}

bool Trial::kept_up(const Figures& figures) const {
  return rate_of(figures) > 0.9 * rate_;
}

Case plain_case(const Subject& subject, const Settings& settings, const Steps& steps) {
  const auto run = [=](const Rig& rig, const Round& round) {
    Trial trial(rig, settings, subject, round);
    Rows rows = steps(trial);
    // The homes that the benchmark gives come after the cold start.
    if (!rows.empty() && !rig.path().homes) rows.front().second.update(trial.cold);
    trial.workload.finish();
    return rows;
  };
  return {subject.name, subject.rig, subject.paths, run, subject.more_paths};
}

Case relative_case(const Subject& subject, const Settings& settings, const std::vector<double>& shares,
                   const Steps& steps) {
  Case made = plain_case(subject, settings, steps);
  made.yardstick = [=](const Rig& rig, uint64_t seed, bool homes) {
    Round round{.seed = seed, .tcp = {}};
    if (settings.tcp_peak && (!homes || shares.empty())) return Yardstick{*settings.tcp_peak, {}};
    Settings warm = settings;
    warm.cold = false;
    if (subject.tcp_is_soon_warm) warm.warmup = std::min(warm.warmup, Settings{}.warmup);
    Trial trial(rig, warm, subject, round);
    round.tcp.peak_rate =
        settings.tcp_peak.value_or(trial.rate_of(trial.workload.measure(trial.window() / 2)));
    for (const double share : homes ? shares : std::vector<double>{}) {
      trial.go_to(share);
      round.tcp.loaded[share] = trial.workload.measure(trial.window() / 2);
    }
    trial.workload.finish();
    return round.tcp;
  };
  return made;
}

Case needing_tcp_loaded(Case relative) {
  relative.yardstick = [measure = relative.yardstick](const Rig& rig, uint64_t seed, bool /*homes*/) {
    return measure(rig, seed, true);
  };
  return relative;
}

std::vector<double> chosen_shares(const Settings& settings, const std::vector<double>& percents) {
  std::vector<double> shares = settings.loads.empty() ? percents : settings.loads;
  for (double& share : shares) share /= 100;
  return shares;
}

std::string load_label(double share) {
  return fmt::format("at {:.4g}% of TCP's peak", 100 * share);
}

Rows loads_and_peak(Trial& trial, const Settings& settings, const std::function<Figures()>& measure) {
  Rows rows;
  for (const double share : chosen_shares(settings, {40})) {
    trial.go_to(share);
    rows.emplace_back(load_label(share), measure());
  }
  if (!settings.loads.empty()) return rows;
  trial.go_to_peak();
  rows.emplace_back("at peak", measure());
  return rows;
}

Case peak_case(const Subject& subject, const Settings& settings) {
  return plain_case(subject, settings, [](Trial& trial) { return Rows{{"", trial.measure()}}; });
}

Case load_case(const Subject& subject, const Settings& settings, const std::vector<double>& percents) {
  const std::vector<double> shares = chosen_shares(settings, percents);
  return relative_case(subject, settings, shares, [=](Trial& trial) {
    Rows rows;
    for (const double share : shares) rows.emplace_back(load_label(share), trial.measure_at(share));
    return rows;
  });
}

}  // namespace nearwire::bench
