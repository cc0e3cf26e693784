#include "chaos/workload.hpp"

#include <fcntl.h>
#include <poll.h>
#include <sys/syscall.h>

#include <csignal>
#include <fstream>

#include "base/error.hpp"
#include "base/files.hpp"
#include "base/netns.hpp"
#include "base/paths.hpp"
#include "chaos/dice.hpp"
#include "lab/cgroup.hpp"
#include "lab/daemon.hpp"
#include "lab/process.hpp"
#include "lab/wait.hpp"

namespace nearwire::chaos {
namespace {

using namespace std::chrono_literals;

constexpr std::array kStyles{"blocking", "poll", "epoll", "edge", "hands", "go"};
constexpr int kOneInIsPlain = 7;
constexpr int kPeersAtHome = 8;
constexpr int kPeersAnywhere = 4;

int fleet_vms(const lab::Plan& plan) {
  return plan.fleet_hosts() * plan.vms;
}

}  // namespace

Workload::Workload(const lab::Lab& lab, const Settings& settings, TimelineWriter& timeline)
    : lab_(lab), settings_(settings), timeline_(timeline), lives_(lab.vms().size() * settings.programs) {
  std::string lines;
  for (int number = 0; number < fleet_vms(lab.plan()); ++number) {
    lines += fmt::format("{} {}\n", lab::Vm{number}.ipv4(), home_of({number}).name());
  }
  base::replace_file(topology(), lines);
  create_directory(settings.folder / "logs");
}

size_t Workload::slot(lab::Vm vm, int program) const {
  return (vm.number - lab_.plan().first_vm()) * settings_.programs + program;
}

std::filesystem::path Workload::record_of(lab::Vm vm, int program) const {
  return settings_.folder /
         fmt::format("{}-{}-{}{}", vm.name(), program, lives_[slot(vm, program)].load(), kRecordExtension);
}

void Workload::launch(lab::Vm vm, bool plain, const std::vector<std::string>& command,
                      const std::string& log) const {
  std::vector<std::string> words{base::nearwire_command(), "lab", "exec", vm.name(), "--"};
  if (plain) words.insert(words.begin() + 3, "--plain");
  words.insert(words.end(), command.begin(), command.end());
  const auto path = settings_.folder / "logs" / fmt::format("{}.{}", vm.name(), log);
  // Born in a VM that is being frozen, the child would hold every lock that this process's threads hold.
  lab::start_daemon(words, lab_.cgroup(lab::Site::kHypervisor),
                    base::open_file(path, O_WRONLY | O_CREAT | O_APPEND).get());
}

void Workload::start(lab::Vm vm) {
  timeline_.place(parse_address(vm.ipv4()), lab_.host_of(vm).number);
  if (!settings_.congestion.empty()) {
    base::in_netns(base::open_file(lab_.netns(vm.name()), O_RDONLY).get(), [&] {
      base::write_file("/proc/sys/net/ipv4/tcp_congestion_control", settings_.congestion);
    });
  }
  if (settings_.larkspur_connections > 0) {
    launch(vm, settings_.plain,
           {base::installed_part("larkspur"), "--topology", topology(), "--index", std::to_string(vm.number),
            "--seed", std::to_string(settings_.seed), "--connections",
            std::to_string(settings_.larkspur_connections), "--rate", std::to_string(settings_.larkspur_rate),
            "--local-share", std::to_string(settings_.larkspur_local_share), "--reconnect"},
           "larkspur");
    if (!lab::wait_until(30s, [&] { return find(vm, topology()) != 0; }))
      base::fail("Larkspur did not start in {}", vm.name());
  }
  for (int program = 0; program < settings_.programs; ++program) start_stream(vm, program);
}

void Workload::start_stream(lab::Vm vm, int program) {
  const int life = ++lives_[slot(vm, program)];
  const int index = vm.number * settings_.programs + program;
  const bool plain = settings_.plain || index % kOneInIsPlain == kOneInIsPlain - 1;
  Dice dice(Dice::mix(Dice::mix(Dice::mix(settings_.seed) + index) + life));
  const auto endpoint = [](int number, int which) {
    return fmt::format("{}:{}", lab::Vm{number}.ipv4(), port_of(which));
  };
  const std::string style = kStyles.at(index % (kStyles.size() - (settings_.go_stream.empty() ? 1 : 0)));
  std::vector<std::string> command{
      style == "go" ? absolute(settings_.go_stream) : base::installed_part("chaos-stream"),
      "--listen",
      endpoint(vm.number, program),
      "--record",
      record_of(vm, program),
      "--style",
      style,
      "--seed",
      std::to_string(dice.next()),
      "--calls",
      std::to_string(settings_.calls),
      "--pace",
      std::to_string(settings_.pace)};
  if (plain) command.emplace_back("--plain");
  if (Dice(index).chance(settings_.default_sockets_percent)) command.emplace_back("--default-sockets");
  const lab::Plan& plan = lab_.plan();
  for (int count = 0; count < kPeersAtHome + kPeersAnywhere; ++count) {
    const uint64_t peer = count < kPeersAtHome ? home_of(vm).number * plan.vms + dice.below(plan.vms)
                                               : dice.below(fleet_vms(plan));
    if (static_cast<int>(peer) == vm.number) continue;
    command.insert(command.end(), {"--peer", endpoint(static_cast<int>(peer),
                                                      static_cast<int>(dice.below(settings_.programs)))});
  }
  launch(vm, plain, command, "stream");
  // Once it has a record it is past the lab's own start-up, which would fail in a VM that has crashed.
  if (!lab::wait_until(30s, [&] { return exists(record_of(vm, program)); })) {
    base::fail("stream program {} of {} did not start", program, vm.name());
  }
}

pid_t Workload::find(lab::Vm vm, const std::string& word) const {
  const auto processes = lab::Cgroup(lab_.cgroup(vm.name())).processes();
  for (const pid_t process : processes) {
    if (std::ranges::count(processes, lab::parent_of(process)) != 0) continue;
    std::ifstream words(fmt::format("/proc/{}/cmdline", process));
    for (std::string next; std::getline(words, next, '\0');) {
      if (next == word) return process;
    }
  }
  return 0;
}

void Workload::kill_stream(lab::Vm vm, int program) {
  const pid_t process = find(vm, record_of(vm, program));
  if (process == 0) return;
  // A process leaves its cgroup's list before it has closed its sockets.
  const base::Descriptor handle(
      base::check(static_cast<int>(syscall(SYS_pidfd_open, process, 0)), "cannot watch a program"));
  kill(process, SIGKILL);
  pollfd ended{handle.get(), POLLIN, 0};
  if (TEMP_FAILURE_RETRY(poll(&ended, 1, 30'000)) != 1) {
    base::fail("stream program {} of {} outlived SIGKILL", program, vm.name());
  }
}

std::vector<std::string> Workload::missing(lab::Vm vm) const {
  std::vector<std::string> names;
  const size_t expected = settings_.programs + (settings_.larkspur_connections > 0 ? 1 : 0);
  if (lab::Cgroup(lab_.cgroup(vm.name())).processes().size() >= expected) return names;
  if (settings_.larkspur_connections > 0 && find(vm, topology()) == 0) names.emplace_back("larkspur");
  for (int program = 0; program < settings_.programs; ++program) {
    if (find(vm, record_of(vm, program)) == 0) names.push_back(record_of(vm, program).stem());
  }
  return names;
}

std::vector<pid_t> Workload::stream_processes() const {
  std::vector<pid_t> processes;
  for (const lab::Vm vm : lab_.vms()) {
    for (int program = 0; program < settings_.programs; ++program) {
      if (const pid_t process = find(vm, record_of(vm, program))) processes.push_back(process);
    }
  }
  return processes;
}

std::vector<End> Workload::open_ends(lab::Vm vm) const {
  std::vector<End> ends;
  for (int program = 0; program < settings_.programs; ++program) {
    const std::filesystem::path path = record_of(vm, program);
    if (!exists(path)) continue;  // it is starting
    std::ranges::copy_if(read_record(path).ends, std::back_inserter(ends),
                         [](const End& end) { return end.closed == 0; });
  }
  return ends;
}

void Workload::wind_up_streams(Time patience) {
  for (const pid_t process : stream_processes()) kill(process, SIGTERM);
  const auto all_closed = [&](lab::Vm vm) { return open_ends(vm).empty(); };
  const Time deadline = now() + patience;
  do {
    sleep_until(now() + kSecond);
  } while (now() < deadline && !std::ranges::all_of(lab_.vms(), all_closed));
}

}  // namespace nearwire::chaos
