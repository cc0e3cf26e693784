// What the processes of each network namespace use, as /proc shows it. A process can hold up a reading.
#pragma once

#include <sys/types.h>

#include <chrono>
#include <map>

#include "traffic/sample.hpp"

namespace nearwire::assess {

struct ProcessReading {
  struct Process {
    pid_t pid;
    ino_t netns;
    double seconds;         // of CPU time, with that of the children which it has waited for
    double kernel_seconds;  // a part of those
    uint64_t memory_bytes;  // resident
    uint32_t threads;
    std::string program;
    bool is_unlimited_go;
  };

  std::chrono::steady_clock::time_point taken;
  std::vector<Process> processes;
};

// Those in this process's own namespace count if `counts_here` says so.
ProcessReading read_processes(bool (*counts_here)(pid_t) = nullptr);

// Counts a page that several processes share only once. The kernel walks their page tables for that, so this
// takes the largest first, and leaves those that it has not reached by the deadline.
void divide_shared_memory(ProcessReading& reading, std::chrono::steady_clock::time_point deadline);

// By the inode of the namespace.
std::map<ino_t, traffic::Usage> usage_between(const ProcessReading& before, const ProcessReading& after);

ino_t inode_of_netns(int descriptor);

}  // namespace nearwire::assess
