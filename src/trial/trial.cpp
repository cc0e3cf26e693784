#include "trial/trial.hpp"

#include <fcntl.h>
#include <sys/file.h>

#include "agent/processes/process.hpp"
#include "assess/proc.hpp"
#include "assess/usage.hpp"
#include "base/error.hpp"
#include "base/files.hpp"
#include "control/client.hpp"
#include "control/places.hpp"
#include "protocol/wire/mailbox.hpp"
#include "traffic/services.hpp"
#include "trial/library_time.hpp"
#include "trial/replies.hpp"
#include "trial/result.hpp"

namespace nearwire::trial {
namespace {

using namespace std::chrono_literals;
using nlohmann::json;
using Clock = std::chrono::steady_clock;
using Seconds = std::chrono::duration<double>;

constexpr size_t kLeastReplies = 20;  // in a turn, for its percentiles to count

// The agent keeps the host on TCP only while it is reminded, so a trial that is killed leaves nothing behind.
class Switch {
 public:
  explicit Switch(const control::Client& agent) : agent_(agent) {}

  void set(bool is_on_tcp) {
    is_on_tcp_ = is_on_tcp;
    agent_.call("trial", {{"on", is_on_tcp}});
    told_ = Clock::now();
  }

  // Calls `step` until the time is over.
  void hold(
      Seconds time, const std::function<void()>& step = [] { std::this_thread::sleep_for(20ms); }) {
    for (const auto end = Clock::now() + time; Clock::now() < end; step()) {
      if (is_on_tcp_ && Clock::now() - told_ > control::kTrialLease / 5) set(true);
    }
  }

 private:
  const control::Client& agent_;
  bool is_on_tcp_ = false;
  Clock::time_point told_;
};

struct Reading {
  json status;
  assess::ProcessReading processes;
  double agent_seconds;
};

struct Member {
  std::string vm;
  std::string service;
};

// The VMs that have programs under Nearwire, by the inode of their network namespace.
std::map<ino_t, Member> members_in(const json& status) {
  std::map<ino_t, Member> members;
  for (const json& vm : status.at("vms")) {
    const ino_t netns = assess::inode_of(vm.value("netns", ""));
    if (netns != 0 && vm.at("state") == "present" && vm.at("processes") != 0)
      members[netns] = {vm.at("name"), traffic::workload_of(vm.at("name")).service};
  }
  return members;
}

bool is_guest(pid_t pid) {
  return std::ranges::count(agent::Process(pid).memfds(), wire::kMailboxName, &agent::Process::Memfd::name) >
         0;
}

Reading read(const control::Client& agent) {
  json status = agent.status();
  if (status.at("drained"))
    base::fail("the host is drained, so it has no rings to try: nearwire agent undrain");
  const bool has_own = members_in(status).contains(assess::inode_of("/proc/self/ns/net"));
  clockid_t clock = 0;
  timespec used{};
  if (clock_getcpuclockid(status.at("worker_pid"), &clock) != 0 || clock_gettime(clock, &used) != 0)
    base::fail("the agent has restarted, or is in another PID namespace");
  return {std::move(status), assess::read_processes(has_own ? is_guest : nullptr),
          static_cast<double>(used.tv_sec) + static_cast<double>(used.tv_nsec) / 1e9};
}

double percentile(std::vector<double>& times, double share) {
  const auto place = times.begin() + static_cast<ptrdiff_t>(share * static_cast<double>(times.size() - 1));
  std::ranges::nth_element(times, place);
  return *place;
}

void measure_replies(Switch& path, Seconds time, const std::map<ino_t, Member>& members, Turn& turn) {
  std::set<ino_t> namespaces;
  for (const auto& [netns, member] : members) namespaces.insert(netns);
  capture::CounterClock clock;
  Replies replies;
  capture::Taps taps(namespaces, {.skips_bytes = true});
  const auto take = [&] {
    for (const capture::Transfer& each : taps.take()) replies.add(each);
  };
  path.hold(time, [&] { take(), std::this_thread::sleep_for(20ms); });
  taps.stop_searching();
  take();
  clock.calibrate();
  std::map<std::string, std::vector<double>> by_service;
  for (const auto& [netns, times] : replies.times(clock))
    std::ranges::copy(times, std::back_inserter(by_service[members.at(netns).service]));
  for (auto& [name, times] : by_service) {
    if (times.size() < kLeastReplies) continue;
    turn.services[name].reply_p50 = percentile(times, 0.5);
    turn.services[name].reply_p99 = percentile(times, 0.99);
  }
}

Turn take_turn(const control::Client& agent, Switch& path, bool is_on_tcp, Seconds length) {
  const Seconds glance = std::min(length / 6, Seconds(kLongestSampling));
  path.set(is_on_tcp);
  path.hold(length / 3 - glance);
  // On rings too, so that both turns are disturbed alike.
  std::map<ino_t, double> library_cores = cores_in_library([&] { path.hold(glance); });
  const Reading before = read(agent);
  path.hold(length * 2 / 3 - glance);
  const Reading after = read(agent);
  if (after.status.at("worker_pid") != before.status.at("worker_pid")) base::fail("the agent has restarted");

  const double seconds = Seconds(after.processes.taken - before.processes.taken).count();
  auto usages = assess::usage_between(before.processes, after.processes);
  const std::map<ino_t, Member> earlier = members_in(before.status);
  std::map<ino_t, Member> members = members_in(after.status);
  std::erase_if(members, [&](const auto& each) { return !earlier.contains(each.first); });
  Turn turn{{}, (after.agent_seconds - before.agent_seconds) / seconds};
  for (const auto& [netns, member] : members) {
    const auto rate = [&, &name = member.vm](const char* key) {
      const auto total = [&](const Reading& at) {
        return at.status.at("vm_totals").value(name, json::object()).value(key, 0.0);
      };
      return std::max(total(after) - total(before), 0.0) / seconds;
    };
    Measures& service = turn.services[member.service];
    service.cores += usages[netns].cores;
    service.library_cores += is_on_tcp ? library_cores[netns] : 0;
    service.ring_bytes += rate("shm_bytes");
    service.bytes += rate("shm_bytes") + rate("tcp_bytes");
  }
  measure_replies(path, glance, members, turn);
  return turn;
}

}  // namespace

json run(const std::filesystem::path& state_folder, const Plan& plan,
         const std::function<void(size_t, bool)>& progress) {
  const control::Client agent = control::Client::if_running(state_folder);
  if (members_in(read(agent).status).empty())
    base::fail("no program under Nearwire has sent anything here, so there is nothing to try");
  const std::filesystem::path file = state_folder / control::kLiveLink / control::kTrialName;
  const base::Descriptor lock = base::open_file(file.native() + ".lock", O_RDWR | O_CREAT, 0600);
  if (flock(lock.get(), LOCK_EX | LOCK_NB) != 0) base::fail("another trial is running on this host");

  Switch path(agent);
  std::vector<Round> rounds(plan.rounds);
  for (size_t turn = 0; turn < 2 * plan.rounds; ++turn) {
    // Rings, TCP, TCP, rings and so on, which cancels a steady change of the load.
    const bool is_on_tcp = (turn + 1) % 4 >= 2;
    progress(turn, is_on_tcp);
    Round& round = rounds[turn / 2];
    (is_on_tcp ? round.on_tcp : round.on_rings) = take_turn(agent, path, is_on_tcp, plan.turn);
  }
  path.set(false);
  json result = result_of(rounds);
  result["turn_seconds"] = plan.turn.count();
  result["ended_at"] = std::time(nullptr);
  base::replace_file(file, result.dump());
  return result;
}

}  // namespace nearwire::trial
