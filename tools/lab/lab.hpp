// A lab: hosts and VMs made of namespaces and cgroups, with an agent on each host. All its state is in files,
// so any number of threads and processes may work on one lab at once. Every failure is an exception.
//
//   /run/nearwire/labs/LAB/plan.json       written last by `up`
//                          hosts/HOST/     the agent's state folder
//                          logs/HOST.log   the agent's output
//                          netns/NAME      each VM's and host's network namespace, and the fabric's
//                          records/        where each VM and host stands, and their locks
//   CGROUP2/nearwire-lab-LAB/NAME          each VM's processes, and each host's agent
//                            hypervisor/   migrations under way, and each VM's anchor
//
// What can be done to a lab is in build.hpp, lifecycle.hpp, migration.hpp, faults.hpp and verify.hpp.
#pragma once

#include <filesystem>
#include <nlohmann/json.hpp>
#include <string>
#include <vector>

#include "base/descriptor.hpp"
#include "lab/plan.hpp"

namespace nearwire::lab {

enum class State { kRunning, kStopped, kCrashed };
NLOHMANN_JSON_SERIALIZE_ENUM(State, {{State::kRunning, "running"},
                                     {State::kStopped, "stopped"},
                                     {State::kCrashed, "crashed"}})

struct VmRecord {
  State state = State::kStopped;
  int host = 0;     // where it is, or last was. A migration commits by changing this
  int origin = -1;  // where an unfinished migration began
  bool paused = false;
  uint64_t incarnation = 0;
  uint64_t moves = 0;  // migrations begun

  [[nodiscard]] bool moving() const { return origin >= 0; }
  bool operator==(const VmRecord&) const = default;
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(VmRecord, state, host, origin, paused, incarnation, moves)

struct HostRecord {
  State state = State::kStopped;
  bool partitioned = false;
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(HostRecord, state, partitioned)

// $NEARWIRE_LAB, or "default".
std::string current_name();

// Where a lab's things are, whether or not it is up. `part` is a VM's or a host's name.
class Site {
 public:
  static constexpr char kFabric[] = "fabric";
  static constexpr char kHypervisor[] = "hypervisor";

  // Throws if the name is not fit for a lab.
  explicit Site(std::string name = current_name());

  [[nodiscard]] const std::string& name() const { return name_; }
  [[nodiscard]] std::filesystem::path folder() const;
  [[nodiscard]] std::filesystem::path plan_file() const { return folder() / "plan.json"; }
  [[nodiscard]] std::filesystem::path key_file() const { return folder() / "fleet.key"; }
  [[nodiscard]] std::filesystem::path netns(const std::string& part) const {
    return folder() / "netns" / part;
  }
  [[nodiscard]] std::filesystem::path agent_folder(Host host) const {
    return folder() / "hosts" / host.name();
  }
  // In a rigged lab: the seconds by which the host's wall clock is off, as a 64-bit number.
  [[nodiscard]] std::filesystem::path clock_file(Host host) const {
    return folder() / "records" / (host.name() + ".clock");
  }
  [[nodiscard]] std::filesystem::path log(Host host) const {
    return folder() / "logs" / (host.name() + ".log");
  }
  // Holds every process of the lab: its cpu.stat counts them all, and BPF attached to it sees every VM.
  [[nodiscard]] std::filesystem::path cgroup() const;
  // A VM's processes, wherever it is; or a host's agent, without its VMs.
  [[nodiscard]] std::filesystem::path cgroup(const std::string& part) const { return cgroup() / part; }

  // Holds the process that stands for the VM on its host, as QEMU's would. Its end is all that a host sees of
  // a crash.
  [[nodiscard]] std::filesystem::path anchor_cgroup(Vm vm) const { return cgroup(kHypervisor) / vm.name(); }

 private:
  std::string name_;
};

// Held until destroyed, or until the process ends.
using Lock = base::Descriptor;

class Lab : public Site {
 public:
  // Opens a lab that is up.
  explicit Lab(std::string name = current_name());
  // A lab that is being built.
  Lab(Site site, Plan plan) : Site(std::move(site)), plan_(std::move(plan)) {}

  [[nodiscard]] const Plan& plan() const { return plan_; }
  [[nodiscard]] std::vector<Vm> vms() const;
  [[nodiscard]] std::vector<Host> hosts() const;
  // These throw if the lab has none of that name.
  [[nodiscard]] Vm vm(const std::string& name) const;
  [[nodiscard]] Host host(const std::string& name) const;

  [[nodiscard]] VmRecord record(Vm vm) const;
  [[nodiscard]] HostRecord record(Host host) const;
  [[nodiscard]] Host host_of(Vm vm) const { return Host{record(vm).host}; }
  // The running VMs of a host.
  [[nodiscard]] std::vector<Vm> vms_on(Host host) const;
  // These throw unless it is running.
  VmRecord running(Vm vm) const;        // NOLINT(modernize-use-nodiscard)
  HostRecord running(Host host) const;  // NOLINT(modernize-use-nodiscard)
  // What `lab list --json` prints.
  [[nodiscard]] nlohmann::json describe() const;

  // Puts the calling process in a VM's cgroup, and the calling thread in its network namespace.
  void enter(Vm vm) const;

  // Locks are taken in this order. A turn lasts for a whole migration, start or stop. The other two guard a
  // record and its links, and are never held while waiting for an agent, so that a crash waits for nothing.
  [[nodiscard]] Lock take_turn(const std::string& part) const;
  [[nodiscard]] Lock lock(Vm vm) const;
  [[nodiscard]] Lock lock(Host host) const;
  void save(Vm vm, const VmRecord& record) const;
  void save(Host host, const HostRecord& record) const;

 private:
  [[nodiscard]] std::filesystem::path record_file(const std::string& part,
                                                  const char* ending = ".json") const;

  Plan plan_;
};

// Waits for an exclusive lock on a file or folder.
Lock lock_file(base::Descriptor file);

// Throws unless this process may make namespaces and cgroups.
void require_privilege();

}  // namespace nearwire::lab
