// The scenarios in which something happens to Larkspur: its load jumps or ends, its readers stall, or its
// agent is killed.
#include <fmt/format.h>

#include "bench/mesh.hpp"
#include "lab/cgroup.hpp"
#include "larkspur/random.hpp"

namespace nearwire::bench {
namespace {

constexpr Seconds kSecond{1};

// Homes that never move could not follow a step, so the floor has none here.
Cases step(const Settings& settings) {
  return {relative_case(larkspur_subject(settings), settings, {}, [](Trial& trial) {
    trial.go_to(0.1);
    pause_for(trial.window() / 2);
    const Figures figures = trial.workload.measure_to_the_end([&] {
      trial.workload.set_load({.rate = trial.round.tcp.peak_rate});
      pause_for(kSecond);
    });
    return Rows{{"in the second after a step from 10% to 100% of TCP's peak", figures}};
  })};
}

// The time until the latency in a quarter of a second is within twice `usual_p99` again, or kLongestWait.
Seconds time_to_recover(Trial& trial, double usual_p99) {
  constexpr Seconds kLongestWait{10};
  const auto start = Clock::now();
  for (auto begun = start; begun - start < kLongestWait; begun = Clock::now()) {
    const Figures figures = trial.workload.measure(kSecond / 4);
    if (trial.kept_up(figures) && figures.at("p99_us") <= 2 * usual_p99) return begun - start;
  }
  return kLongestWait;
}

// A path that falls behind at three times TCP's peak is spared the burst.
Rows overload_and_recover(Trial& trial) {
  constexpr double kShare = 3;
  Rows rows{{load_label(0.75), trial.measure_at(0.75)}};
  if (trial.rig.uses(Carrier::kTcp)) return rows;
  const Figures usual = trial.measure_at(kShare);
  rows.emplace_back(load_label(kShare), usual);
  if (!trial.kept_up(usual)) return rows;

  trial.workload.set_load({.rate = 2 * kShare * trial.round.tcp.peak_rate});
  pause_for(kSecond);
  trial.workload.set_load({.rate = kShare * trial.round.tcp.peak_rate});
  const Seconds recovery = time_to_recover(trial, usual.at("p99_us"));
  Figures after = trial.measure();
  after["recovery_seconds"] = recovery.count();
  rows.emplace_back(load_label(kShare) + ", after a second at twice that", after);
  return rows;
}

Cases overload(const Settings& settings) {
  Case made = relative_case(larkspur_subject(settings), settings, {0.75}, overload_and_recover);
  made.paths = {"tcp", "nearwire", "floor"};
  return {made};
}

Rows restart_agents(Trial& trial) {
  constexpr int kKills = 10;
  constexpr double kShare = 1.1;
  const Figures usual = trial.measure_at(kShare);
  const Seconds gap = trial.window() / 4;
  Figures disturbed = trial.workload.measure_to_the_end([&] {
    for (int kill = 0; kill < kKills; ++kill) {
      trial.rig.nearwire({"lab", "kill-agent", "host0"});
      pause_for(gap);
    }
    trial.rig.nearwire({"agent", "reload", "--state-dir", trial.rig.lab().agent_folder({0})});
    pause_for(gap);
  });
  disturbed["p99_over_usual"] = disturbed.at("p99_us").get<double>() / usual.at("p99_us").get<double>();
  return {{load_label(kShare), usual},
          {load_label(kShare) + ", through ten agent kills and a reload", disturbed}};
}

Cases restarts(const Settings& settings) {
  Case made = relative_case(larkspur_subject(settings), settings, {}, restart_agents);
  made.paths = {"nearwire"};
  made.more_paths = {};
  return {made};
}

Figures measure_rest(const Rig& rig, Seconds time) {
  Meter meter(rig);
  pause_for(time);
  meter.stop();
  Figures figures{{"cgroup_cores", meter.figures({}).at("cgroup_cores")}};
  figures.update(memory_figures(rig));
  return figures;
}

Cases idle(const Settings& settings) {
  const Seconds rest(settings.seconds.value_or(30));
  Case made = plain_case(larkspur_subject(settings), settings, [=](Trial& trial) {
    Rows rows{{"at peak", memory_figures(trial.rig)}};
    trial.workload.drain();
    rows.emplace_back(fmt::format("idle for {:g} s", rest.count()), measure_rest(trial.rig, rest));
    rows.emplace_back("idle after that", measure_rest(trial.rig, std::min(rest, 4 * kSecond)));
    return rows;
  });
  made.paths = {"tcp", "nearwire"};
  return {made};
}

// Every tenth of a second a random half of the VMs stop reading.
Rows stall_readers(Trial& trial) {
  const Rig& rig = trial.rig;
  larkspur::Random random(trial.round.seed);
  const auto cgroup = [&](lab::Vm vm) { return lab::Cgroup(rig.lab().cgroup(vm.name())); };
  double most = 0;
  for (const auto start = Clock::now(); Clock::now() - start < 2 * trial.window();) {
    for (const lab::Vm vm : rig.lab().vms())
      random.below(2) == 0 ? cgroup(vm).begin_freeze() : cgroup(vm).thaw();
    pause_for(kSecond / 10);
    most = std::max(most, shared_mib(rig));
  }
  for (const lab::Vm vm : rig.lab().vms()) cgroup(vm).thaw();
  Figures figures = memory_figures(rig);
  figures["shared_mib"] = most;
  return {{"", figures}};
}

Cases memory(const Settings& settings) {
  Settings flood = settings;
  flood.concurrency = std::max<size_t>(1, settings.connections / 10);
  flood.mix = larkspur::Mix::kHeavy;
  flood.tail_share = 0.25;
  Cases cases{
      peak_case(larkspur_subject(settings, " at peak"), settings),
      plain_case(larkspur_subject(flood, " with large messages and slow readers"), flood, stall_readers)};
  for (Case& each : cases) each.paths = {"tcp", "nearwire"};
  return cases;
}

}  // namespace

std::vector<Scenario> mesh_event_scenarios() {
  return {
      {"step", "Larkspur in the second after a step from 10% to 100% of TCP's peak", step},
      {"overload", "Larkspur at three times TCP's peak, and its recovery from twice that", overload},
      {"restarts", "Larkspur at 1.1 times TCP's peak, through ten agent kills and a reload", restarts},
      {"idle", "CPU and memory of idle connections", idle},
      {"memory", "Shared memory at peak, and with every reader slow", memory},
  };
}

}  // namespace nearwire::bench
