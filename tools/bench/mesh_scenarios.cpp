// The scenarios that run Larkspur.
#include <map>

#include "base/error.hpp"
#include "bench/mesh.hpp"
#include "bench/mover.hpp"
#include "bench/neighbours.hpp"
#include "bench/scenario.hpp"
#include "lab/cgroup.hpp"

namespace nearwire::bench {
namespace {

constexpr double kLightLoad = 1.0 / 6;  // of TCP's peak
constexpr double kSeconds = 4;
constexpr Seconds kSettling{0.5};

// A mesh whose connections have been through the warm-up, and that is still at peak load.
class WarmMesh : public Mesh {
 public:
  WarmMesh(const Rig& rig, const Settings& settings, uint64_t seed)
      : Mesh(rig, {.seed = seed,
                   .connections = settings.connections,
                   .local_share = settings.local_share.value_or(larkspur::Shape{}.local_share),
                   .tail_share = settings.tail_share}),
        window_(settings.seconds.value_or(kSeconds)) {
    set_load({.concurrency = settings.concurrency});
    pause_for(Seconds(settings.warmup));
  }

  void switch_to(double rate) {
    drain();
    set_load({.rate = rate});
    pause_for(kSettling);
  }

  Figures measure() { return Mesh::measure(window_); }
  Figures measure_at(double rate) { return switch_to(rate), measure(); }

 private:
  Seconds window_;
};

double rate_of(const Figures& figures, const Rig& rig) {
  return figures.value("requests_per_second", 0.0) / rig.lab().plan().hosts;
}

bool kept_up(const Figures& figures, const Rig& rig, double rate) {
  return rate_of(figures, rig) > 0.95 * rate;
}

// What plain TCP does with one seed's mesh, which sets the loads and bounds of every path in that round.
struct Yardstick {
  double peak_rate;
  double light_p99;
};

class Yardsticks {
 public:
  Yardstick get(Rig& rig, const Settings& settings, uint64_t seed) {
    if (!by_seed_.contains(seed)) {
      const Path path = rig.path();
      rig.use(Path::kTcp);
      WarmMesh mesh(rig, settings, seed);
      const double peak = rate_of(mesh.measure(), rig);
      by_seed_[seed] = {peak, mesh.measure_at(kLightLoad * peak).at("p99_us")};
      mesh.finish();
      rig.use(path);
    }
    return by_seed_[seed];
  }

