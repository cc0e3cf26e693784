// A scenario is a list of cases. In each round, a case is tried on each of its paths, in shuffled order.
#pragma once

#include <functional>
#include <map>
#include <optional>

#include "bench/meter.hpp"
#include "larkspur/plan.hpp"

namespace nearwire::bench {

// What the user may set; explained in `nearwire bench --help`. Where one is unset, each scenario has its own.
struct Settings {
  std::string scenario = "peak";
  std::string only;
  Words paths;
  Words variants;
  std::string cpus;
  std::optional<size_t> cores;
  int rounds = 3;
  int turns = 0;
  std::optional<uint64_t> seed;
  std::optional<double> seconds;
  std::optional<bool> cold;  // unset: cold too, but a short warm-up is not lengthened to measure its start
  double warmup = 3;
  uint64_t warmup_requests = 1;
  double settle = 1;
  int mtu = RigShape{}.mtu;
  std::vector<double> loads;  // in percent of TCP's peak
  std::optional<double> tcp_peak;
  std::optional<size_t> homes;
  std::optional<double> quota;
  std::string observe;

  std::optional<int> hosts;
  int vms = 40;
  size_t connections = larkspur::Shape{}.connections;
  size_t concurrency = 128;
  double rate = 0;
  std::optional<double> local_share;
  larkspur::Mix mix = larkspur::Mix::kTypical;
  double tail_share = larkspur::Shape{}.tail_share;
  int64_t work_us = 0;
  std::optional<double> migrations;
  size_t workers = 1;
  double lifetime = 0;
  double shift = 0;
  int64_t timeout_ms = 0;
  double replacements = 0;  // percent of the services in a minute
};

// What plain TCP does with one round's workload. It sets the loads and bounds of every path in that round.
struct Yardstick {
  double peak_rate = 0;              // requests a second on each host, in a closed loop
  std::map<double, Figures> loaded;  // in an open loop, by the share of that peak
};

// What all the paths of one round have in common.
struct Round {
  uint64_t seed = 0;
  Yardstick tcp;
};

// Figures by row. Most trials have one row, whose name is empty.
using Rows = std::vector<std::pair<std::string, Figures>>;

struct Case {
  std::string name;
  RigShape rig;
  Words paths;  // those that it runs on by default. On one host, sockmap goes wherever TCP does
  // Runs on the rig's current path.
  std::function<Rows(const Rig& rig, const Round& round)> trial;
  Words more_paths{};  // those that --paths may ask for besides
  // If set, runs on TCP at the start of each round. `homes` says whether any path needs bounds for its homes.
  std::function<Yardstick(const Rig& rig, uint64_t seed, bool homes)> yardstick{};
  bool splices = false;  // from a socket, which never gets the bytes that sockmap has redirected
};
using Cases = std::vector<Case>;

// Options and their values, which stand in for the usual defaults.
using Defaults = std::vector<std::pair<const char*, const char*>>;

struct Scenario {
  const char* name;
  const char* description;
  std::function<Cases(const Settings&)> cases;
  Defaults defaults{};
};

std::vector<Scenario> mesh_scenarios();
std::vector<Scenario> mesh_event_scenarios();
std::vector<Scenario> dense_scenarios();
std::vector<Scenario> fault_scenarios();
std::vector<Scenario> runtime_scenarios();
std::vector<Scenario> socket_scenarios();
std::vector<Scenario> server_scenarios();
std::vector<Scenario> stock_scenarios();
std::vector<Scenario> awkward_scenarios();

}  // namespace nearwire::bench
