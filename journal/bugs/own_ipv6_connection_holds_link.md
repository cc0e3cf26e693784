# A keepalive on a VM's own IPv6 connection kept its link from being deleted

**Found by.** A model tester of release 0.4.0.

**How it showed.** Two programs of one VM talked over its own IPv6 address. After a migration or a hand-back, deleting the VM's link waited for as long as the connection was open and idle.

**Cause.** As in [an earlier bug](link_held_after_ipv6_hand_back.md), a socket kept the private route of a raw IPv6 packet that had its own header. That fix covered only segments in the peer's name.
A keepalive in the socket's own name also reaches a socket of the same VM, if the peer is there.

**Fix.** The kernel now makes the IPv6 header of every keepalive, and of stray SYNs and resets too.
The exception is a stray SYN or a reset from a link-local address, whose link the agent does not know there. Those are sent only without BPF, while `sock_diag` is jammed, or after a hand-back that failed or lost its worker.

**Test.** `tests/bugs/networks/own_ipv6_connection_holds_link.py`
