// Taking a workload through a trial: a warm-up, then loads that are set by what plain TCP can do. The warm-up
// is at the first of those loads or, with --cold=false, at its peak.
#pragma once

#include "bench/scenario.hpp"
#include "bench/workload.hpp"

namespace nearwire::bench {

// A workload, and what it takes to run it.
struct Subject {
  std::string name;
  RigShape rig;
  std::function<Workload(const Rig& rig, uint64_t seed)> start;
  size_t concurrency;  // requests in flight on each host at its peak
  Words paths{"tcp", "nearwire"};
  Words more_paths{};
  // Whether the paths with homes place it as Nearwire would, on a set share of the cores, with no search.
  bool fixed_homes = false;
  // Whether a long warm-up is only for Nearwire's sake, so that finding TCP's peak needs no more than the
  // usual.
  bool tcp_is_soon_warm = false;
};

class Trial {
 public:
  // Returns after the warm-up, with the closed loop still running. But a cold start that has TCP's peak or a
  // rate to go by waits for its first load.
  Trial(const Rig& on, const Settings& settings, const Subject& subject, const Round& of);

  // For the closed loop. On a path with homes, makes every core the home of some services.
  void spread_homes();
  // Goes back to the closed loop, with those homes.
  void go_to_peak();
  // Ramps an open loop up to so many requests a second on each host, and lets it settle.
  void go_to_rate(double rate);
  // The same for a share of TCP's peak. A path with homes gets them if the yardstick has a p99 for that
  // share.
  void go_to(double share);

  // How long a measurement lasts at the present load.
  Seconds window() const;
  Figures measure();
  Figures measure_at(double share) { return go_to(share), measure(); }
  // Whether nearly as many requests were answered as the open loop asked for.
  bool kept_up(const Figures& figures) const;
  // Requests a second on each host.
  double rate_of(const Figures& figures) const;

  const Rig& rig;
  const Round& round;
  Workload workload;
  Figures cold = Figures::object();  // of a cold start

 private:
  void warm_up(const larkspur::Load& load);
  void deal_homes(size_t count);
  void find_homes(double p99_bound);
  size_t cores() const;  // of each host

  const Settings& settings_;
  const size_t concurrency_;
  const bool fixed_homes_;
  bool warm_ = false;
  double rate_ = 0;   // of the open loop, if one is running
  size_t homes_ = 0;  // how many cores of each host are homes, if any are
};

using Steps = std::function<Rows(Trial& trial)>;

// A case that warms the subject up and takes the steps.
Case plain_case(const Subject& subject, const Settings& settings, const Steps& steps);
// The same for steps that need TCP's peak. TCP is also measured at each of `shares`, if a path has homes.
Case relative_case(const Subject& subject, const Settings& settings, const std::vector<double>& shares,
                   const Steps& steps);

// Makes a relative case measure TCP at its shares even if no path has homes.
Case needing_tcp_loaded(Case relative);

// The loads that --load gives, or else `percents`, as shares of TCP's peak.
std::vector<double> chosen_shares(const Settings& settings, const std::vector<double>& percents);
// Such as "at 40% of TCP's peak".
std::string load_label(double share);

// A row for each load that --load gives, or else one at 40% and one at peak.
Rows loads_and_peak(Trial& trial, const Settings& settings, const std::function<Figures()>& measure);

// One row in a closed loop.
Case peak_case(const Subject& subject, const Settings& settings);
// One row for each of the chosen shares.
Case load_case(const Subject& subject, const Settings& settings, const std::vector<double>& percents = {40});

}  // namespace nearwire::bench
