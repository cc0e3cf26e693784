#include <fmt/format.h>
#include <unistd.h>

#include <memory>

#include "base/error.hpp"
#include "base/paths.hpp"
#include "chaos/run.hpp"
#include "cli/command.hpp"
#include "cli/lab.hpp"
#include "lab/daemon.hpp"

namespace nearwire::cli {
namespace {

struct Arguments {
  chaos::Settings settings;
  bool json = false;
  bool unjudged = false;
};

void run_and_judge(Arguments& given) {
  std::filesystem::path& folder = given.settings.folder;
  if (folder.empty()) {
    folder = std::filesystem::temp_directory_path() /
             fmt::format("nearwire-chaos-{}", chaos::now() / chaos::kMillisecond);
  }
  folder = absolute(folder);
  fmt::print(stderr, "Recording in {}\n", folder.string());
  chaos::run(given.settings);
  if (given.unjudged) return;
  std::vector<std::string> checker{base::installed_part("chaos-check"), folder};
  if (given.json) checker.emplace_back("--json");
  if (given.settings.plain) checker.emplace_back("--least-ring-share=0");
  execv(checker[0].c_str(), lab::as_arguments(checker).data());
  base::fail_errno("cannot run {}", checker[0]);
}

void define_workload(CLI::App& command, chaos::Settings& settings) {
  command.add_option("--programs", settings.programs, "Stream programs in each VM")->check(CLI::Range(1, 16));
  command.add_option("--calls", settings.calls, "Connections that each keeps making")
      ->check(CLI::Range(1, 1000));
  command.add_option("--pace", settings.pace, "Multiplies their rests between bursts")
      ->check(CLI::Range(0.0, 1000.0));
  command
      .add_option("--larkspur-connections", settings.larkspur_connections,
                  "On each host; 0 leaves Larkspur out")
      ->check(CLI::Range(0, 200'000));
  command.add_option("--larkspur-rate", settings.larkspur_rate, "Requests a second on each host")
      ->check(CLI::Range(1.0, 1e7));
  command
      .add_option("--default-sockets", settings.default_sockets_percent,
                  "Percent of the stream programs that set no keepalive")
      ->check(CLI::Range(0, 100));
  command.add_option("--congestion", settings.congestion,
                     "The VMs' congestion control, if not the machine's");
  command.add_option("--go-stream", settings.go_stream, "The stream program in Go, which the tests build")
      ->check(CLI::ExistingFile);
  command
      .add_option("--larkspur-local-share", settings.larkspur_local_share,
                  "Of its calls, that stay on their host")
      ->check(CLI::Range(0.0, 1.0));
  command.add_flag("--plain", settings.plain, "Run every program without Nearwire, as a control");
}

const Command command([](CLI::App& nearwire) {
  const auto given = std::make_shared<Arguments>();
  chaos::Settings& settings = given->settings;
  CLI::App& chaos = *lab_command(nearwire).add_subcommand(
      "chaos", "Build a lab, run streams and Larkspur under random faults, and judge the record");
  chaos.option_defaults()->always_capture_default();
  chaos.add_option("--seed", settings.seed, "Decides the faults and the traffic");
  chaos.add_option("--seconds", settings.seconds, "For which faults go on")->check(CLI::Range(1.0, 86'400.0));
  chaos.add_option("--record", settings.folder, "A new folder for the record, if not a temporary one");
  chaos.add_flag("--json", given->json, "Print the verdict as JSON");
  chaos.add_flag("--no-check", given->unjudged,
                 "Only record, for chaos-check to judge with other machines' records");
  CLI::Option* existing = chaos.add_flag("--existing-lab", settings.existing_lab,
                                         "Use the lab that is up, and end all programs in it afterwards");
  chaos.add_option("--hosts", settings.hosts, "How many hosts")->excludes(existing);
  chaos.add_option("--vms", settings.vms, "How many VMs on each host")
      ->check(CLI::Range(4, 1000))
      ->excludes(existing);
  chaos
      .add_option("--budget-mib", settings.budget_mib,
                  "Shared memory of each host; by default 256 and 8 in turn")
      ->check(CLI::Range(1, 1 << 20))
      ->excludes(existing);
  chaos
      .add_option("--linger", settings.linger_seconds,
                  "Seconds for which programs go on answering other machines")
      ->check(CLI::Range(0.0, 3600.0));
  chaos.add_flag("--criu", settings.criu, "Migrate by CRIU");
  define_workload(chaos, settings);
  for (auto& [kind, rate] : settings.per_minute) {
    chaos.add_option(fmt::format("--{}-rate", name_of(kind)), rate)
        ->group("Faults a minute")
        ->check(CLI::Range(0.0, 6000.0));
  }
  chaos.callback([given] { run_and_judge(*given); });
});

}  // namespace
}  // namespace nearwire::cli
