#include "cli/trial.hpp"

#include <iostream>

#include "cli/agent_options.hpp"
#include "cli/command.hpp"
#include "cli/descriptors.hpp"
#include "cli/table.hpp"
#include "trial/trial.hpp"

namespace nearwire::cli {
namespace {

using nlohmann::json;

struct Options {
  double minutes = 10;
  double turn = 30;
  bool json = false;
};

std::string change_text(const json& figure) {
  if (figure.is_null()) return "-";
  return fmt::format("{:+.0f}% +-{:.0f}", 100 * figure.at("change").get<double>(),
                     100 * figure.at("uncertainty").get<double>());
}

Row row_of(const std::string& name, const json& part) {
  const auto percent = [&](const char* key) {
    return fmt::format("{:.1f}%", 100 * part.at(key).get<double>());
  };
  const json& cpu = part.at("cpu");
  std::string verdict = part.at("verdict");
  std::ranges::replace(verdict, '_', ' ');
  return {name,
          cpu.is_null() ? "-" : fmt::format("{:.2f}", cpu.at("without").get<double>()),
          percent("library_share"),
          percent("ring_share"),
          change_text(cpu),
          change_text(part.value("reply_p50", json())),
          change_text(part.value("reply_p99", json())),
          verdict};
}

std::string result_text(const json& result) {
  std::vector<Row> rows{
      {"SERVICE", "CORES", "LIBRARY", "ON RINGS", "CPU TIME", "REPLY P50", "REPLY P99", "VERDICT"}};
  for (const json& service : result.at("services")) rows.push_back(row_of(service.at("name"), service));
  rows.push_back(row_of("(host)", result.at("host")));
  return table_text(rows, "<>>>>>><") + '\n' + trial_summary(result) + '\n';
}

void run(const Options& options, const AgentChoice& agents) {
  const trial::Plan plan{static_cast<size_t>(options.minutes * 30 / options.turn + 1e-6),
                         std::chrono::duration<double>(options.turn)};
  if (plan.rounds < 2) base::fail("a trial needs four turns: give more --minutes or a shorter --turn");
  if (geteuid() != 0) base::fail("only root may run a trial");
  const auto folders = agents.certain_folders();
  if (folders.size() > 1) base::fail("a trial is for one host: choose it with --state-dir");
  raise_limit_on_descriptors();  // each process takes one
  const json result = trial::run(folders.front(), plan, [&](size_t turn, bool is_on_tcp) {
    fmt::print(stderr, "Turn {} of {}, on {}. About {:.0f} s are left.\n", turn + 1, 2 * plan.rounds,
               is_on_tcp ? "TCP" : "rings", static_cast<double>(2 * plan.rounds - turn) * options.turn);
  });
  std::cout << (options.json ? json_text(result) : result_text(result));
}

const Command kTrial([](CLI::App& nearwire) {
  CLI::App* command = nearwire.add_subcommand(
      "trial", "Use rings and TCP by turns on this host, and say what each service gains");
  const auto options = std::make_shared<Options>();
  command->add_option("--minutes", options->minutes, "How long it takes in all")
      ->check(CLI::Range(0.01, 1440.0))
      ->capture_default_str();
  command->add_option("--turn", options->turn, "The seconds on one path, of which a third are for settling")
      ->check(CLI::Range(1.0, 3600.0))
      ->capture_default_str();
  command->add_flag("--json", options->json, "Print JSON");
  command->callback([options, agents = AgentChoice(*command)] { run(*options, agents); });
});

}  // namespace

std::string trial_summary(const json& result) {
  static const std::map<std::string, const char*> advice{
      {"keep", "Keep it on."},
      {"costs_more", "Turn it off here."},
      {"longer_tail", "A service's slowest replies take longer, so keep that one on TCP."},
      {"no_gain_shown", "No gain was shown."}};
  const json& host = result.at("host");
  if (host.at("cpu").is_null()) return "The host had too little traffic, so no gain was shown.";
  return fmt::format("Nearwire changes this host's CPU time by {}. {}", change_text(host.at("cpu")),
                     advice.at(host.at("verdict")));
}

}  // namespace nearwire::cli
