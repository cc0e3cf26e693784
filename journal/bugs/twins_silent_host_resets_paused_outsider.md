# A twin's silent host resets a paused peer outside Nearwire

A model found it, as what is left of [a wider bug](twin_elsewhere_resets_peer_outside_hosts_subnets.md). It is open, and release 0.3.0 did not have it.

**Cause.** For a container with the default tenant, any VM with the peer's address stands in for the peer. A silent host cannot say which connections were that VM's.
Nor can a living one, if the VM was failed over, died in a migration, or [may have had connections that left no socket](nested_containers_crash_gives_default_tenant_no_error.md).

**Why it stays.** It takes one address in two places, a host that falls silent, and an unrelated peer that is silent for the same 1.4 s. Undoing the stand-in
would leave every such container with no error after a plain crash of its peer's host. Proof in advance needs a listing of every container's sockets each second.

**Test.** `tests/bugs/fleet/twins_silent_host_resets_paused_outsider.py` shows it, and is marked as open.
