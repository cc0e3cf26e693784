// Finds the channels and mailboxes that a VM's processes have mapped, which is all that an earlier agent
// leaves behind. Looking into a process can wait on that process, so a survey is one of its VM's errands.
#pragma once

#include <memory>
#include <vector>

#include "agent/channels/channel_file.hpp"
#include "agent/pairing/pager.hpp"
#include "agent/vms/residents.hpp"
#include "agent/vms/scheduling.hpp"

namespace nearwire::agent {

struct FoundChannel {
  ChannelName name;
  Process::Memfd memfd;
  std::shared_ptr<ChannelFile> file;  // if it might be adopted, and this process is its side 0
};

// A process that has met an agent.
struct FoundGuest {
  std::shared_ptr<const Process> process;
  base::Descriptor mailbox_file;
  std::shared_ptr<Pager> pager;  // null if it has no mailbox that this agent understands
  std::vector<FoundChannel> channels;
};

// The CPU time that one errand may spend on a VM's mappings. It is several times what a VM at all its limits
// needs. One that maps memfds without end must not keep a thread for ever.
class Effort {
 public:
  [[nodiscard]] bool is_spent() const { return cpu_time() - began_ > std::chrono::seconds(3); }

 private:
  Clock::duration began_ = cpu_time();
};

struct Survey {
  std::vector<FoundGuest> guests;
  bool is_whole = true;  // false if the VM had too many mappings or new processes to look at
};

// Maps the channels that bear the mark of `signer`, a LeaseSigner's id. Give 0 to map none. A process
// can leave a channel to a child and exit, so this goes on until no process has been born meanwhile.
Survey survey(Residents residents, uint32_t signer, const Errands& closings);

}  // namespace nearwire::agent
