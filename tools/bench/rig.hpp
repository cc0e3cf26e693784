#pragma once

#include <filesystem>
#include <memory>
#include <nlohmann/json.hpp>
#include <optional>

#include "bench/cpus.hpp"
#include "bench/process.hpp"
#include "bench/sockmap.hpp"
#include "lab/lab.hpp"

namespace nearwire::bench {

// What carries the connections between VMs of one host.
enum class Path { kTcp, kSockmap, kNearwire, kBare };
NLOHMANN_JSON_SERIALIZE_ENUM(Path, {{Path::kTcp, "tcp"},
                                    {Path::kSockmap, "sockmap"},
                                    {Path::kNearwire, "nearwire"},
                                    {Path::kBare, "bare"}})

struct RigShape {
  int hosts = 1;
  int vms = 2;       // on each host
  size_t cores = 8;  // for each host, if there are that many; otherwise the hosts share them all
  int mtu = lab::Plan{}.mtu;
};

// A lab of the benchmark's own, on the last of the given CPUs, and a folder for its files.
class Rig {
 public:
  Rig(const RigShape& shape, const Cpus& available);
  Rig(const Rig&) = delete;
  Rig& operator=(const Rig&) = delete;
  ~Rig();

  const lab::Lab& lab() const { return lab_; }
  const Cpus& cpus() const { return cpus_; }
  const std::filesystem::path& folder() const { return folder_; }

  // Ends whatever runs in the VMs, and sets the path for the programs started from now on.
  void use(Path path);
  Path path() const { return path_; }
  // The file that programs on the bare path share.
  std::string bare_memory() const;

  std::unique_ptr<Process> start(lab::Vm vm, const Words& command) const;
  // Returns once the program listens on the port.
  std::unique_ptr<Process> serve(lab::Vm vm, int port, const Words& command) const;

  // Of the agents, and of the programs in the VMs.
  std::vector<pid_t> processes() const;

 private:
  Cpus cpus_of(lab::Vm vm) const;

  RigShape shape_;
  Cpus cpus_;
  Pinned pinned_;
  lab::Lab lab_;
  std::filesystem::path folder_;
  Path path_ = Path::kTcp;
  std::optional<Sockmap> sockmap_;
  base::Descriptor bare_memory_;
};

}  // namespace nearwire::bench
