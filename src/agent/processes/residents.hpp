// Which processes are in a network namespace. The kernel keeps no such list, so the machine's is searched.
#pragma once

#include <sys/types.h>

#include <limits>
#include <set>
#include <vector>

#include "agent/processes/process.hpp"

namespace nearwire::agent {

// All the machine's processes. Any that it lacks has an id that was given out after `newest`.
struct ProcessListing {
  uint64_t earlier_failures = failed_looks();
  pid_t newest = newest_task();
  std::vector<Located> processes = live_processes();

  void update();
};

// The whole machine is listed once, and after that only the ids that have been given out since. A process
// that earlier searches have found in one other VM for over a second is taken to stay there, and not asked
// again.
class Residents {
 public:
  explicit Residents(ino_t netns) : netns_(netns) {}
  // Starts from a listing, which may serve many namespaces.
  Residents(ino_t netns, const ProcessListing& listing);
  // The same from one listing for all callers, so that many processes' ends cost one search. It may miss a
  // process that has entered the namespace in the last seconds, but none that was born there.
  static Residents shared(ino_t netns);

  [[nodiscard]] const std::set<pid_t>& tasks() const { return tasks_; }
  [[nodiscard]] size_t tasks_asked() const { return tasks_asked_; }
  // False if a task, or what was asked of one, may have been missed for want of files.
  [[nodiscard]] bool is_sure() const { return failed_looks() == earlier_failures_; }

  // True if it met a task that may since have had a child in the namespace.
  bool update();

 private:
  bool search_machine();
  // Returns the task's namespace, or 0 if it has ended.
  ino_t consider(pid_t task);

  ino_t netns_;
  uint64_t earlier_failures_ = failed_looks();
  pid_t newest_ = std::numeric_limits<pid_t>::max();
  std::set<pid_t> tasks_;
  size_t tasks_asked_ = 0;
  std::optional<uint64_t> shared_misses_;  // of the shared listing at the last look, if it uses that
};

}  // namespace nearwire::agent
