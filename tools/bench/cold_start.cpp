#include "bench/cold_start.hpp"

#include <future>

#include "control/client.hpp"

namespace nearwire::bench {
namespace {

constexpr Seconds kWindow{1};
constexpr Seconds kBeforeWindow = kShortestColdStart - kWindow;
constexpr Seconds kBetweenLooks{0.5};

struct Look {
  explicit Look(const Rig& rig) {
    const nlohmann::json totals = control::Client(rig.lab().agent_folder({0})).status().at("totals");
    carried = Carried::from(totals);
    paired = totals.at("paired_connections");
    time = Clock::now();
  }

  Carried carried;
  double paired = 0;
  Clock::time_point time;
};

// On the first host.
Figures watch_rings(const Rig& rig, Clock::time_point start, Seconds time) {
  Figures figures = Figures::object();
  if (!rig.uses(Carrier::kNearwire)) return figures;
  double most = 0;
  for (Look now(rig); now.time - start < time;) {
    pause_for(kBetweenLooks);
    const Look before = std::exchange(now, Look(rig));
    most = std::max(most, (now.paired - before.paired) / Seconds(now.time - before.time).count());
    if (now.carried.ring_share_since(before.carried) >= 0.95) {
      figures["seconds_to_95_percent"] = Seconds(now.time - start).count();
      break;
    }
  }
  figures["most_pairings_per_second"] = most;
  return figures;
}

}  // namespace

Figures watch_cold_start(const Rig& rig, Workload& workload, Seconds time, bool cgroup_only) {
  const auto start = Clock::now();
  time = std::max(time, kShortestColdStart);
  auto rings = std::async(std::launch::async, [&] { return watch_rings(rig, start, time); });
  pause_for(kBeforeWindow);
  const Figures window = workload.measure_without_agents([] { pause_for(kWindow); });
  Figures figures{{"cold_requests_per_cpu_second",
                   window.at(cgroup_only ? "requests_per_cgroup_second" : "requests_per_cpu_second")},
                  {"cold_p99_us", window.at("p99_us")},
                  {"cold_stolen_cores", window.at("stolen_cores")}};
  if (window.contains("agent_cores")) figures["cold_agent_cores"] = window["agent_cores"];
  figures.update(rings.get());
  pause_for(time - (Clock::now() - start));
  return figures;
}

}  // namespace nearwire::bench
