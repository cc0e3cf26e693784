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
  struct End {
    ino_t netns = 0;
    sockets::Endpoint client{};
    bool has_dialled = false;
    uint64_t asked_at = 0;  // 0 while no reply is awaited
    std::vector<std::pair<uint64_t, uint64_t>> exchanges{};
  };

  std::unordered_map<uint64_t, End> ends_;  // by cookie
};

}  // namespace nearwire::trial
