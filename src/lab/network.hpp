// The lab's one Ethernet segment:
//
//   vmN: eth0 --- hostH: vmN, br0, uplink --- fabric: hostH, br0, tunnel --- other machines
//
// A host's agent has its address on that host's bridge. Callers hold the lock of the VM or host they change.
#pragma once

#include "lab/lab.hpp"

namespace nearwire::lab::network {

void add_fabric(const Lab& lab);
// Frees the tunnel's UDP port at once. All else goes with the namespaces.
void remove_tunnel(const Site& site);

void add_host(const Lab& lab, Host host);
void set_uplink(const Lab& lab, Host host, bool up);
// Drops this share of the frames that enter or leave a host.
void set_loss(const Lab& lab, Host host, double percent);
void remove_host(const Lab& lab, Host host);

// Leaves the VM's link cut.
void add_vm(const Lab& lab, Vm vm, Host host);
void cut(const Lab& lab, Vm vm, Host host);
// Puts the VM's link on the bridge of `to`, from that of `from` if it is still there. If `up`, traffic flows on
// return.
void connect(const Lab& lab, Vm vm, Host from, Host to, bool up = true);
void remove_vm(const Lab& lab, Vm vm);

}  // namespace nearwire::lab::network
