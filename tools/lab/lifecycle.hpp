// Starting and ending VMs and hosts.
#pragma once

#include <chrono>
#include <optional>

#include "lab/lab.hpp"

namespace nearwire::lab {

// Boots a VM that has stopped or crashed, with the same addresses, a new kernel state and a new incarnation.
// By default it starts where it last was.
void start(const Lab& lab, Vm vm, std::optional<Host> where = {});
// Boots a host that has stopped or crashed, with no VMs and an empty state folder for its agent.
void start(const Lab& lab, Host host);

// Shuts a VM down in order: SIGTERM, SIGKILL after two seconds, and then its agent is told.
void stop(const Lab& lab, Vm vm);
// Stops its VMs, and then its agent.
void stop(const Lab& lab, Host host);

struct Crash {
  std::chrono::system_clock::time_point at;  // when its link was cut
  std::vector<Vm> vms;
};

// Cuts the link, kills afterwards, and tells no agent. Waits for no migration: a VM dies with its source
// until the migration is over, and with its target once its link has moved.
Crash crash(const Lab& lab, Vm vm);
Crash crash(const Lab& lab, Host host);

}  // namespace nearwire::lab
