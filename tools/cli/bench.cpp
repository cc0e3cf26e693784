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
  bool quick = false;
  bool cold = false;  // CLI11 would take an optional for a counter, and set it to false
  bool json = false;
};

std::string footer() {
  std::string text = "Scenarios:\n";
  for (const auto& each : bench::scenarios()) {
    text += fmt::format("  {:<16}{}\n", each.name, each.description);
    if (each.defaults.empty()) continue;
    text += fmt::format("  {:<16}  by default with", "");
    for (const auto& [option, value] : each.defaults) text += fmt::format(" {}={}", option, value);
    text += '\n';
  }
  return text +
         R"(
Paths:
  tcp, sockmap, nearwire   plain TCP, eBPF redirection, and Nearwire
  bare                     queues in shared memory with no socket semantics, budget or migration
  floor                    the same, with each VM pinned to a home among as few cores as keep p99 within TCP's
  tcp-homes, sockmap-homes, nearwire-homes   with the floor's way of placing

CPU time is the larger of the time that the lab's cores were busy, so keep other work off them, and the time
charged to the lab's cgroup. "over tcp" is a path's figure divided by TCP's in the same round.)";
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
  command
      .add_option_function<std::string>(
          "--mix", [&](const std::string& name) { settings.mix = larkspur::kMixNames.at(name); },
          "Sizes of messages: about 128 B, a mean of 5 KB, or a mean of 15 KB")
      ->group("Larkspur")
      ->check(CLI::IsMember(larkspur::kMixNames))
      ->default_str("typical");
  add("--tail-share", settings.tail_share,
      "The heavy mix, with this share of requests past 200 KB and replies past 560 KB")
      ->check(CLI::Range(1e-9, 0.25))
      ->each([&](const std::string&) { settings.mix = larkspur::Mix::kHeavy; });
  add("--work-us", settings.work_us, "Microseconds of computing for each call")
      ->check(CLI::Range(0, 100'000));
  add("--migrations", settings.migrations, "Migrations a minute")->check(CLI::Range(0.0, 6000.0));
  add("--workers", settings.workers, "Processes of each service but the gateways")->check(CLI::Range(1, 256));
  add("--lifetime", settings.lifetime, "Mean seconds after which a connection is replaced; 0: never")
      ->check(CLI::Range(0.0, 1e6));
  add("--shift", settings.shift, "Seconds after which a caller's favourite service changes; 0: never")
      ->check(CLI::Range(0.0, 1e6));
  add("--timeout-ms", settings.timeout_ms,
      "Clients make a request again if it fails or takes so long, three times in all; with 0 a lost call "
      "ends the benchmark")
      ->check(CLI::Range(0, 1'000'000));
  add("--replacements", settings.replacements,
      "In the dense scenarios: percent of the services that a deploy replaces in a minute")
      ->check(CLI::Range(0.0, 1e5));
}

std::string row_text(const nlohmann::ordered_json& row) {
  const std::vector<Row> cells = bench::cells_of(row);
  return fmt::format("{} (CPUs {})\n{}", row.at("name").get<std::string>(),
                     fmt::join(row.at("cpus").get<std::vector<int>>(), ","),
                     table_text(cells, "<" + std::string(cells[0].size() - 1, '>')));
}

// Shortens whatever the user has not set.
void hurry(const CLI::App& command, bench::Settings& settings) {
  if (command.count("--rounds") == 0) settings.rounds = 1;
  if (command.count("--warmup") == 0) settings.warmup *= 2.0 / 3;
  if (command.count("--settle") == 0) settings.settle = 0.5;
  if (command.count("--seconds") == 0) settings.seconds = 2;
  if (settings.loads.empty() && settings.scenario == "load") settings.loads = {40};
}

void take_scenarios_defaults(CLI::App& command, const std::string& name) {
  for (const auto& each : bench::scenarios()) {
    for (const auto& [option, value] : each.defaults) {
      if (each.name == name && command.count(option) == 0) command.get_option(option)->default_val(value);
    }
  }
}

void run(CLI::App& command, Arguments& given) {
  take_scenarios_defaults(command, given.settings.scenario);
  if (given.cold || command.count("--cold") > 0) given.settings.cold = given.cold;
  if (given.quick) hurry(command, given.settings);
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
  bench.add_option("--paths", settings.paths, "What to compare, with commas; by default all that apply")
      ->delimiter(',')
      ->allow_extra_args(false);
  bench
      .add_option(
          "--variant", settings.variants,
          "NAME=[BUILD][,KEY=VALUE]...: one more path, with another build of Nearwire, other settings for "
          "its agents or, for a key in capitals, another environment")
      ->allow_extra_args(false);
  bench.add_flag("--quick", given->quick, "One short round, and of the loads only 40%");
  bench.add_option("--load", settings.loads, "Open loops at these percentages of TCP's peak, with commas")
      ->delimiter(',')
      ->allow_extra_args(false)
      ->check(CLI::Range(0.1, 2000.0));
  bench
      .add_option("--tcp-peak", settings.tcp_peak,
                  "Take this for TCP's peak in requests a second on each host, and do not measure it")
      ->check(CLI::Range(1.0, 1e8));
  bench
      .add_option("--quota", settings.quota,
                  "Cores that each service of a runtime's mesh may use; 0: any. By default both 0 and 0.5")
      ->check(CLI::Range(0.01, 1024.0) | CLI::Range(0.0, 0.0));
  bench.add_option("--homes", settings.homes, "How many cores are homes, on the paths that have them")
      ->check(CLI::Range(1, 1024));
  bench.add_option("--observe", settings.observe,
                   "A shell command, such as a profiler, to run under the same load after each measurement; "
                   "$BENCH_PATH names the path");
  bench.add_option("--cores", settings.cores, "For each host; 8 in most scenarios")
      ->check(CLI::Range(1, 1024));
  bench.add_flag("--cold", given->cold,
                 "The default: warm up at the first load, where --cold=false does so at peak. The third "
                 "second is also measured, if the warm-up lasts so long or this option is given");
  bench.add_option("--warmup", settings.warmup, "Seconds of warm-up")->check(CLI::Range(0.0, 3600.0));
  bench.add_option("--warmup-requests", settings.warmup_requests,
                   "The warm-up also lasts until so many requests are answered");
  bench.add_option("--settle", settings.settle, "Seconds at each load before measuring")
      ->check(CLI::Range(0.0, 3600.0));
  bench
      .add_option("--turns", settings.turns,
                  "Keep every path's lab up, and split each measurement into this many parts that the paths "
                  "take in turn. "
                  "That cancels the machine's drift, to show differences of a percent")
      ->check(CLI::Range(0, 10'000));
  bench.add_option("--cpus", settings.cpus, "CPUs to choose from, such as 8-15");
  bench.add_option("--rounds", settings.rounds, "Runs on each path, in shuffled order")
      ->check(CLI::Range(1, 1000));
  bench.add_option("--seconds", settings.seconds, "Length of each measurement")
      ->check(CLI::Range(0.1, 86'400.0));
  bench.add_option("--seed", settings.seed, "Of the first round; fresh by default");
  bench.add_option("--mtu", settings.mtu, "Of the lab's links");
  bench.add_flag("--json", given->json, "Print every round's figures as JSON, and the tables on stderr");
  define_larkspur(bench, settings);
  bench.callback([given, &bench] { run(bench, *given); });
});

}  // namespace
}  // namespace nearwire::cli
