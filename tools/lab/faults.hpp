// Faults that end nothing, and can be undone.
#pragma once

#include "lab/lab.hpp"

namespace nearwire::lab {

// A paused VM is frozen and its link is cut, so its kernel is silent too. No agent is told.
void set_paused(const Lab& lab, Vm vm, bool paused);
// Freezes the host's agent and its supervisor. The host's VMs and kernel run on.
void set_paused(const Lab& lab, Host host, bool paused);
// Sends SIGKILL to the host's agent, which its supervisor replaces.
void kill_agent(const Lab& lab, Host host);

// Cuts a host off from all others, for VMs and agents alike. Its VMs still reach one another.
void set_partitioned(const Lab& lab, Host host, bool partitioned);
// Drops this share of the frames that enter or leave a host, at random.
void set_loss(const Lab& lab, Host host, double percent);

}  // namespace nearwire::lab
