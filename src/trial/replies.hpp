// Reply times, from the order of reads and writes. A reply time runs from the first byte of a request to the
// first byte that comes back. The client's view counts if it is tapped, and otherwise the server's.
#pragma once

#include <unordered_map>

#include "capture/taps.hpp"

namespace nearwire::trial {

class Replies {
 public:
  void add(const capture::Transfer& transfer);
  // In seconds, by the network namespace of the server.
  [[nodiscard]] std::map<ino_t, std::vector<double>> times(const capture::CounterClock& clock) const;

 private:
  struct Step {
    uint64_t counter;
    bool is_request;
    bool follows_gap;
  };
  struct End {
    ino_t netns = 0;
    sockets::Endpoint client{};
    bool has_dialled = false;
    std::vector<Step> steps{};  // by counter
  };

  std::unordered_map<uint64_t, End> ends_;  // by cookie
};

}  // namespace nearwire::trial
