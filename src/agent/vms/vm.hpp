#pragma once

#include <memory>
#include <set>
#include <vector>

#include "agent/vms/barrier.hpp"
#include "agent/vms/errands.hpp"
#include "agent/vms/idle_guests.hpp"
#include "agent/vms/quota.hpp"
#include "agent/vms/scheduling.hpp"
#include "agent/vms/tcp_table.hpp"
#include "base/descriptor.hpp"
#include "control/protocol.hpp"
#include "sockets/conntrack.hpp"

namespace nearwire::agent {

using sockets::Conntrack;

struct Quotas {
  std::shared_ptr<Quota> memory;  // bytes
  std::shared_ptr<Quota> descriptors;
  std::shared_ptr<Quota> offers;
};

// An open network namespace.
struct Netns {
  explicit Netns(const std::string& path);

  base::Descriptor descriptor;
  ino_t inode = 0;                // as processes name it; reused once the namespace is gone
  uint64_t cookie = 0;            // never reused
  bool has_unix_sockets = false;  // as any process that has met an agent does
};

// What the agent holds for one registered VM.
struct Vm {
  Vm(Rota& rota, const Quotas& quotas, control::VmSpec description, Netns opened);

  [[nodiscard]] bool owns(const sockets::Address& address) const { return addresses.contains(address); }

  // Closes descriptors that the VM has had a hand in. They count against it until that is done.
  void discard(std::vector<base::Descriptor> foreign);
  void discard(base::Descriptor foreign);
  // Whoever holds the result keeps the VM's departure from being confirmed.
  std::shared_ptr<Barrier> seals_under_way();

  control::VmSpec spec;
  std::set<sockets::Address> addresses;  // those of `spec` that are beyond dispute
  bool discovered = false;
  bool departed = false;
  std::string destination;  // the host it has departed for, if known
  IdleGuests idle_guests;

  Netns netns;
  TcpTable tcp;
  Conntrack conntrack;

  // Memory for new channels and for growth is counted apart, so that a VM whose channels have grown can still
  // get a new one.
  std::shared_ptr<Share> founding_memory;
  std::shared_ptr<Share> growth_memory;
  std::shared_ptr<Share> descriptors;
  std::shared_ptr<Share> offers;
  Claim own_descriptors;
  std::shared_ptr<Turns> turns;
  std::weak_ptr<Barrier> seals;  // expired if none is under way
  Errands errands;               // calls that take its sockets' locks, or look into its processes
  Errands closings;  // apart, since a departure waits for the others, and a socket can linger for hours
};

}  // namespace nearwire::agent
