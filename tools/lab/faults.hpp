// Faults that end nothing, and can be undone.
#pragma once

#include <chrono>

#include "lab/lab.hpp"
#include "sockets/tap.hpp"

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
// Two hosts lose each other, and both still reach all the others.
void set_parted(const Lab& lab, Host one, Host other, bool parted);
// Cuts the host's own link, which its agent and its kernel's answers to probes use. Its VMs notice nothing.
void set_agent_cut_off(const Lab& lab, Host host, bool cut_off);

// One direction of a host's link to the others.
struct SlowLink {
  bool outward;
  int64_t bytes_per_second;
  std::chrono::milliseconds longest_wait;  // in its queue, when that is full
};
void set_slow_link(const Lab& lab, Host host, const SlowLink& link, bool slow);
// Shows the packets as they come out of that link's queue.
sockets::Tap tap_slow_link(const Lab& lab, Host host, const SlowLink& link);

// These two need a rigged lab. The machine's own clock and disks stay as they are.
void shift_clock(const Lab& lab, Host host, std::chrono::seconds shift);
void set_disk_full(const Lab& lab, bool full);

}  // namespace nearwire::lab
