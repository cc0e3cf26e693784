#include "lab/agents.hpp"
#include "control/places.hpp"

#include <fcntl.h>

#include <algorithm>

#include "base/error.hpp"
#include "base/files.hpp"
#include "base/netns.hpp"
#include "base/paths.hpp"
#include "control/client.hpp"
#include "lab/cgroup.hpp"
#include "lab/daemon.hpp"
#include "lab/process.hpp"
#include "lab/wait.hpp"

namespace nearwire::lab {
namespace {

using namespace std::chrono_literals;

std::vector<std::string> agent_command(const Lab& lab, Host host) {
  std::vector<std::string> words{base::nearwire_command(), "agent",  "--state-dir",
                                 lab.agent_folder(host),   "--name", host.name()};
  const auto endpoint = [](Host each) { return each.ipv4() + ":7946"; };
  std::vector<std::string> peers;
  for (Host other{0}; other.number < lab.plan().fleet_hosts(); ++other.number) {
    if (other != host) peers.push_back(endpoint(other));
  }
  words.insert(words.end(), {"--set", "fleet.listen=" + endpoint(host), "--set",
                             "fleet.key_file=" + lab.key_file().string()});
  words.insert(words.end(), {"--set", "cgroup=" + lab.cgroup().string()});
  if (!peers.empty())
    words.insert(words.end(), {"--set", fmt::format("fleet.peers={}", fmt::join(peers, ","))});
  if (!lab.plan().budget.empty()) words.insert(words.end(), {"--budget", lab.plan().budget});
  for (const std::string& setting : lab.plan().settings) words.insert(words.end(), {"--set", setting});
  if (lab.plan().rigged) {
    words.insert(words.begin(),
                 {"/usr/bin/env", "LD_PRELOAD=" + base::installed_part("lab-clock.so").string(),
                  "NEARWIRE_LAB_CLOCK=" + lab.clock_file(host).string()});
  }
  return words;
}

control::VmSpec spec_of(const Lab& lab, Vm vm, uint64_t incarnation) {
  const std::vector<pid_t> anchor = Cgroup(lab.anchor_cgroup(vm)).processes();
  if (anchor.empty()) base::fail("{} has lost its anchor process", vm.name());
  return {vm.name(), lab.netns(vm.name()), {vm.ipv4(), vm.ipv6()}, {}, incarnation, anchor[0]};
}

}  // namespace

void remove_agents_state(const std::filesystem::path& state_folder) {
  std::error_code no_link;
  const std::filesystem::path store = read_symlink(state_folder / "live", no_link);
  if (store.parent_path() == control::kStoresFolder) remove_all(store);
  remove_all(state_folder);
}

void start_agent(const Lab& lab, Host host) {
  // Made anew: on some kernels a process born into a cgroup that was once killed is killed too.
  const std::filesystem::path cgroup = lab.cgroup(host.name());
  Cgroup(cgroup).destroy();
  create_directory(cgroup);
  create_directories(lab.agent_folder(host));
  if (!lab.plan().agents) return;

  const base::Descriptor log = base::open_file(lab.log(host), O_WRONLY | O_CREAT | O_APPEND);
  base::in_netns(base::open_file(lab.netns(host.name()), O_RDONLY).get(),
                 [&] { start_daemon(agent_command(lab, host), cgroup, log.get()); });
  bool answers = false;
  wait_until(30s, [&] {
    if (exists(lab.agent_folder(host) / control::kSocketName)) {
      try {
        answers = !control::Client(lab.agent_folder(host), 1s).status().empty();
      } catch (const std::exception&) {  // NOLINT(bugprone-empty-catch): the log says more
      }
    }
    return answers || Cgroup(cgroup).processes().empty();
  });
  if (!answers) base::fail("the agent of {} did not start:\n{}", host.name(), base::read_file(lab.log(host)));
}

pid_t agent_pid(const Lab& lab, Host host) {
  if (lab.record(host).state != State::kRunning) return 0;
  const std::vector<pid_t> processes = Cgroup(lab.cgroup(host.name())).processes();
  const auto worker = std::ranges::find_if(
      processes, [&](pid_t process) { return std::ranges::count(processes, parent_of(process)) != 0; });
  return worker != processes.end() ? *worker : 0;
}

template <typename Call>
void Agent::tell(const Call& call) const {
  if (!lab_.plan().agents) return;
  try {
    call(control::Client(lab_.agent_folder(host_), patience_));
  } catch (const std::exception& error) {
    base::fail("{}: {}", host_.name(), error.what());
  }
}

uint64_t Agent::add(Vm vm) const {
  uint64_t incarnation = lab_.record(vm).incarnation + 1;
  tell([&](const control::Client& agent) { incarnation = agent.add(spec_of(lab_, vm, 0)); });
  return incarnation;
}

void Agent::depart(Vm vm, Host to) const {
  tell([&](const control::Client& agent) { agent.depart(vm.name(), to.name()); });
}

// A dump spares the anchor, so that still tells of a crash, and the move needs no time limit.
control::Checkpoint Agent::depart_for_dump(Vm vm, Host to, const std::filesystem::path& images) const {
  control::Checkpoint saved;
  tell([&](const control::Client& agent) {
    saved = control::prepare_checkpoint(agent, {{"name", vm.name()}, {"to", to.name()}}, images, 0s);
  });
  return saved;
}

void Agent::lift_fence(Vm vm) const {
  tell([&](const control::Client& agent) {
    agent.call("fence", {{"netns", lab_.netns(vm.name())}, {"on", false}});
  });
}

void Agent::arrive(Vm vm, uint64_t incarnation) const {
  tell([&](const control::Client& agent) { agent.arrive(spec_of(lab_, vm, incarnation)); });
}

void Agent::remove(Vm vm) const {
  tell([&](const control::Client& agent) { agent.remove(vm.name()); });
}

void Agent::ended(Vm vm) const {
  tell([&](const control::Client& agent) { agent.remove(vm.name(), true); });
}

}  // namespace nearwire::lab
