// Crash detection as the agent sees it. A Watch notices when this host's VMs crash, exchanges that news with
// the other hosts, notices hosts that fall silent, and resets the local sockets whose peers are gone. It does
// all that on a thread of its own: calls return at once, and take effect in order.
#pragma once

#include <sys/types.h>

#include <cstdint>
#include <filesystem>
#include <functional>
#include <memory>
#include <nlohmann/json.hpp>
#include <string>
#include <vector>

#include "sockets/flow.hpp"

namespace nearwire::fleet {

struct Settings {
  std::string listen;              // ADDRESS:PORT at which other hosts reach this one. Empty: no other hosts
  std::vector<std::string> peers;  // some other hosts' `listen`; the rest are learnt from them
  std::filesystem::path key_file;  // the fleet's shared secret, at least 32 bytes
};

struct Vm {
  std::string name;
  std::string tenant;
  uint64_t incarnation = 0;
  std::vector<sockets::Address> addresses;
  int netns = -1;  // a descriptor, which the Watch duplicates
  pid_t pid = 0;   // the VM has crashed when this process ends. 0: only `remove` can say so
};

class Watch {
 public:
  // Called on the Watch's thread when the process of a VM, resident or departed, has ended.
  using Crashed = std::function<void(const std::string& name, uint64_t incarnation)>;

  // Throws if a setting is wrong or the port is taken.
  Watch(const Settings& settings, const std::filesystem::path& state_folder, Crashed crashed);
  ~Watch();

  // The VM has started or arrived here, or its departure was rolled back.
  void add(const Vm& vm);
  // The VM was here before the agent restarted. Unlike `add`, this yields to news that it has moved since.
  void restore(const Vm& vm);
  // This host still answers for the VM until another announces its arrival, and resets its sockets until
  // `remove`.
  void depart(const std::string& name);
  // Partners get errors if `crashed`, or if the VM's process has ended. Otherwise their connections stay.
  void remove(const std::string& name, bool crashed);

  // Counters and the fleet's size, for `nearwire status`. All values are numbers.
  [[nodiscard]] nlohmann::json status() const;

 private:
  class Worker;
  std::unique_ptr<Worker> worker_;
};

}  // namespace nearwire::fleet
