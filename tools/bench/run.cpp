#include "bench/run.hpp"

#include <sys/utsname.h>

#include <random>
#include <regex>

#include "base/error.hpp"
#include "base/files.hpp"
#include "bench/turns.hpp"
#include "larkspur/sockets.hpp"

namespace nearwire::bench {
namespace {

using Json = nlohmann::ordered_json;

constexpr int kResultsVersion = 1;

Json describe_machine() {
  utsname system{};
  uname(&system);
  const std::string cpuinfo = base::read_file("/proc/cpuinfo");
  std::smatch model;
  std::regex_search(cpuinfo, model, std::regex("model name\\s*: (.*)"));
  return {{"cpu", model.str(1)}, {"kernel", system.release}};
}

bool has(const Words& names, const std::string& name) {
  return std::ranges::find(names, name) != names.end();
}

// The paths that the settings leave of a case. Variants run wherever Nearwire can.
std::vector<Path> choose_paths(const Case& tried, const Settings& settings) {
  std::vector<Path> paths;
  for (const Path& path : known_paths()) {
    const bool chosen = settings.paths.empty() ? has(tried.paths, path.name)
                                               : has(settings.paths, path.name) &&
                                                     has(tried.paths + tried.more_paths, path.name);
    if (chosen) paths.push_back(path);
  }
  if (has(tried.paths, "nearwire"))
    std::ranges::transform(settings.variants, std::back_inserter(paths), parse_variant);
  return paths;
}

Cases choose_cases(const Settings& settings) {
  const std::vector<Scenario> all = scenarios();
  const auto scenario = std::ranges::find(all, settings.scenario, &Scenario::name);
  if (scenario == all.end())
    base::fail("no scenario '{}': `nearwire bench --help` lists them", settings.scenario);
  for (const std::string& name : settings.paths) known_path(name);
  Cases cases = scenario->cases(settings);
  for (Case& each : cases) {
    each.rig.mtu = settings.mtu;
    each.rig.cold |= settings.cold.value_or(true);
    if (each.rig.hosts == 1 && !each.rig.spare_host && has(each.paths, "tcp") && !each.splices)
      each.paths.emplace_back("sockmap");
    each.rig.cores = settings.cores.value_or(each.rig.cores);
  }
  std::erase_if(cases, [&](const Case& each) { return each.name.find(settings.only) == std::string::npos; });
  for (const Case& each : cases) {
    if (settings.paths.empty() && each.splices)
      fmt::print(stderr, "nearwire: {} cannot run on sockmap, since it splices\n", each.name);
    for (const std::string& name : settings.paths) {
      if (!has(each.paths + each.more_paths, name))
        fmt::print(stderr, "nearwire: {} cannot run on {}\n", each.name, name);
    }
  }
  std::erase_if(cases, [&](const Case& each) { return choose_paths(each, settings).empty(); });
  if (cases.empty()) base::fail("--paths and --only leave nothing of '{}' to run", settings.scenario);
  return cases;
}

// Does `work` in a fresh lab on a path, and says in any error how to come back to it.
auto on_path(Rig& rig, const Path& path, const Case& tried, uint64_t seed, const auto& work) try {
  rig.use(path);
  return work();
} catch (const std::exception& error) {
  check_interrupt();
  base::fail("{}, on {} with seed {}: {}{}", tried.name, path.name, seed, error.what(), rig.logs());
}

using RowsByPath = std::map<std::string, Rows>;

RowsByPath try_in_order(Rig& rig, const Case& tried, const std::vector<Path>& order, const Round& round) {
  RowsByPath found;
  for (const Path& path : order)
    found[path.name] = on_path(rig, path, tried, round.seed, [&] { return tried.trial(rig, round); });
  return found;
}

RowsByPath try_in_turns(const Cpus& cpus, const Case& tried, const std::vector<Path>& paths,
                        const Round& round) {
  std::vector<Job> jobs;
  jobs.reserve(paths.size());
  for (const Path& path : paths) {
    jobs.emplace_back([&] {
      Rig rig(tried.rig, cpus);
      return Json(try_in_order(rig, tried, {path}, round));
    });
  }
  RowsByPath found;
  for (const Json& result : take_turns(jobs, round.seed)) found.merge(result.get<RowsByPath>());
  return found;
}

Json run_case(const Case& tried, const std::vector<Path>& paths, const Cpus& cpus,
              const std::vector<uint64_t>& seeds, bool in_turns) {
  Rig rig(tried.rig, cpus);
  Json rows = Json::object();
  for (const uint64_t seed : seeds) {
    Round round{.seed = seed, .tcp = {}};
    if (tried.yardstick) {
      const bool homes = std::ranges::any_of(paths, &Path::homes);
      round.tcp =
          on_path(rig, known_path("tcp"), tried, seed, [&] { return tried.yardstick(rig, seed, homes); });
    }
    std::vector<Path> order = paths;
    std::ranges::shuffle(order, std::mt19937_64(seed));
    RowsByPath found =
        in_turns ? try_in_turns(cpus, tried, order, round) : try_in_order(rig, tried, order, round);
    for (const Path& path : paths) {
      for (auto& [label, figures] : found[path.name]) {
        const std::string name = label.empty() ? tried.name : tried.name + " " + label;
        if (!rows.contains(name)) rows[name] = {{"name", name}, {"cpus", rig.cpus()}};
        if (path.name == "tcp" && tried.yardstick) figures["tcp_peak"] = round.tcp.peak_rate;
        figures["turn"] = std::ranges::find(order, path.name, &Path::name) - order.begin();
        rows[name]["paths"][path.name].push_back(figures);
      }
    }
  }
  return rows;
}

}  // namespace

std::vector<Scenario> scenarios() {
  std::vector<Scenario> all;
  for (const auto group :
       {mesh_scenarios, mesh_event_scenarios, dense_scenarios, fault_scenarios, runtime_scenarios,
        socket_scenarios, server_scenarios, stock_scenarios, awkward_scenarios}) {
    std::ranges::copy(group(), std::back_inserter(all));
  }
  return all;
}

Json run(const Settings& settings, const std::function<void(const Json&)>& on_row) {
  const Cases cases = choose_cases(settings);
  const Cpus cpus = settings.cpus.empty() ? allowed_cpus() : parse_cpus(settings.cpus);
  std::vector<uint64_t> seeds(settings.rounds);
  std::iota(seeds.begin(), seeds.end(), settings.seed.value_or(std::random_device()()));

  larkspur::prepare_for_sockets();  // a thousand clients need three descriptors each
  catch_interrupts();
  Json results{{"version", kResultsVersion},
               {"scenario", settings.scenario},
               {"machine", describe_machine()},
               {"seeds", seeds}};
  for (const Case& each : cases) {
    for (const Json& row : run_case(each, choose_paths(each, settings), cpus, seeds, settings.turns > 0)) {
      on_row(row);
      results["rows"].push_back(row);
    }
  }
  return results;
}

}  // namespace nearwire::bench
