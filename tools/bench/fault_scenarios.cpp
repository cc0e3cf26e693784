// Faults above TCP's peak, with clients that retry. A shop that needs its rings can then fall behind, and the
// retries can keep it there.
#include <fcntl.h>

#include <csignal>
#include <future>
#include <sstream>

#include "base/error.hpp"
#include "base/files.hpp"
#include "base/netns.hpp"
#include "bench/homes.hpp"
#include "bench/mesh.hpp"
#include "bench/shop.hpp"
#include "control/client.hpp"
#include "lab/cgroup.hpp"
#include "lab/daemon.hpp"

namespace nearwire::bench {
namespace {

constexpr lab::Host kHost{0};
constexpr int kSlicesInWindow = 4;
constexpr int kMostSlicesToRecover = 20;
constexpr double kTolerableTail = 3;  // times the usual p99

struct Scene {
  const Rig& rig;
  larkspur::Shape shape;
  Seconds lasting;                      // of a fault that is undone
  Processes started{};                  // in place of those that the fault has ended
  Figures figures = Figures::object();  // of this fault's own
};

struct Fault {
  const char* name;
  void (*cause)(Scene& scene);
  double percent = 150;  // of TCP's peak
  int hosts = 1;         // with VMs
};

void tell_agent(const Rig& rig, const Words& words) {
  rig.nearwire(Words{"agent"} + words + Words{"--state-dir", rig.lab().agent_folder(kHost)});
}

// The lab would start this build's agent, so the words of the one that runs are used again.
void stop_agent_for(const Rig& rig, Seconds time) {
  const lab::Lab& lab = rig.lab();
  const pid_t supervisor = control::Client(lab.agent_folder(kHost)).status().at("pid");
  std::istringstream line(base::read_file(fmt::format("/proc/{}/cmdline", supervisor)));
  Words command;
  for (std::string word; std::getline(line, word, '\0');) command.push_back(word);
  command.at(0) = rig.nearwire_program();
  base::check(kill(supervisor, SIGTERM), "stopping the agent");
  const std::filesystem::path cgroup = lab.cgroup(kHost.name());
  if (!lab::Cgroup(cgroup).wait_until_empty(std::chrono::seconds(60))) base::fail("the agent does not stop");
  pause_for(time);
  const base::Descriptor log = base::open_file(lab.log(kHost), O_WRONLY | O_APPEND);
  base::in_netns(base::open_file(lab.netns(kHost.name()), O_RDONLY).get(),
                 [&] { lab::start_daemon(command, cgroup, log.get()); });
}

lab::Vm busiest_service(const Rig& rig) {
  const std::vector<Seconds> times = cpu_times(rig);
  return std::ranges::max(service_vms(rig), {}, [&](lab::Vm vm) { return times[vm.number]; });
}

void freeze_agent(Scene& scene) {
  scene.rig.nearwire({"lab", "pause", kHost.name()});
  pause_for(scene.lasting);
  scene.rig.nearwire({"lab", "resume", kHost.name()});
}

void cut_budget(Scene& scene) {
  const uint64_t usual = control::Client(scene.rig.lab().agent_folder(kHost)).status().at("budget_bytes");
  tell_agent(scene.rig, {"budget", "16MiB"});
  pause_for(scene.lasting);
  tell_agent(scene.rig, {"budget", std::to_string(usual)});
}

// Its one thread then has all its calls on TCP. If that takes a whole core, a queue must grow.
void send_vm_away(Scene& scene) {
  const lab::Vm vm = busiest_service(scene.rig);
  scene.rig.migrate(vm, scene.rig.spare_host());
  const Seconds before = cpu_times(scene.rig)[vm.number];
  pause_for(scene.lasting);
  scene.figures["its_cores_while_away"] = (cpu_times(scene.rig)[vm.number] - before) / scene.lasting;
  scene.rig.migrate(vm, kHost);
}

void crash_vm(Scene& scene) {
  const lab::Vm vm = busiest_service(scene.rig);
  scene.rig.nearwire({"lab", "crash", vm.name()});
  pause_for(scene.lasting);
  scene.started.push_back(revive_service(scene.rig, scene.shape, vm));
}

void crash_host(Scene& scene, lab::Host host) {
  scene.rig.nearwire({"lab", "crash", host.name()});
  pause_for(scene.lasting);
}

constexpr auto kFaults = std::to_array<Fault>({
    {"the agent is killed",
     [](Scene& scene) {
       scene.rig.nearwire({"lab", "kill-agent", kHost.name()});
     }},
    {"the agent is reloaded", [](Scene& scene) { tell_agent(scene.rig, {"reload"}); }},
    {"the agent is frozen", freeze_agent},
    {"the agent is restarted", [](Scene& scene) { stop_agent_for(scene.rig, {}); }},
    {"the agent is stopped", [](Scene& scene) { stop_agent_for(scene.rig, scene.lasting); }},
    {"the budget is cut to 16 MiB", cut_budget},
    {"the busiest VM leaves", send_vm_away, 250},
    {"the busiest VM crashes", crash_vm},
    {"a host with 3% of the calls dies", [](Scene& scene) { crash_host(scene, {1}); }, 150, 2},
    {"an unrelated host dies", [](Scene& scene) { crash_host(scene, scene.rig.spare_host()); }},
});

// Watches a slice of a second at a time, until the fault is over and a later slice is as usual.
Figures watch_fault(Trial& trial, const Fault& fault, const larkspur::Shape& shape) {
  const Figures usual = trial.measure();
  const double usual_p99 = usual.at("p99_us");
  Scene scene{trial.rig, shape, trial.window()};
  double worst_p99 = 0;
  double stolen_then = 0;
  double lowest_rate = INFINITY;
  double retries = 0;
  double failures = 0;
  const auto slice_is_usual = [&] {
    const Figures slice =
        trial.workload.measure_without_agents([&] { pause_for(trial.window() / kSlicesInWindow); });
    if (slice.value("p99_us", 0.0) > worst_p99) stolen_then = slice.at("stolen_cores");
    worst_p99 = std::max(worst_p99, slice.value("p99_us", 0.0));
    lowest_rate = std::min(lowest_rate, trial.rate_of(slice));
    retries += slice.value("retries", 0.0);
    failures += slice.value("failed_requests", 0.0);
    return trial.kept_up(slice) && slice.at("p99_us") <= kTolerableTail * usual_p99;
  };
  auto caused = std::async(std::launch::async, [&] { fault.cause(scene); });
  do {
    slice_is_usual();
  } while (caused.wait_for(Seconds(0)) != std::future_status::ready);
  caused.get();
  trial.workload.add_servers(std::move(scene.started));
  int slices = 0;
  while (slices < kMostSlicesToRecover && !slice_is_usual()) ++slices;
  Figures figures{{"usual_p99_us", usual_p99},
                  {"usual_stolen_cores", usual.at("stolen_cores")},
                  {"worst_seconds_p99_us", worst_p99},
                  {"worst_seconds_stolen_cores", stolen_then},
                  {"worst_over_usual", worst_p99 / usual_p99},
                  {"lowest_rate_over_tcp_peak", lowest_rate / trial.round.tcp.peak_rate},
                  {"retries", retries},
                  {"failed_requests", failures},
                  {"recovered", slices < kMostSlicesToRecover ? 1 : 0},
                  {"recovery_seconds", (slices * trial.window() / kSlicesInWindow).count()}};
  figures.update(scene.figures);
  return figures;
}

Case fault_case(const Fault& fault, Settings settings) {
  settings.turns = 0;
  settings.hosts = fault.hosts;
  settings.local_share = fault.hosts > 1 ? 0.97 : 1;
  Subject subject = larkspur_subject(settings, fmt::format(" as {}", fault.name));
  subject.rig.spare_host = true;
  subject.rig.load_on_first_host = true;
  subject.paths = {"nearwire"};
  subject.more_paths = {};
  const double share = chosen_shares(settings, {fault.percent}).front();
  return relative_case(subject, settings, {}, [=](Trial& trial) {
    trial.go_to(share);
    return Rows{{load_label(share), watch_fault(trial, fault, shape_of(settings, trial.round.seed))}};
  });
}

Cases faults(const Settings& settings) {
  if (settings.timeout_ms == 0) base::fail("the faults need a --timeout-ms");
  Cases cases;
  for (const Fault& fault : kFaults) cases.push_back(fault_case(fault, settings));
  return cases;
}

}  // namespace

std::vector<Scenario> fault_scenarios() {
  return {{"faults",
           "Larkspur above TCP's peak through each fault of agent, VM and host, with clients that retry",
           faults,
           {{"--timeout-ms", "1000"}}}};
}

}  // namespace nearwire::bench
