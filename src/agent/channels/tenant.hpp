// What the agent does to the socket behind one end of a slot. It borrows the socket from its process, and
// changes it under the socket's lock. The VM can make either step wait, so both are for its errands.
//
// A guest that leaves the slot meanwhile waits for Tenancy::kLingerDone, so as a rule no loan outlasts the
// program's own close.
#pragma once

#include <vector>

#include "agent/vms/process.hpp"
#include "protocol/channel/layout.hpp"

namespace nearwire::agent {

// One end of a slot: two words of its Tenancy, and the socket that the agent knows it to stand for.
struct Tenant {
  channel::Atomic<uint32_t>* state;
  channel::Atomic<int32_t>* descriptor;
  uint64_t cookie;
};

// Makes some sockets of one process send a reset if it dies, and keep a first urgent byte, as they would with
// their unread bytes in the kernel.
class ResetOnClose {
 public:
  // Leaves out a tenant that has left, or has been seen to. Never waits.
  void add(const Tenant& reader);
  [[nodiscard]] bool empty() const { return readers_.empty(); }

  // On an errand. It may run twice for one tenant, even at once.
  void apply(const Process& process) const;

 private:
  std::vector<Tenant> readers_;
};

// Sends a window probe on each kernel connection, so that firewalls on its way keep their state.
void send_loans(const Process& process, const std::vector<Tenant>& senders);
// See wire::Widen.
void widen_send_buffer(const Process& process, const Tenant& sender, uint32_t bytes);
// Takes the mark that those two leave while they work off a tenant. Never waits.
void end_loan(const Tenant& sender);

}  // namespace nearwire::agent
