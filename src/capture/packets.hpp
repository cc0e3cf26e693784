// Makes up the TCP segments that would have carried some transfers.
#pragma once

#include <optional>

#include "capture/taps.hpp"

namespace nearwire::capture {

class Packets {
 public:
  // Appends to `to` in the form that pcapng.cpp reads. Missing bytes leave a gap in the sequence numbers.
  void add(const Transfer& transfer, int64_t time, std::string& to);

  size_t connections = 0;
  uint64_t bytes = 0;
  uint64_t unseen_bytes = 0;  // that no program had in its memory, as in a splice

 private:
  struct Direction {
    uint32_t sequence = 0;
    uint64_t cookie = 0;  // of the socket at its source
    // If both ends are tapped, each byte is recorded twice, and the first end to record this direction
    // counts.
    std::optional<bool> is_from_writes;
  };

  std::map<sockets::Flow, Direction> directions_;  // by source and destination
};

}  // namespace nearwire::capture
