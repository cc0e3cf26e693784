#include "chaos/run.hpp"

#include <csignal>
#include <fstream>
#include <future>

#include "base/error.hpp"
#include "chaos/census.hpp"
#include "chaos/havoc.hpp"
#include "chaos/process_ids.hpp"
#include "control/client.hpp"
#include "lab/agents.hpp"
#include "lab/build.hpp"
#include "lab/cgroup.hpp"
#include "lab/process.hpp"
#include "lab/wait.hpp"

namespace nearwire::chaos {
namespace {

using namespace std::chrono_literals;

constexpr Time kWarmUp = 2 * kSecond;
constexpr Time kDrainPatience = 90 * kSecond;  // only a wait for the record: the checker judges each stall
// Idle memory is to be given back within 30 s.
constexpr auto kSettlePatience = 40s;
constexpr int64_t kMiB = 1 << 20;
constexpr int64_t kTightBudgetMib = 8;
constexpr int64_t kAmpleBudget = 256 * kMiB;

std::atomic<bool> interrupted;

// Counts until no figure is above its starting value, or patience is spent.
template <typename Count>
Figures settle(const Figures& start, const Count& count) {
  Figures figures;
  lab::wait_until(kSettlePatience, [&] {
    std::this_thread::sleep_for(250ms);
    figures = count();
    return std::ranges::all_of(figures,
                               [&](const auto& entry) { return entry.second <= start.at(entry.first); });
  });
  return figures;
}

// An agent opens some of a VM's descriptors after it has confirmed the VM.
Figures count_agents_at_rest(const lab::Lab& lab) {
  constexpr int kLooksAlike = 4;
  Figures figures;
  int alike = 0;
  lab::wait_until(kSettlePatience, [&] {
    std::this_thread::sleep_for(250ms);
    const Figures before = std::exchange(figures, count_agents(lab));
    alike = figures == before ? alike + 1 : 0;
    return alike == kLooksAlike;
  });
  return figures;
}

// Calls `action` at once, and again after each `period`, until the thread is stopped.
std::jthread every(std::chrono::seconds period, std::function<void()> action) {
  return std::jthread([period, action = std::move(action)](const std::stop_token& stop) {
    do {
      action();
    } while (!lab::wait_until(period, [&] { return stop.stop_requested(); }));
  });
}

// With a spent budget rings may be refused, and only with an ample one can their use be judged. So the hosts
// take turns. One that reboots is back at the tight one.
void widen_every_other_budget(const lab::Lab& lab) {
  for (const lab::Host host : lab.hosts()) {
    if (host.number % 2 != 0) continue;
    control::Client(lab.agent_folder(host)).call("budget", {{"bytes", kAmpleBudget}});
  }
}

// The agents are sampled for as long as there is traffic, since the checker judges all of it.
void run_traffic(const lab::Lab& lab, const Settings& settings, Workload& workload,
                 TimelineWriter& timeline) {
  Havoc havoc(lab, settings, workload, timeline);
  AgentWatch watch(lab, timeline);
  {
    const std::jthread sampler = every(1s, [&] { watch.sample(); });
    lab::for_each_at_once(lab.vms(), [&](lab::Vm vm) { workload.start(vm); });
    sleep_until(now() + kWarmUp);
    const std::jthread examiner = every(2s, [&] {
      std::vector<End> ends;
      for (const lab::Vm vm : lab.vms()) std::ranges::copy(workload.open_ends(vm), std::back_inserter(ends));
      examine_stalls(lab, ends, timeline);
    });
    {
      const std::jthread reports = every(5s, [&] { workload.have_larkspur_report(); });
      havoc.wreak(interrupted);
    }
    auto shop = std::async(std::launch::async, [&] { workload.wind_up_larkspur(kDrainPatience); });
    workload.wind_up_streams(kDrainPatience);
    shop.get();
  }
  for (const lab::Host host : lab.hosts()) {
    if (watch.restarts(host) <= havoc.agent_deaths(host)) continue;
    timeline.trouble(fmt::format("the agent of {} restarted {} times, but was ended only {} times",
                                 host.name(), watch.restarts(host), havoc.agent_deaths(host)));
  }
  if (settings.existing_lab)
    return timeline.add({{"observed", {{"peak_shm_memory_bytes", watch.peak_memory()}}}});
  timeline.add({{"memory", {{"peak", watch.fullest().bytes}, {"budget", watch.fullest().budget}}}});
}

void run_in(const lab::Lab& lab, const Settings& settings) {
  if (lab.hosts().size() < 2 &&
      settings.per_minute.at(FaultKind::kMigration) + settings.per_minute.at(FaultKind::kPause) > 0) {
    base::fail("migrations and pauses need two hosts or more");
  }
  TimelineWriter timeline(settings.folder /
                          fmt::format("machine{}{}", lab.plan().machine, kTimelineExtension));
  Figures start = count_agents_at_rest(lab);
  start.merge(count_programs({}));
  timeline.add({{"census", "start"}, {"figures", start}});

  if (!settings.existing_lab && !settings.budget_mib) widen_every_other_budget(lab);
  Workload workload(lab, settings, timeline);
  run_traffic(lab, settings, workload, timeline);
  sleep_until(now() + static_cast<Time>(settings.linger_seconds * kSecond));
  workload.finish_larkspur();
  timeline.add({{"finish", now()}});

  // Programs that still run, with no connection left, must have let go too.
  const std::vector<pid_t> idle = workload.stream_processes();
  Figures end = settle(start, [&] { return count_programs(idle); });
  int64_t descriptors = 0;
  for (const pid_t process : idle) {
    descriptors = std::max(descriptors, count_descriptors(process));
    keep_evidence_of_leak(process, settings.folder / "logs");
  }
  timeline.add({{"observed", {{"most_descriptors_in_an_idle_program", descriptors}}}});
  lab::for_each_at_once(lab.vms(), [&](lab::Vm vm) { lab::Cgroup(lab.cgroup(vm.name())).kill(); });
  end.merge(settle(start, [&] { return count_agents(lab); }));
  timeline.add({{"census", "end"}, {"figures", end}});
}

void keep_agent_logs(const lab::Lab& lab, const std::filesystem::path& folder) {
  if (!lab.plan().agents) return;
  for (const lab::Host host : lab.hosts()) {
    copy(lab.log(host), folder / "logs");
    std::ofstream descriptors(folder / "logs" / (host.name() + ".descriptors"));
    for (const lab::OpenFile& file : lab::open_files_of(lab::agent_pid(lab, host)))
      descriptors << file.path << '\n';
  }
}

}  // namespace

void run(const Settings& settings) {
  lab::require_privilege();
  create_directories(settings.folder);
  if (!is_empty(settings.folder))
    base::fail("{} is not empty: name a new folder for the record", settings.folder.string());
  if (settings.criu && !settings.existing_lab) continue_with_own_process_ids();
  for (const int number : {SIGINT, SIGTERM}) {
    if (std::signal(number, [](int) { interrupted = true; }) == SIG_ERR)
      base::fail_errno("cannot handle signals");
  }
  lab::Plan plan;
  plan.hosts = settings.hosts;
  plan.vms = settings.vms;
  plan.rigged = true;
  plan.budget = fmt::format("{}MiB", settings.budget_mib.value_or(kTightBudgetMib));
  const lab::Lab lab = settings.existing_lab ? lab::Lab() : lab::up(plan);
  std::exception_ptr failure;
  try {
    run_in(lab, settings);
    keep_agent_logs(lab, settings.folder);
  } catch (...) {
    failure = std::current_exception();
  }
  if (!settings.existing_lab) lab::down();
  if (failure) std::rethrow_exception(failure);
}

}  // namespace nearwire::chaos
