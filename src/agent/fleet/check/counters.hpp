// What a network namespace's kernel has counted. Reading that takes no lock, and costs its packets nothing.
#pragma once

#include <cstdint>
#include <optional>
#include <utility>

#include "base/descriptor.hpp"
#include "sockets/window_probe.hpp"

namespace nearwire::fleet {

class TrafficCounters {
 public:
  // Of TCP. One that TCP_REPAIR makes counts only as established.
  struct Connections {
    int64_t dialled = 0;
    int64_t accepted = 0;
    int64_t reset = 0;
    int64_t established = 0;  // now

    [[nodiscard]] int64_t opened() const { return dialled + accepted; }
    bool operator==(const Connections&) const = default;
  };

  explicit TrafficCounters(int netns);

  // Also gives the number of segments that have arrived.
  Connections connections(int64_t* segments = nullptr) const;
  // Whether packets that no TCP connection took have come since the first call.
  bool show_strays();

 private:
  int netns_;  // borrowed
  base::Descriptor ipv4_and_tcp_;
  base::Descriptor ipv6_;
  std::optional<std::pair<int64_t, int64_t>> first_;  // strays and segments
};

// Of the namespace that the constructing thread is in. A socket that CRIU restores sends one as it leaves
// repair mode. The agent's own are left out. Reading them takes over twice as long as the other counts.
class WindowProbes {
 public:
  WindowProbes();

  // Since the last call, or since it was made.
  bool has_more();

 private:
  base::Descriptor file_;
  std::shared_ptr<const sockets::OwnProbes> own_;
  int place_ = 0;
  int64_t others_ = 0;  // at the least, at the last reading
};

}  // namespace nearwire::fleet
