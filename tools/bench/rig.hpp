// The machine that a benchmark runs on: some cores, a folder for files, and for each trial a fresh lab. The
// lab is made and changed through the command line of the path's own build, so that one run can compare
// builds.
#pragma once

#include <filesystem>
#include <memory>
#include <nlohmann/json.hpp>
#include <optional>

#include "bench/cpu_groups.hpp"
#include "bench/cpus.hpp"
#include "bench/path.hpp"
#include "bench/process.hpp"
#include "bench/sockmap.hpp"
#include "lab/lab.hpp"
#include "lab/migration.hpp"

namespace nearwire::bench {

struct RigShape {
  int loaded_hosts() const { return load_on_first_host ? 1 : hosts; }

  int hosts = 1;
  int vms = 2;       // on each host
  size_t cores = 8;  // for each host, if there are that many; otherwise the hosts divide what there is
  int mtu = lab::Plan{}.mtu;
  bool spare_host = false;          // one more in the fleet, with no VMs. It has the cores that are left over
  bool load_on_first_host = false;  // the others then only serve it, on the same cores
  bool cold = false;                // whether programs leave their connections unused until the load starts
};

class Rig {
 public:
  // Takes the last of the given CPUs.
  Rig(const RigShape& shape, const Cpus& available);
  Rig(const Rig&) = delete;
  Rig& operator=(const Rig&) = delete;
  ~Rig();

  const RigShape& shape() const { return shape_; }
  // Those that run the workload.
  std::vector<lab::Vm> vms() const;
  lab::Host spare_host() const { return {shape_.hosts}; }
  const Cpus& cpus() const { return cpus_; }
  // A host for which no cores are left shares the others'.
  Cpus cpus_of(lab::Host host) const;
  // Those of the host where a VM started.
  Cpus cpus_of(lab::Vm vm) const { return cpus_of(lab::Host{vm.number / shape_.vms}); }
  const std::filesystem::path& folder() const { return folder_; }

  // Replaces the lab by a new one for this path. Only Nearwire's paths have agents.
  void use(const Path& path);
  const Path& path() const { return path_; }
  bool uses(Carrier carrier) const { return path_.carrier == carrier; }
  const lab::Lab& lab() const { return lab_.value(); }
  const CpuGroups& groups() const { return groups_.value(); }
  // The file that programs on bare queues share.
  std::string queue_memory() const;

  // Starts a program in a session of its own and in its VM's scheduling group.
  std::unique_ptr<Process> start(lab::Vm vm, const Words& command) const;
  // These two return once the program listens on the port.
  void await_listening(Process& server, lab::Vm vm, int port) const;
  std::unique_ptr<Process> serve(lab::Vm vm, int port, const Words& command) const;

  std::string nearwire_program() const;
  // Runs a command of the path's `nearwire` to its end, and returns its output.
  std::string nearwire(const Words& arguments) const;
  // Starts a VM that has stopped or crashed.
  void boot(lab::Vm vm) const;
  // Its programs go to the new host's cores, unless the benchmark gives them homes.
  lab::MigrationReport migrate(lab::Vm vm, lab::Host to) const;

  // The end of each agent's log, to explain a failure.
  std::string logs() const;
  // Of the agents, and of the programs in the VMs.
  std::vector<pid_t> processes() const;

 private:
  void take_down();

  RigShape shape_;
  Cpus cpus_;
  Cpus spare_cpus_;
  Pinned pinned_;
  std::string name_;  // of the lab
  std::filesystem::path folder_;
  Path path_;
  std::optional<lab::Lab> lab_;
  std::optional<CpuGroups> groups_;
  std::optional<Sockmap> sockmap_;
  base::Descriptor queue_memory_;
};

}  // namespace nearwire::bench
