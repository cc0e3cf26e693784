#include "bench/run.hpp"

#include <sys/utsname.h>

#include <random>
#include <regex>

#include "base/error.hpp"
#include "base/files.hpp"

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

// The cases that the settings leave, each with the paths that they leave.
Cases choose_cases(const Settings& settings) {
  const std::vector<Scenario> all = scenarios();
  const auto scenario = std::ranges::find(all, settings.scenario, &Scenario::name);
  if (scenario == all.end())
    base::fail("no scenario '{}': `nearwire bench --help` lists them", settings.scenario);
  Cases cases = scenario->cases(settings);
  for (Case& each : cases) {
    each.rig.mtu = settings.mtu;
    std::ranges::sort(each.paths);
    std::erase_if(each.paths, [&](Path path) {
      return !settings.paths.empty() && std::ranges::find(settings.paths, path) == settings.paths.end();
    });
  }
  std::erase_if(cases, [&](const Case& each) {
    return each.paths.empty() || each.name.find(settings.only) == std::string::npos;
  });
  if (cases.empty()) base::fail("--paths and --only leave nothing of '{}' to run", settings.scenario);
  return cases;
}

Json run_case(const Case& tried, const Cpus& cpus, const std::vector<uint64_t>& seeds) {
  Rig rig(tried.rig, cpus);
  Json rows = Json::object();
  for (const uint64_t seed : seeds) {
    for (const Path path : tried.paths) {
      const std::string path_name = nlohmann::json(path);
      try {
        rig.use(path);
        for (const auto& [label, figures] : tried.trial(rig, seed)) {
          const std::string name = label.empty() ? tried.name : tried.name + " " + label;
          if (!rows.contains(name)) rows[name] = {{"name", name}, {"cpus", rig.cpus()}};
          rows[name]["paths"][path_name].push_back(figures);
        }
      } catch (const std::exception& error) {
        check_interrupt();
        base::fail("{}, on {} with seed {}: {}", tried.name, path_name, seed, error.what());
      }
    }
  }
  return rows;
}

}  // namespace

std::vector<Scenario> scenarios() {
  std::vector<Scenario> all;
  for (const auto group : {mesh_scenarios, socket_scenarios, server_scenarios, go_scenarios}) {
    std::ranges::copy(group(), std::back_inserter(all));
  }
  return all;
}

Json run(const Settings& settings, const std::function<void(const Json&)>& on_row) {
  const Cases cases = choose_cases(settings);
  const Cpus cpus = settings.cpus.empty() ? allowed_cpus() : parse_cpus(settings.cpus);
  std::vector<uint64_t> seeds(settings.rounds);
  std::iota(seeds.begin(), seeds.end(), settings.seed.value_or(std::random_device()()));

  catch_interrupts();
  Json results{{"version", kResultsVersion},
               {"scenario", settings.scenario},
               {"machine", describe_machine()},
               {"seeds", seeds}};
  for (const Case& each : cases) {
    for (const Json& row : run_case(each, cpus, seeds)) {
      on_row(row);
      results["rows"].push_back(row);
    }
  }
  return results;
}

}  // namespace nearwire::bench
