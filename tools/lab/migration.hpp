#pragma once

#include "lab/lab.hpp"

namespace nearwire::lab {

struct MigrationOptions {
  int blackout_ms = 0;        // how much longer the VM stays frozen, with its link cut
  bool freeze_first = false;  // freeze before the agent seals, not after
  int delay_events_ms = 0;    // how long after the VM resumes the two agents hear of it
  bool criu = false;          // dump and restore its programs, in place of parting their memory
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(MigrationOptions, blackout_ms, freeze_first, delay_events_ms, criu)

// What was replaced by copies.
struct Parted {
  uint64_t channels = 0;
  uint64_t mappings = 0;
  uint64_t descriptors = 0;
  uint64_t copied_bytes = 0;
};

struct MigrationReport : Parted {
  std::string vm;
  std::string from;
  std::string to;

  double pause_ms = 0;     // from the freeze to the resumption
  double nearwire_ms = 0;  // of the pause: waiting for agents
  double freeze_ms = 0;    // of the pause: waiting for the VM's threads to stop
  double copy_ms = 0;      // of the pause: parting memory, or the dump and restore
  double link_ms = 0;      // of the pause: moving the link
  double depart_ms = 0;    // the source agent's sealing, which is in the pause only with freeze_first
  double arrive_ms = 0;    // the target agent's registering
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(MigrationReport, vm, from, to, pause_ms, nearwire_ms, freeze_ms, copy_ms,
                                   link_ms, depart_ms, arrive_ms, channels, mappings, descriptors,
                                   copied_bytes)

// Moves a VM, after any migration of it that is under way. On a failure the VM runs where it was. The work is
// done by a process of the lab's, and goes on if the caller dies. A move to the VM's own host does nothing.
MigrationReport migrate(const Lab& lab, Vm vm, Host to, const MigrationOptions& options = {});

// Waits for the VM's turn. If a migration of it was left unfinished, has that settled first.
[[nodiscard]] Lock take_settled_turn(const Lab& lab, Vm vm);

// Moves each VM of a host to the running host that has the fewest.
std::vector<MigrationReport> evacuate(const Lab& lab, Host host, const MigrationOptions& options = {});

}  // namespace nearwire::lab
