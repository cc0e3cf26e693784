// What one VM has sent to each of its peers between two listings of its connections.
#pragma once

#include "agent/reports/meter.hpp"
#include "sockets/closings.hpp"
#include "traffic/sample.hpp"

namespace nearwire::agent {

using sockets::Closings;

class VmReading {
 public:
  VmReading(const std::vector<ListedConnection>& listed, const TrafficMeter::Sent& totals);

  [[nodiscard]] int64_t sockets() const { return std::ssize(connections_); }
  // Fills in the seconds, the links and what was sent unseen.
  [[nodiscard]] traffic::VmSample since(const VmReading& earlier, const Closings& closings) const;

 private:
  struct Connection {
    uint64_t cookie = 0;
    sockets::Flow flow;
    sockets::Translation translation;
    Cause cause = Cause::kUnknown;
    sockets::Amount on_tcp;
    uint64_t received_bytes = 0;  // on TCP
    uint32_t segment_bytes = 0;
    uint32_t ring_writes = 0;
    uint64_t ring_bytes = 0;
  };

  Clock::time_point taken_ = Clock::now();
  std::vector<Connection> connections_;
  TrafficMeter::Sent totals_;
};

}  // namespace nearwire::agent
