// Crash detection as the agent sees it. A CrashMonitor notices when this host's VMs crash, exchanges that
// news with the other hosts, notices hosts that fall silent, and resets the local sockets whose peers are
// gone.
//
// One thread probes and reads datagrams, each VM has a thread that sweeps its sockets, and another writes the
// state files. Calls return at once and take effect in order: none waits for a VM, a disk or the log.
#pragma once

#include <sys/types.h>

#include <cstdint>
#include <filesystem>
#include <functional>
#include <map>
#include <memory>
#include <nlohmann/json.hpp>
#include <string>
#include <vector>

#include "sockets/flow.hpp"

namespace nearwire::fleet {

struct FleetSettings {
  std::string listen;              // ADDRESS:PORT at which other hosts reach this one. Empty: no other hosts
  std::vector<std::string> peers;  // some other hosts' `listen`; the rest are learnt from them
  std::string key;                 // the fleet's shared secret, at least 32 bytes
  std::string partition_ms =
      "1400";                // how long a host may be silent before connections are reset, or "never"
  std::string own_tenant{};  // the one that this host's containers have by default: see strangers.hpp
};

struct MonitoredVm {
  std::string name;
  std::string tenant;
  uint64_t incarnation = 0;
  std::vector<sockets::Address> addresses;
  int netns = -1;          // a descriptor, which the CrashMonitor duplicates
  pid_t pid = 0;           // the VM has crashed when this process ends. 0: only `remove` can say so
  uint64_t admission = 0;  // tells this registration from an earlier one of the same run
};

enum class Exit {
  kStopped,  // or moved away. Its partners keep their connections
  kEnded,    // its process, link or namespace is gone, perhaps by a clean exit. If it had departed, it is
             // missing
  kDisconnected,  // as kEnded, but its programs may live on, and its link is about to go
  kCrashed,       // its host has said so
};

class CrashMonitor {
 public:
  // Called on the CrashMonitor's thread once a VM's process has ended and the fleet has its verdict: it has
  // crashed, or has departed and been announced elsewhere or given up. `unseen` is for a crash that was found
  // late, so that the sockets of the namespace's younger processes have been spared.
  using Gone = std::function<void(const std::string& name, uint64_t admission, bool unseen)>;

  // The incarnations of the VMs that the last agent had, each with its `pid`, or 0 if it has departed.
  using Registered = std::multimap<uint64_t, pid_t>;

  // `memfd` passes from each worker to the next, or is -1. Throws if a setting is wrong or the port is taken.
  CrashMonitor(const FleetSettings& settings, const std::filesystem::path& state_folder, int memfd,
               const Registered& registered, Gone gone);
  ~CrashMonitor();

  // The VM has started or arrived here, or its departure was rolled back.
  void add(const MonitoredVm& vm);
  // The VM was here before the agent restarted. Unlike `add`, this yields to news that it has moved since.
  void restore(const MonitoredVm& vm, bool departed);
  // Call it once all are restored. It looks at the connections that may have missed a ruling meanwhile.
  void resume();
  // This host still answers for the VM until another announces its arrival, and resets its sockets until
  // `remove`.
  void depart(const std::string& name);
  // A VM whose process has ended here has crashed, whatever `exit` says. False if it was not being watched. A
  // crash still counts for one that has departed and been removed, while no other host has announced it.
  bool remove(const std::string& name, Exit exit);
  // For a crashed VM that is no longer watched. Resets the connections of its programs that had started by
  // `dead_by`, unless a next run has been announced.
  void silence(const MonitoredVm& vm, std::chrono::milliseconds dead_by);
  // The VM was here before the agent restarted, and its namespace is not. If its process lives, that is
  // awaited.
  void lose(const MonitoredVm& vm, Exit exit);
  // Whether the fleet has each of the VM's addresses as this incarnation's, and has not seen it end.
  [[nodiscard]] bool is_on_record(const MonitoredVm& vm) const;

  // Whether a running VM, on any host, has one of these addresses.
  [[nodiscard]] bool has_owner(const MonitoredVm& vm) const;

  // More hosts to ask for the fleet, like `peers`. Each call replaces the last one's.
  void introduce(const std::vector<sockets::Endpoint>& hosts);
  // Waits a moment for dead VMs' sockets to be reset and the state files to be written, before an orderly
  // stop.
  void flush();

  // Counters and the fleet's size, for `nearwire status`. All values are numbers.
  [[nodiscard]] nlohmann::json status() const;

 private:
  class Workings;
  std::unique_ptr<Workings> workings_;
};

}  // namespace nearwire::fleet
