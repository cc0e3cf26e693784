#include "capture/capture.hpp"

#include <fcntl.h>

#include <csignal>

#include "assess/usage.hpp"
#include "base/files.hpp"
#include "cli/agent_options.hpp"
#include "cli/command.hpp"
#include "cli/descriptors.hpp"
#include "control/status.hpp"
#include "sockets/namespaces.hpp"

namespace nearwire::cli {
namespace {

using nlohmann::json;
using Clock = std::chrono::steady_clock;

struct Options {
  std::string vm;
  std::string file;
  uint16_t port = 0;
  double seconds = 0;
};

volatile std::sig_atomic_t is_interrupted = 0;

ino_t netns_of(const std::string& name, const json& status) {
  std::string path;
  for (const json& host : status.at("hosts")) {
    for (const json& vm : host.value("vms", json::array())) {
      if (vm.at("name") != name && !vm.value("aliases", std::set<std::string>()).contains(name)) continue;
      if (path = vm.value("netns", ""); path.empty())
        base::fail("{0} has a kernel of its own, so capture it on TCP: nearwire agent tcp --vm {0}", name);
    }
  }
  if (path.empty()) base::fail("there is no VM named {}: see nearwire vm list", name);
  return assess::inode_of_netns(sockets::open_netns(path).get());
}

void run(const Options& options, const AgentChoice& agents) {
  if (geteuid() != 0) base::fail("only root may capture");
  if (options.file == "-" && isatty(STDOUT_FILENO) != 0)
    base::fail("a capture is no text: give -w a file, or pipe it into tshark -r -");
  const ino_t netns = netns_of(options.vm, control::combined_status(agents.folders()));
  raise_limit_on_descriptors();  // each process takes one
  for (const int each : {SIGINT, SIGTERM, SIGHUP}) signal(each, [](int) { is_interrupted = 1; });
  capture::Taps taps({netns}, {options.port});
  if (taps.figures().taken > 0) base::fail("another capture or a trial is reading {}", options.vm);
  const base::Descriptor file = options.file == "-"
                                    ? base::Descriptor()
                                    : base::open_file(options.file, O_WRONLY | O_CREAT | O_TRUNC, 0600);
  fmt::print(stderr, "Capturing {}. Processes under Nearwire so far: {}\n", options.vm,
             taps.figures().processes);
  const auto end = Clock::now() + std::chrono::duration<double>(options.seconds);
  const capture::Tally tally = capture::capture(taps, file ? file.get() : STDOUT_FILENO, [&] {
    return is_interrupted != 0 || (options.seconds > 0 && Clock::now() >= end);
  });
  fmt::print(stderr, "{} bytes captured, {} bytes dropped, {} connections\n", tally.bytes,
             tally.missing_bytes, tally.connections);
  if (taps.figures().taken > 0)
    fmt::print(stderr, "nearwire: warning: another capture or a trial took some processes' bytes\n");
  if (tally.lapses > 0)
    fmt::print(stderr,
               "nearwire: warning: the capture was held up for seconds, and missed more than it counted\n");
}

const Command kCapture([](CLI::App& nearwire) {
  CLI::App* command =
      nearwire.add_subcommand("capture", "Write a VM's TCP traffic as pcapng, and leave it on its rings");
  const auto options = std::make_shared<Options>();
  command->add_option("vm", options->vm, "The VM")->required();
  command->add_option("-w,--write", options->file, "The file, or - for the standard output")
      ->type_name("FILE")
      ->required();
  command->add_option("--port", options->port, "Only connections with this port at either end")
      ->check(CLI::Range(1, UINT16_MAX));
  command->add_option("--seconds", options->seconds, "How long to capture (default: until Ctrl-C)")
      ->check(CLI::Range(0.1, 86400.0));
  command->callback([options, agents = AgentChoice(*command)] { run(*options, agents); });
});

}  // namespace
}  // namespace nearwire::cli
