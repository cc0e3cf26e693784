// What passes between the supervisor and its worker, over a SOCK_SEQPACKET socket that is the worker's
// standard input. The supervisor sends one Briefing. The worker sends heartbeats, some with the files
// that the next worker needs.
#pragma once

#include <chrono>
#include <csignal>
#include <string>

#include "agent/daemon/settings.hpp"
#include "base/descriptor.hpp"

namespace nearwire::agent {

inline constexpr std::chrono::milliseconds kHeartbeat{500};
// The last heartbeat of a worker that ends in order. A thread that is stuck can keep its exit status away.
inline constexpr std::byte kFarewell{1};

// After an upgrade the worker is newer than its supervisor, so fields are only ever added.
struct Briefing {
  Invocation invocation;
  Settings settings;
  std::string records;  // the last that a worker sent: see Succession and Store
  uint64_t restarts = 0;
  bool passes_sigint = false;  // not that of 0.4.0, which outlives a reload to 0.5.0
  std::string table{};         // the worker reads this from the file of its predecessor's records
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(Briefing, invocation, settings, records, restarts,
                                                passes_sigint)

// A memfd with that content, which may be too long for a message.
base::Descriptor file_of(const std::string& text);
std::string text_in(const base::Descriptor& file);

}  // namespace nearwire::agent
