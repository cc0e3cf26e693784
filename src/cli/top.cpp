#include <sys/ioctl.h>
#include <unistd.h>

#include <iostream>
#include <thread>

#include "cli/agent_options.hpp"
#include "cli/command.hpp"
#include "cli/table.hpp"
#include "control/rates.hpp"

namespace nearwire::cli {
namespace {

using nlohmann::json;

struct Options {
  double interval = 2;
  int count = 0;
  bool json = false;
};

std::string rates_text(Row heading, const json& entries, const char* first, const char* second, size_t most) {
  heading.insert(heading.end(), {"ON RINGS", "RING/S", "TCP/S", "SHARE"});
  std::vector<Row> rows{heading};
  for (const json& each : entries) {
    if (rows.size() > most) break;
    const double ring = each.at("shm_bytes_per_second");
    const double tcp = each.at("tcp_bytes_per_second");
    rows.push_back({each.at(first), each.at(second), each.at("shm_connections").dump(), size_text(ring),
                    size_text(tcp), share_text(ring, tcp)});
  }
  return table_text(rows, "<<>>>>");
}

std::string screen_text(const json& rates) {
  constexpr int kOtherLines = 4;
  winsize window{};
  const bool is_terminal = ioctl(STDOUT_FILENO, TIOCGWINSZ, &window) == 0 && window.ws_row > kOtherLines;
  const size_t lines = is_terminal ? window.ws_row - kOtherLines : SIZE_MAX;
  const size_t vm_lines = std::min(rates.at("vms").size(), lines / 2);
  return (is_terminal ? "\x1b[H\x1b[J" : "") +
         rates_text({"VM", "HOST"}, rates.at("vms"), "vm", "host", vm_lines) + '\n' +
         rates_text({"FROM", "TO"}, rates.at("pairs"), "from", "to", lines - vm_lines) +
         (is_terminal ? "" : "\n");
}

const Command kTop([](CLI::App& nearwire) {
  CLI::App* command = nearwire.add_subcommand("top", "Show live traffic by VM and by pair of VMs");
  const auto options = std::make_shared<Options>();
  command->add_option("-d,--interval", options->interval, "Seconds between screens")
      ->check(CLI::Range(0.1, 3600.0))
      ->capture_default_str();
  command->add_option("-n,--count", options->count, "Stop after this many screens")
      ->check(CLI::PositiveNumber);
  command->add_flag("--json", options->json, "Print a line of JSON for each screen");
  command->callback([options, agents = AgentChoice(*command)] {
    control::Sample before = control::take_sample(agents.folders());
    for (int64_t screen = 1; options->count == 0 || screen <= options->count; ++screen) {
      std::this_thread::sleep_for(std::chrono::duration<double>(options->interval));
      try {
        control::Sample after = control::take_sample(agents.folders());
        const json rates = control::rates_between(before, after);
        std::cout << (options->json ? json_text(rates, -1) : screen_text(rates)) << std::flush;
        before = std::move(after);
      } catch (const std::runtime_error& error) {
        // An agent may be paused or restarting. The next screen covers the gap.
        if (screen == options->count) throw;
        std::cerr << "nearwire: " << error.what() << '\n';
      }
    }
  });
});

}  // namespace
}  // namespace nearwire::cli
