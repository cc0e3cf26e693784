#include <fmt/format.h>

#include <iostream>

#include "bench/run.hpp"
#include "bench/table.hpp"
#include "cli/command.hpp"
#include "cli/table.hpp"

namespace nearwire::cli {
namespace {

struct Arguments {
  bench::Settings settings;
  std::vector<std::string> paths;
  bool json = false;
};

std::string footer() {
  std::string text = "Scenarios:\n";
  for (const auto& each : bench::scenarios())
    text += fmt::format("  {:<12}{}\n", each.name, each.description);
  return text +
         "\nA CPU-second is any time that the lab's cores were not idle, so keep other work off them. A "
         "cgroup-second\n"
         "is the lab's processes alone. \"to tcp\" is Nearwire's figure divided by TCP's in the same round.";
}

void define_larkspur(CLI::App& command, bench::Settings& settings) {
  const auto add = [&](const char* name, auto& value, const char* description) {
    return command.add_option(name, value, description)->group("Larkspur");
  };
  add("--hosts", settings.hosts, "Hosts: 1, or 2 where calls or VMs cross")->check(CLI::Range(1, 64));
  add("--vms", settings.vms, "VMs on each host")->check(CLI::Range(4, 250));
  add("--connections", settings.connections, "Connections of each host")->check(CLI::Range(1, 200'000));
  add("--concurrency", settings.concurrency, "Requests in flight on each host at peak")
      ->check(CLI::Range(1, 20'000));
  add("--rate", settings.rate, "Open loop: requests a second on each host")->check(CLI::Range(0.0, 1e7));
  add("--local-share", settings.local_share, "Share of calls within a host: 0.85")
      ->check(CLI::Range(0.0, 1.0));
  add("--tail-share", settings.tail_share, "Share of requests past 200 KB and replies past 560 KB")
      ->check(CLI::Range(1e-9, 0.25));
  add("--migrations", settings.migrations, "Migrations a minute")->check(CLI::Range(0.0, 6000.0));
  add("--warmup", settings.warmup, "Seconds at peak before measuring")->check(CLI::Range(0.0, 3600.0));
}

std::string row_text(const nlohmann::ordered_json& row) {
  const std::vector<Row> cells = bench::cells_of(row);
  return fmt::format("{} (CPUs {})\n{}", row.at("name").get<std::string>(),
                     fmt::join(row.at("cpus").get<std::vector<int>>(), ","),
                     table_text(cells, "<" + std::string(cells[0].size() - 1, '>')));
}

void run(Arguments& given) {
  for (const std::string& path : given.paths) given.settings.paths.push_back(nlohmann::json(path));
  const auto results = bench::run(given.settings, [&](const auto& row) {
    (given.json ? std::cerr : std::cout) << row_text(row) << std::endl;
  });
  std::cout << (given.json ? results.dump() : "seeds " + results.at("seeds").dump()) << '\n';
}

const Command command([](CLI::App& nearwire) {
  const auto given = std::make_shared<Arguments>();
  bench::Settings& settings = given->settings;
  CLI::App& bench = *nearwire.add_subcommand("bench", "Compare Nearwire with plain TCP, in a lab of its own");
  bench.option_defaults()->always_capture_default();
  bench.footer(footer);
  bench.add_option("scenario", settings.scenario, "What to measure");
  bench.add_option("--only", settings.only, "Only the cases with this text in their names");
  bench.add_option("--paths", given->paths, "What to compare, with commas; by default all that apply")
      ->delimiter(',')
      ->allow_extra_args(false)
      ->check(CLI::IsMember({"tcp", "sockmap", "nearwire", "bare"}));
  bench.add_option("--cpus", settings.cpus, "CPUs to choose from, such as 8-15; each host gets 8");
  bench.add_option("--rounds", settings.rounds, "Runs on each path, in turn")->check(CLI::Range(1, 1000));
  bench.add_option("--seconds", settings.seconds, "Length of each measurement")
      ->check(CLI::Range(0.1, 86'400.0));
  bench.add_option("--seed", settings.seed, "Of the first round; fresh by default");
  bench.add_option("--mtu", settings.mtu, "Of the lab's links");
  bench.add_flag("--json", given->json, "Print every round's figures as JSON, and the tables on stderr");
  define_larkspur(bench, settings);
  bench.callback([given] { run(*given); });
});

}  // namespace
}  // namespace nearwire::cli
