// The lab's one Ethernet segment. Every bridge is in the fabric's namespace, so that a migration only changes
// a port's bridge: moving a link to another namespace takes the kernel tens of milliseconds.
//
//   vmN's eth0   --- vmN   [br-hostH] up-hostH --- to-hostH [core] tunnel --- other machines
//   hostH's eth0 --- hostH [br-hostH]
//
// Callers hold the lock of the VM or host they change.
#pragma once

#include "lab/faults.hpp"
#include "lab/lab.hpp"

namespace nearwire::lab::network {

void add_fabric(const Lab& lab);
// Frees the tunnel's UDP port at once. All else goes with the namespaces.
void remove_tunnel(const Site& site);

void add_host(const Lab& lab, Host host);
void set_uplink(const Lab& lab, Host host, bool up);
// Drops this share of the frames that enter or leave a host.
void set_loss(const Lab& lab, Host host, double percent);
void set_slow_link(const Lab& lab, Host host, const SlowLink& link, bool slow);
sockets::Tap tap_slow_link(const Lab& lab, Host host, const SlowLink& link);
void set_parted(const Lab& lab, Host one, Host other, bool parted);
void set_agents_link(const Lab& lab, Host host, bool up);
void remove_host(const Lab& lab, Host host);

// Leaves the VM's link cut.
void add_vm(const Lab& lab, Vm vm, Host host);
void cut(const Lab& lab, Vm vm);
// Puts the VM's link on a host's bridge. If `up`, traffic flows on return.
void connect(const Lab& lab, Vm vm, Host host, bool up = true);
void remove_vm(const Lab& lab, Vm vm);

}  // namespace nearwire::lab::network
