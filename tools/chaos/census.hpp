// Counts what agents and programs hold, from /proc and from the agents' own status.
#pragma once

#include <sys/types.h>

#include <set>
#include <vector>

#include "chaos/timeline.hpp"
#include "lab/lab.hpp"

namespace nearwire::chaos {

// Descriptors, mappings, shared memory and connections, summed over the lab's agents.
Figures count_agents(const lab::Lab& lab);

// "programs.channel_mappings", summed over the processes.
Figures count_programs(const std::vector<pid_t>& processes);
int64_t count_descriptors(pid_t process);
// If the process maps a channel, writes its command, mappings and threads' system calls to a file in
// `folder`.
void keep_evidence_of_leak(pid_t process, const std::filesystem::path& folder);

// Enters in the timeline what the kernel says of both ends of each of these callers that has waited long.
void examine_stalls(const lab::Lab& lab, const std::vector<End>& ends, TimelineWriter& timeline);

// What the agents were seen to do during a run.
class AgentWatch {
 public:
  struct MemoryUse {
    int64_t bytes = 0;
    int64_t budget = 1;
  };

  AgentWatch(const lab::Lab& lab, TimelineWriter& timeline) : lab_(lab), timeline_(timeline) {}

  // Passes over an agent that does not answer.
  void sample();

  [[nodiscard]] int64_t peak_memory() const { return peak_memory_; }
  // The sample with the greatest share of its budget.
  [[nodiscard]] MemoryUse fullest() const { return fullest_; }
  [[nodiscard]] int restarts(lab::Host host) { return static_cast<int>(workers_[host.number].size()) - 1; }

 private:
  const lab::Lab& lab_;
  TimelineWriter& timeline_;
  int64_t peak_memory_ = 0;
  MemoryUse fullest_;
  std::map<int, std::set<pid_t>> workers_;
};

}  // namespace nearwire::chaos
