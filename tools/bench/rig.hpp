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
  int hosts = 1;
  int vms = 2;       // on each host
  size_t cores = 8;  // for each host, if there are that many; otherwise the hosts divide what there is
  int mtu = lab::Plan{}.mtu;
};

class Rig {
 public:
  // Takes the last of the given CPUs.
  Rig(const RigShape& shape, const Cpus& available);
  Rig(const Rig&) = delete;
  Rig& operator=(const Rig&) = delete;
  ~Rig();

  const Cpus& cpus() const { return cpus_; }
  // Those of the host where a VM started. It keeps them when it migrates.
  Cpus cpus_of(lab::Vm vm) const;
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
  // Returns once the program listens on the port.
  std::unique_ptr<Process> serve(lab::Vm vm, int port, const Words& command) const;

  // Runs a command of the path's `nearwire` to its end, and returns its output.
  std::string nearwire(const Words& arguments) const;
  lab::MigrationReport migrate(lab::Vm vm, lab::Host to) const;

  // The end of each agent's log, to explain a failure.
  std::string logs() const;
  // Of the agents, and of the programs in the VMs.
  std::vector<pid_t> processes() const;

 private:
  std::string nearwire_program() const;
  void take_down();

  RigShape shape_;
  Cpus cpus_;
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
