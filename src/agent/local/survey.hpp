// Finds the channels and mailboxes that a VM's processes have mapped, which is all that an earlier agent
// leaves behind. Looking into a process can wait on that process, so a survey is one of its VM's errands.
#pragma once

#include <memory>
#include <optional>
#include <unordered_set>
#include <vector>

#include "agent/channels/channel_file.hpp"
#include "agent/common/quota.hpp"
#include "agent/common/scheduling.hpp"
#include "agent/local/idle_guests.hpp"
#include "agent/local/pager.hpp"
#include "agent/processes/residents.hpp"

namespace nearwire::agent {

struct FoundChannel {
  ChannelName name;
  Process::Memfd memfd;
  std::shared_ptr<ChannelFile> file;  // if it might be adopted. Not every one of its processes has it
};

// A process that has met an agent. There can be more of them than the agent has files, so each is looked up
// again by its id. Opening one of its memfds proves that it is the same process, or has the same memory.
struct FoundGuest {
  // What a session needs, beside the pager's bell.
  struct Files {
    std::shared_ptr<const Process> process;
    base::Descriptor mailbox;
    Claim claim;
  };

  pid_t task;
  Process::Memfd mailbox{};
  std::shared_ptr<Pager> pager{};  // null if it has no mailbox that this agent understands
  std::vector<FoundChannel> channels{};
  std::optional<Files> files{};  // if a channel of its own might be adopted. Only then has the pager a bell
  IdleGuests::Bell bell{};       // if it has a pager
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
  bool is_whole = true;  // false after too many mappings or new processes, or a failure to look
};

// Maps the channels that bear the mark of `signer`, a LeaseSigner's id, and keeps their processes' files as
// far as `descriptors` has room. Give 0 to do neither. A process can leave a channel to a child and exit, so
// this goes on until no process has been born meanwhile.
Survey survey(Residents residents, uint32_t signer, const Errands& closings,
              const std::shared_ptr<Share>& descriptors = nullptr);

// After seal_orphans, and on the same errand. Only the channels that have unread bytes or a stranded run, and
// are not `adopted`, then have a file.
void map_unread(Survey& found, const std::unordered_set<ino_t>& adopted);
// After seal_orphans, and on the same errand: tells each guest to look for seals and to call.
void invite(const Survey& found);

}  // namespace nearwire::agent
