// A view summed up by service. A service is the VMs that are replicas of each other.
#pragma once

#include <map>

#include "traffic/view.hpp"

namespace nearwire::traffic {

struct Workload {
  enum class Kind { kNoPod, kDeployment, kStatefulSet, kOtherPod };

  std::string service;  // NAMESPACE/NAME for a pod
  Kind kind;
};

// Kubernetes cuts what comes before a pod's last five characters to this length.
inline constexpr size_t kLongestPodPrefix = 58;

// By the VM's name alone, without what Kubernetes or Compose adds to number a replica.
Workload workload_of(const std::string& vm);

// Of messages a second.
struct Shares {
  double all = 0;
  double local = 0;
  double on_rings = 0;

  void add(const View& view, const Flow& flow);
  [[nodiscard]] double local_share() const { return all > 0 ? local / all : 0; }
  [[nodiscard]] double ring_share() const { return all > 0 ? on_rings / all : 0; }
};

struct Summary {
  struct Service {
    std::string name;
    size_t vms = 0;
    double cores = 0;
    double kernel_cores = 0;  // a part of `cores`
    Shares messages{};        // that it sends or receives
  };
  struct Pair {
    std::string client;  // a service, an address or kUnknownPeer
    std::string server;
    Flow sum;  // its parties mean nothing
  };

  Shares messages;
  // The busiest come first.
  std::vector<Service> services;
  std::vector<Pair> pairs;
};

// The messages a second that rings would carry, for each service. It is for `assess`, which knows no flows
// between hosts.
class MessagesByService {
 public:
  void add(const std::string& vm, double messages_per_second);
  // [{"name", "messages_per_second"}], with the busiest first.
  [[nodiscard]] nlohmann::json json() const;

 private:
  std::map<std::string, double> sums_;
};

inline constexpr char kUnknownPeer[] = "(unknown)";

Summary summarize(const View& view);
nlohmann::json json_of(const Summary& summary);

}  // namespace nearwire::traffic
