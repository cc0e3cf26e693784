// The connections that CRIU has restored in one network namespace (control/checkpoint.hpp).
#pragma once

#include <sys/stat.h>

#include <map>
#include <mutex>

#include "agent/processes/process.hpp"
#include "sockets/sequences.hpp"

namespace nearwire::agent {

// Any thread may use it.
class RestoredSockets {
 public:
  explicit RestoredSockets(uint64_t netns_cookie);

  // The bytes that a socket's counters lack.
  struct Lost {
    uint32_t sent = 0;
    uint32_t received = 0;
  };
  // Takes the numbers from which the socket counts. A later connection with its addresses counts from others.
  std::optional<Lost> lost_by(const sockets::Flow& flow, uint32_t sent_from, uint32_t received_from);

  // If these are a restored socket's numbers, adds what its counters have lost, and stamps that on the socket
  // for its holder (protocol/wire/positions.hpp).
  void correct(sockets::Sequences& numbers, const sockets::Flow& flow, const Process& holder, int descriptor,
               uint64_t inode);

 private:
  std::string file_;
  std::mutex mutex_;
  std::pair<ino_t, long> version_;  // of the file that was read
  std::map<std::tuple<sockets::Flow, uint32_t, uint32_t>, Lost> known_;
};

}  // namespace nearwire::agent
