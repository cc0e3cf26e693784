# Discovery: who is on this host, and which two sockets are one connection

**Partly replaced.** Most pairs are now proved by [tickets and claims](birth.md), and this serves those that have no ticket.

## The problem

Two ends may share memory only while their VMs are on one host. That changes 10 to 600 times a minute across the
fleet, addresses get reused, and tenants have the same ones. A late answer may cost time on TCP. A wrong answer
joins two streams that have nothing to do with each other.

## Who knows the membership

| Option | What became of it |
|---|---|
| The host announces its members on a timer, and each guest keeps a list (XenLoop) | Not built. A departure is unsafe until every guest has heard, so a stopped program would hold up a migration. |
| The host pushes each change to each guest (XenVMC) | Not built. Each event wakes every process, and a guest still acts on a list that may be stale. |
| Only the agent knows. Guests offer connections, and it keeps an offer until the other end's comes | Chosen. |

With kept offers a guest needs no view at all. An offer to a peer on another host gets no answer. When that peer
arrives, its processes find their old session hung up, connect to the new host's listener and offer again, and
the offers that were waiting match. So an arrival sends nothing to the VMs that were already there, and the work
is in proportion to the connections that become local.

Registering, pairing and sealing run on one thread, each to its end. That is the whole of the ordering argument:
no pairing can fall between "refuse new channels" and "seal".

The listener is an abstract Unix socket that the agent opens inside the VM's namespace. The listener that a call
arrives on says which VM is calling, and the VM needs no mount, address or configuration.

Measured through the control socket, for a VM with no connections, as the median of 200, on a 32-core machine
with a load average of 27 and the state folder on disk:

| VMs on the host | `depart` | `arrive` | Idle agent, both processes |
|---|---|---|---|
| 1 | 0.62 ms | 0.77 ms | 0.10% of a core |
| 40 | 0.94 ms | 1.14 ms | 0.13% |
| 400 | 4.8 ms | 5.8 ms | 0.14% |

Each change writes the whole list of VMs again, which is the likely cause of the growth. At 40 VMs that is
cheap enough, and one file that is replaced whole is easy to recover from.

## Which two offers are one connection

An offer is a claim by an untrusted process, and may be stale by the time it is matched. So it is checked when
it is matched, not when it comes:

1. The VM's kernel has an established socket with that 4-tuple and that cookie (`sock_diag`).
2. The offering process holds that socket at that descriptor (inode and owner, through `/proc`).
3. The local address is registered to the offering VM, and both VMs have one tenant.

Several offers may wait under one 4-tuple, so that a false one cannot displace the true one.

The first plan was to ask conntrack only about offers to unknown addresses, as those are the service addresses.
That is unsafe, by reasoning: when a translated connection and a direct one would look alike to the server, the
firewall gives one of them another source port, and the direct client's own 4-tuple then names the other
connection. Every offer is translated.

## Namespaces that nobody registers

For `ip netns`, two sources of events were tried, 100 namespaces each. The test counted how often the namespace
could be opened after the last event.

| Source | Found |
|---|---|
| inotify on `/run/netns` | 5 of 100 |
| `POLLPRI` on `/proc/self/mountinfo` | 100 of 100 |

`ip netns add` makes an empty file and then mounts on it, and a mount raises no inotify event. The agent uses the
mount table, and rtnetlink inside each namespace for its addresses.

This is off by default. A discovered namespace chooses its own addresses, and nothing says which network it is
on, so it is only as trustworthy as whoever is root in it. An address that two namespaces claim belongs to neither.

## Who else holds the socket

After a fork, a socket may use rings only if one process is left holding it. The kernel does not publish a file's
count of references, so the agent walks `/proc`, twice, until no process has been born that could be one more holder.

At first each round listed the whole machine again, and any process that had just ended anywhere called for another
round. A forked PostgreSQL backend took over 100 ms to pair. Now the machine is listed once, and later rounds look
only at the ids given out since. With about 2,000 processes on busy cores, the median of 100 searches fell from 54
and 64 ms to 29 and 23 ms. Remembering other namespaces' processes between searches would save most of the rest, and
was not done: a process can enter a VM at any time, and a missed holder loses bytes.
