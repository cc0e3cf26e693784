# A twin's silent host resets a paused peer outside Nearwire

A model found it, as what is left of [a wider bug](twin_elsewhere_resets_peer_outside_hosts_subnets.md). It is open, and release 0.3.0 did not have it.

**Cause.** For a container with the default tenant, any VM with the peer's address stands in for the peer. A silent host cannot say which connections were that VM's.
Nor can a living one, if the VM was failed over, died in a migration, or [may have had connections that left no socket](nested_containers_crash_gives_default_tenant_no_error.md).

**Why it stays.** It takes one address in two places, a host that falls silent, and an unrelated peer that is silent for the same 1.4 s. Undoing the stand-in
would leave every such container with no error after a plain crash of its peer's host. Proof in advance needs a listing of every container's sockets each second.

**What we tried.** With [a patch](../alternatives/remaining-faults/no_silent_twin.patch), a silent host's VM stands in only for connections to that host's own address. The script then passes, and `containers_on_two_hosts_get_no_error.py` fails.

We found nothing else that tells the two apart once the host is silent.

| Idea | Why not |
|---|---|
| The twin's host announces its link's address, and the partner's neighbour table is compared with that | It would pass the script, but a peer outside the host's subnets is nearly always behind a router |
| A VM in a private subnet of its host stands in for nobody | Containers with routed subnets look the same, and would lose their errors |
| Ask the twin's host about each new connection to an address that it has | Every connection between two hosts' containers would cost a query, and only programs under Nearwire tell the agent of theirs |

**Test.** `tests/bugs/crashes/twins_silent_host_resets_paused_outsider.py` shows it, and is marked as open.
