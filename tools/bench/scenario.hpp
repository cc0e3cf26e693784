// A scenario is a list of cases. Each case is tried on each path in turn, round after round.
#pragma once

#include <functional>
#include <optional>

#include "bench/meter.hpp"
#include "larkspur/plan.hpp"

namespace nearwire::bench {

// What the user may set; explained in `nearwire bench --help`. Where one is unset, each scenario has its own.
struct Settings {
  std::string scenario = "peak";
  std::string only;
  std::vector<Path> paths;
  std::string cpus;
  int rounds = 3;
  std::optional<uint64_t> seed;
  std::optional<double> seconds;
  double warmup = 3;
  int mtu = RigShape{}.mtu;

  std::optional<int> hosts;
  int vms = 40;
  size_t connections = larkspur::Shape{}.connections;
  size_t concurrency = 128;
  double rate = 0;
  std::optional<double> local_share;
  double tail_share = larkspur::Shape{}.tail_share;
  std::optional<double> migrations;
};

// Figures by row. Most trials have one row, whose name is empty.
using Rows = std::vector<std::pair<std::string, Figures>>;

struct Case {
  std::string name;
  RigShape rig;
  std::vector<Path> paths;  // those that it can run on
  // Runs on the rig's current path. The paths of one round get the same seed.
  std::function<Rows(Rig& rig, uint64_t seed)> trial;
};
using Cases = std::vector<Case>;

struct Scenario {
  const char* name;
  const char* description;
  std::function<Cases(const Settings&)> cases;
};

std::vector<Scenario> mesh_scenarios();
std::vector<Scenario> socket_scenarios();
std::vector<Scenario> server_scenarios();
std::vector<Scenario> go_scenarios();

}  // namespace nearwire::bench
