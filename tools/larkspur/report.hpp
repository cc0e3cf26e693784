#pragma once

#include <cstdint>
#include <nlohmann/json_fwd.hpp>

#include "larkspur/histogram.hpp"

namespace nearwire::larkspur {

// What one process has seen since its last report. Reports of several processes add up.
struct Report {
  uint64_t requests = 0;         // made by this gateway and answered in full
  uint64_t failed_requests = 0;  // one of whose calls was lost with its connection, or that was given up
  uint64_t retries = 0;          // of requests that had timed out or failed
  uint64_t calls = 0;            // made by this process and answered
  uint64_t local_calls = 0;      // of those, to the same host of the topology
  uint64_t failed_calls = 0;
  uint64_t bytes = 0;   // received and found right
  uint64_t wrong = 0;   // messages with a wrong, missing or extra byte
  uint64_t errors = 0;  // connections that ended with an error, or in the middle of a call
  uint64_t reconnects = 0;
  uint64_t retired = 0;  // connections closed for their age
  Histogram latency;     // of requests, from when each was due to be sent

  // The state at the time of the report.
  uint64_t connections = 0;  // opened by this process
  uint64_t in_flight = 0;    // requests being made or served
  uint64_t oldest_ms = 0;    // the age of this gateway's oldest request

  Report& operator+=(const Report& other);
};

void to_json(nlohmann::json& json, const Report& report);
// A count that is left out is 0, so that other programs can report in this form too.
void from_json(const nlohmann::json& json, Report& report);

}  // namespace nearwire::larkspur
