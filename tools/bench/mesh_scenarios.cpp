// The scenarios that run Larkspur at a steady load.
#include "base/error.hpp"
#include "bench/mesh.hpp"
#include "bench/mover.hpp"
#include "bench/neighbours.hpp"
#include "bench/shop.hpp"

namespace nearwire::bench {

larkspur::Shape shape_of(const Settings& settings, uint64_t seed) {
  return {.seed = seed,
          .connections = settings.connections,
          .local_share = settings.local_share.value_or(larkspur::Shape{}.local_share),
          .mix = settings.mix,
          .tail_share = settings.tail_share,
          .work_us = settings.work_us,
          .workers = settings.workers,
          .lifetime = settings.lifetime,
          .shift = settings.shift,
          .timeout_ms = settings.timeout_ms};
}

Subject larkspur_subject(const Settings& settings, const std::string& detail) {
  const bool moving = settings.migrations.value_or(0) > 0;
  const bool crossing = moving || settings.local_share.value_or(1) < 1;
  const int hosts = settings.hosts.value_or(crossing ? 2 : 1);
  if (hosts == 1 && crossing) base::fail("migrations and a local share below 1 need at least 2 hosts");
  const auto start = [=](const Rig& rig, uint64_t seed) {
    return start_larkspur(rig, shape_of(settings, seed));
  };
  Subject subject{
      "Larkspur" + detail,  {.hosts = hosts, .vms = settings.vms}, start,
      settings.concurrency, {"tcp", "nearwire", "floor"},          {"tcp-homes", "nearwire-homes", "bare"}};
  if (settings.workers > 1 || settings.lifetime > 0 || settings.timeout_ms > 0) {
    // Bare queues have one process at each end, and never close.
    subject.paths = {"tcp", "nearwire"};
    subject.more_paths = {"tcp-homes"};
  } else if (!moving) {  // Sockmap would go on joining two VMs after they had parted.
    subject.paths.emplace_back("sockmap");
    subject.more_paths.emplace_back("sockmap-homes");
  }
  return subject;
}

namespace {

constexpr double kLightShare = 1.0 / 6;

// The floor cannot migrate, so its VMs stay where they are. That only lowers it.
Figures measure_while_moving(Trial& trial, const Settings& settings, Moves moves = {}) {
  moves.per_minute = trial.rig.uses(Carrier::kQueues) ? 0 : settings.migrations.value_or(0);
  moves.seed = trial.round.seed;
  if (moves.vms.empty()) moves.vms = trial.rig.lab().vms();
  Mover mover(trial.rig, moves);
  Figures figures = trial.measure();
  figures.update(mover.finish());
  return figures;
}

// In a closed loop, or at --rate.
Case peak_of(const Settings& settings, const std::string& detail, const Moves& moves = {}) {
  const std::string when = settings.rate > 0 ? "" : " at peak";
  return plain_case(larkspur_subject(settings, when + detail), settings, [=](Trial& trial) {
    settings.rate > 0 ? trial.go_to_rate(settings.rate) : trial.spread_homes();
    return Rows{{"", measure_while_moving(trial, settings, moves)}};
  });
}

Case loads_of(const Settings& settings, const std::string& detail, const std::vector<double>& percents) {
  const std::vector<double> shares = chosen_shares(settings, percents);
  return relative_case(larkspur_subject(settings, detail), settings, shares, [=](Trial& trial) {
    Rows rows;
    for (const double share : shares) {
      trial.go_to(share);
      rows.emplace_back(load_label(share), measure_while_moving(trial, settings));
    }
    return rows;
  });
}

Cases peak(const Settings& settings) {
  return {peak_of(settings, "")};
}

Cases load(const Settings& settings) {
  return {loads_of(settings, "", {2, 10, 40, 75})};
}

Cases mixes(Settings settings) {
  Cases cases;
  for (const char* mix : {"small", "heavy"}) {
    settings.mix = larkspur::kMixNames.at(mix);
    const std::string detail = fmt::format(" with the {} mix", mix);
    cases.push_back(loads_of(settings, detail, {40}));
    cases.push_back(peak_of(settings, detail));
  }
  return cases;
}

Cases work(Settings settings) {
  if (settings.work_us == 0) settings.work_us = 50;
  return {loads_of(settings, fmt::format(" with {} us of work a call", settings.work_us), {40})};
}

Cases large(Settings settings) {
  constexpr int kTimes = 4;
  settings.vms = std::min(250, settings.vms * kTimes);
  settings.connections *= kTimes;
  settings.concurrency *= kTimes;
  Case made = loads_of(settings, fmt::format(" with {} services", settings.vms), {40});
  made.rig.cores *= kTimes;
  return {made};
}

Cases locality(Settings settings) {
  constexpr double kSeconds = 6;
  settings.migrations = settings.migrations.value_or(60);
  settings.seconds = settings.seconds.value_or(kSeconds);
  Cases cases;
  for (const double share :
       settings.local_share ? std::vector{*settings.local_share} : std::vector{0.85, 0.5, 0.0}) {
    settings.local_share = share;
    const std::string detail = fmt::format(", {:g}% local, under migration", 100 * share);
    cases.push_back(loads_of(settings, detail + ",", {40}));
    cases.push_back(peak_of(settings, detail));
  }
  return cases;
}

Cases remote(Settings settings) {
  settings.local_share = 0;
  Cases cases{loads_of(settings, " with no local peer", {20, 75}), peak_of(settings, " with no local peer")};
  settings.local_share = 0.05;
  cases.push_back(loads_of(settings, " with 5% of calls local", {40}));
  cases.push_back(peak_of(settings, " with 5% of calls local"));
  for (Case& each : cases) each.paths = {"tcp", "nearwire"};
  return cases;
}

// Front ends and middle services have at least 600 connections each, in and out, at the usual size.
Cases migration(Settings settings) {
  constexpr double kSeconds = 8;
  settings.migrations = settings.migrations.value_or(120);
  settings.local_share = settings.local_share.value_or(1);
  settings.seconds = settings.seconds.value_or(kSeconds);
  Moves moves{.vms = {}, .time_returns = true};
  for (int number = std::max(1, settings.vms / 10); number < settings.vms * 6 / 10; ++number) {
    moves.vms.push_back({number});
  }
  Case made = peak_of(settings, " while its busiest VMs migrate", moves);
  made.paths = {"tcp", "nearwire"};
  return {made};
}

// Bisects between no load and the path's own peak.
Rows highest_load(Trial& trial) {
  const double bound = 3 * trial.round.tcp.loaded.at(kLightShare).at("p99_us").get<double>();
  Figures best{{"requests_per_second", 0}};
  double low = 0;
  double high = trial.rate_of(trial.measure());
  for (int step = 0; step < 5; ++step) {
    const double rate = (low + high) / 2;
    trial.go_to_rate(rate);
    const Figures figures = trial.measure();
    const bool within = trial.kept_up(figures) && figures.at("p99_us") <= bound;
    (within ? low : high) = rate;
    if (within) best = figures;
  }
  best["p99_bound_us"] = bound;
  return {{"", best}};
}

Cases bound(Settings settings) {
  settings.seconds = settings.seconds.value_or(2);
  return {needing_tcp_loaded(
      relative_case(larkspur_subject(settings, " at the highest load within the p99 bound"), settings,
                    {kLightShare}, highest_load))};
}

Cases curve(Settings settings) {
  settings.seconds = settings.seconds.value_or(2);
  const std::vector<double> shares =
      chosen_shares(settings, {5, 10, 25, 40, 60, 75, 90, 125, 150, 200, 250, 300, 400, 500, 600});
  std::vector<double> within_tcp = shares;
  std::erase_if(within_tcp, [](double share) { return share >= 1; });
  return {relative_case(larkspur_subject(settings), settings, within_tcp, [=](Trial& trial) {
    Rows rows;
    for (const double share : shares) {
      const Figures figures = trial.measure_at(share);
      if (!trial.kept_up(figures) && share >= 1) break;
      rows.emplace_back(load_label(share), figures);
    }
    return rows;
  })};
}

// Homes pay only while cores are idle, so the floor has none here.
Cases batch(const Settings& settings) {
  const double share = chosen_shares(settings, {40}).front();
  return {relative_case(larkspur_subject(settings, " beside a batch job on each core"), settings, {},
                        [=](Trial& trial) {
                          BatchJobs jobs(trial.rig);
                          trial.go_to(share);
                          jobs.progress();
                          Figures figures = trial.measure();
                          figures["batch_units_per_second"] = jobs.progress();
                          return Rows{{load_label(share), figures}};
                        })};
}

// So few cores take longer to use each connection a few times.
Case on_few_cores(Settings settings, size_t cores, const std::vector<double>& percents) {
  settings.warmup *= 3;
  Case made = loads_of(settings, cores == 1 ? " on one core" : fmt::format(" on {} cores", cores), percents);
  made.rig.cores = cores;
  return made;
}

Cases neighbours(const Settings& settings) {
  const Case quota = relative_case(
      larkspur_subject(settings, " under a quota of half the cores"), settings, {}, [](Trial& trial) {
        const Quota limit(trial.rig, "", static_cast<double>(trial.rig.cpus().size()) / 2);
        return Rows{{load_label(kLightShare), trial.measure_at(kLightShare)}};
      });
  return {batch(settings).front(), quota, on_few_cores(settings, 1, {50})};
}

// These are about 2% and 10% of what TCP can do on eight cores.
Cases small_hosts(const Settings& settings) {
  Cases cases{on_few_cores(settings, 1, {15}), on_few_cores(settings, 2, {40})};
  for (Case& each : cases) each.paths = {"tcp", "nearwire"};
  return cases;
}

}  // namespace

std::vector<Scenario> mesh_scenarios() {
  return {
      {"load", "Larkspur at 2, 10, 40 and 75% of TCP's peak", load},
      {"peak", "Larkspur in a closed loop, or at --rate", peak},
      {"mixes", "Larkspur with small messages and with heavy tails, at 40% and at peak", mixes},
      {"work", "Larkspur at 40% with 50 us of work for each call", work},
      {"large", "Larkspur at 40% with four times the services, connections and cores", large},
      {"locality", "Larkspur on 2 hosts with 85%, 50% and no local calls, under migration", locality},
      {"remote", "Larkspur on 2 hosts with no local calls or 5%, under load and at peak", remote},
      {"migration", "A busy VM's pause, and its time to return to rings", migration},
      {"bound", "Larkspur's highest load with p99 within 3 times TCP's at a sixth of its peak", bound},
      {"curve", "Larkspur's cores and latency as the load rises", curve},
      {"batch", "Larkspur at 40% beside a batch job on each core, and the jobs' progress", batch},
      {"neighbours", "Larkspur beside batch jobs, under a CPU quota and on one core", neighbours},
      {"small-hosts", "Larkspur on a lightly loaded host of one core, and of two", small_hosts},
  };
}

}  // namespace nearwire::bench