 private:
  std::map<uint64_t, Yardstick> by_seed_;
};

using MeshTrial = std::function<Rows(const Rig& rig, WarmMesh& mesh, uint64_t seed)>;

Case mesh_case(std::string name, const Settings& settings, const MeshTrial& trial) {
  const bool moving = settings.migrations.value_or(0) > 0;
  const int hosts = settings.hosts.value_or(moving || settings.local_share.value_or(1) < 1 ? 2 : 1);
  if (hosts == 1 && (moving || settings.local_share.value_or(1) < 1)) {
    base::fail("migrations and a local share below 1 need at least 2 hosts");
  }
  // Sockmap would go on joining two VMs after they had parted.
  std::vector<Path> paths{Path::kTcp, Path::kNearwire};
  if (!moving) paths.push_back(Path::kSockmap);
  if (hosts == 1 && settings.vms <= 64) paths.push_back(Path::kBare);
  return {std::move(name), {.hosts = hosts, .vms = settings.vms}, paths, [=](Rig& rig, uint64_t seed) {
            WarmMesh mesh(rig, settings, seed);
            Rows rows = trial(rig, mesh, seed);
            mesh.finish();
            return rows;
          }};
}

// The same, for a trial whose loads are set by what TCP can do.
Case relative_case(std::string name, const Settings& settings,
                   const std::function<Rows(const Rig&, WarmMesh&, const Yardstick&)>& trial) {
  const auto yardsticks = std::make_shared<Yardsticks>();
  const auto current = std::make_shared<Yardstick>();
  Case made = mesh_case(std::move(name), settings,
                        [=](const Rig& rig, WarmMesh& mesh, uint64_t) { return trial(rig, mesh, *current); });
  made.trial = [=, inner = made.trial](Rig& rig, uint64_t seed) {
    *current = yardsticks->get(rig, settings, seed);
    return inner(rig, seed);
  };
  return made;
}

Case steady_case(std::string name, const Settings& settings, const Moves& moves = {}) {
  return mesh_case(std::move(name), settings, [=](const Rig& rig, WarmMesh& mesh, uint64_t seed) {
    if (settings.rate > 0) mesh.switch_to(settings.rate);
    Mover mover(rig, {.per_minute = settings.migrations.value_or(0),
                      .vms = moves.vms.empty() ? rig.lab().vms() : moves.vms,
                      .seed = seed,
                      .time_returns = moves.time_returns});
    Figures figures = mesh.measure();
    figures.update(mover.finish());
    return Rows{{"", figures}};
  });
}

Cases peak(const Settings& settings) {
  return {steady_case(settings.rate > 0 ? "Larkspur" : "Larkspur at peak", settings)};
}

Cases load(const Settings& settings) {
  return {relative_case("Larkspur", settings, [](const Rig&, WarmMesh& mesh, const Yardstick& tcp) {
    return Rows{{"at a sixth of TCP's peak", mesh.measure_at(kLightLoad * tcp.peak_rate)},
                {"at half of TCP's peak", mesh.measure_at(tcp.peak_rate / 2)}};
  })};
}

// Bisects between no load and the path's own peak.
Rows highest_load(const Rig& rig, WarmMesh& mesh, const Yardstick& tcp) {
  const double bound = 3 * tcp.light_p99;
  Figures best{{"requests_per_second", 0}};
  double low = 0;
  double high = rate_of(mesh.measure(), rig);
  for (int step = 0; step < 5; ++step) {
    const double rate = (low + high) / 2;
    const Figures figures = mesh.measure_at(rate);
    const bool within = kept_up(figures, rig, rate) && figures.at("p99_us") <= bound;
    (within ? low : high) = rate;
    if (within) best = figures;
  }
  best["p99_bound_us"] = bound;
  return {{"", best}};
}

Cases bound(Settings settings) {
  settings.seconds = settings.seconds.value_or(2);
  return {relative_case("Larkspur at the highest load within the p99 bound", settings, highest_load)};
}

Cases curve(Settings settings) {
  settings.seconds = settings.seconds.value_or(1.5);
  return {relative_case("Larkspur", settings, [](const Rig& rig, WarmMesh& mesh, const Yardstick& tcp) {
    Rows rows;
    for (const double times :
         {0.1, 0.25, 0.5, 0.7, 0.85, 1.0, 1.25, 1.5, 2.0, 2.5, 3.0, 3.5, 4.0, 5.0, 6.0, 8.0}) {
      const Figures figures = mesh.measure_at(times * tcp.peak_rate);
      if (!kept_up(figures, rig, times * tcp.peak_rate)) break;
      rows.emplace_back(fmt::format("at {}x TCP's peak", times), figures);
    }
    return rows;
  })};
}

Cases locality(Settings settings) {
  settings.migrations = settings.migrations.value_or(60);
  Cases cases;
  for (const double share :
       settings.local_share ? std::vector{*settings.local_share} : std::vector{0.85, 0.5, 0.0}) {
    settings.local_share = share;
    cases.push_back(
        steady_case(fmt::format("Larkspur, {:g}% local, under migration", 100 * share), settings));
  }
  return cases;
}

// Front ends and middle services have at least 600 connections each, in and out, at the usual size.
Cases migration(Settings settings) {
  settings.migrations = settings.migrations.value_or(120);
  settings.local_share = settings.local_share.value_or(1);
  settings.seconds = settings.seconds.value_or(2 * kSeconds);
  Moves moves{.vms = {}, .time_returns = true};
  for (int number = std::max(1, settings.vms / 10); number < settings.vms * 6 / 10; ++number) {
    moves.vms.push_back({number});
  }
  return {steady_case("Larkspur at peak while its busiest VMs migrate", settings, moves)};
}

Cases neighbours(const Settings& settings) {
  const auto scarce = [](const Rig& rig, WarmMesh& mesh, const Yardstick& tcp) {
    mesh.switch_to(kLightLoad * tcp.peak_rate);
    Rows rows;
    {
      const Hogs hogs(rig);
      pause_for(kSettling);
      rows.emplace_back("beside a CPU hog on each core", mesh.measure());
    }
    const Quota quota(rig, static_cast<double>(rig.cpus().size()) / 2);
    pause_for(kSettling);
    rows.emplace_back("under a quota of half the cores", mesh.measure());
    return rows;
  };
  Case one_core =
      relative_case("Larkspur on one core", settings, [](const Rig&, WarmMesh& mesh, const Yardstick& tcp) {
        return Rows{{"at half of TCP's peak", mesh.measure_at(tcp.peak_rate / 2)}};
      });
  one_core.rig.cores = 1;
  return {relative_case("Larkspur at a sixth of TCP's peak", settings, scarce), one_core};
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
  Case made = mesh_case("Larkspur", settings, [=](const Rig& rig, WarmMesh& mesh, uint64_t) {
    Rows rows{{"at peak", memory_figures(rig)}};
    mesh.drain();
    rows.emplace_back(fmt::format("idle for {:g} s", rest.count()), measure_rest(rig, rest));
    rows.emplace_back("idle after that", measure_rest(rig, Seconds(kSeconds)));
    return rows;
  });
  made.paths = {Path::kTcp, Path::kNearwire};
  return {made};
}

// Every tenth of a second a random half of the VMs stop reading.
Rows stall_readers(const Rig& rig, Seconds time, uint64_t seed) {
  larkspur::Random random(seed);
  const auto cgroup = [&](lab::Vm vm) { return lab::Cgroup(rig.lab().cgroup(vm.name())); };
  double most = 0;
  for (const auto start = Clock::now(); Clock::now() - start < time;) {
    for (const lab::Vm vm : rig.lab().vms())
      random.below(2) == 0 ? cgroup(vm).begin_freeze() : cgroup(vm).thaw();
    pause_for(Seconds(0.1));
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
  flood.tail_share = 0.25;
  Cases cases{steady_case("Larkspur at peak", settings),
              mesh_case("Larkspur with large messages and slow readers", flood,
                        [=](const Rig& rig, WarmMesh&, uint64_t seed) {
                          return stall_readers(rig, Seconds(settings.seconds.value_or(2 * kSeconds)), seed);
                        })};
  for (Case& each : cases) each.paths = {Path::kTcp, Path::kNearwire};
  return cases;
}

}  // namespace

std::vector<Scenario> mesh_scenarios() {
  return {
      {"peak", "Larkspur in a closed loop, or at --rate", peak},
      {"load", "Larkspur at a sixth and at half of TCP's peak", load},
      {"bound", "Larkspur's highest load with p99 within 3 times TCP's at a sixth of its peak", bound},
      {"curve", "Larkspur's latency as the load rises", curve},
      {"locality", "Larkspur on 2 hosts with 85%, 50% and no local calls, under migration", locality},
      {"migration", "A busy VM's pause, and its time to return to rings", migration},
      {"neighbours", "Larkspur beside CPU hogs, under a CPU quota and on one core", neighbours},
      {"idle", "CPU and memory of idle connections", idle},
      {"memory", "Shared memory at peak, and with every reader slow", memory},
  };
}

}  // namespace nearwire::bench
