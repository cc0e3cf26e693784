# Rings that outlive the agent

This supersedes "Seal everything, adopt nothing" in [agent-recovery.md](agent-recovery.md).

## The problem

A killed, reloaded or upgraded worker of release 0.2.0 sealed every channel, and the host fell to TCP's capacity until
12,000 connections had paired again. A host sized by Nearwire's gain cannot survive that. At 1.1 times TCP's peak, ten kills
and a reload took the 99th percentile to between 0.35 and 8.7 s.

Adoption had been rejected because it meant trusting what guests can write. So we first listed what a successor needs, and
what a lie about each thing could do.

| It needs | Where it can find that | What a lie does |
|---|---|---|
| The channel, its two processes and their lanes | `/proc/PID/maps`, and the memfd's name | Nothing. A name cannot be changed, and an honest guest maps only what an agent made. So if both processes map one inode and either is honest, the name is true |
| Which blocks are granted | A bitmap in the channel | It garbles that channel's own bytes, which either end could do anyway. It could also spend budget, so a pair of VMs with over half of it is sealed |
| Each slot's two sockets and their ports | The slot's tenancies | **It aims a reset at a third party's connection**, or hides a port from an operator's switch |
| Whether a slot was given to both ends | The tenancies' states | That one connection stays on TCP |

Only the third row needs trust.

## Options

| Option | What became of it |
|---|---|
| The supervisor, or systemd, keeps the memfds, the sessions and a trusted record | Built later, and measured below. It is lost with the supervisor, so the search of `/proc` is needed as well. It costs a message for each channel and session, and a descriptor for each of up to 34,000 channels. The supervisor would close sockets that guests have filled, which can block it. And the supervisor outlives upgrades, so every new worker would have to work with every old one |
| Old channels run on, closed to new connections, until they are replaced | Built later, and measured below. They still need to grow, to be probed, to have their readers' sockets reset on close and to be sealed when a process dies. That is all of adoption but the giving of slots. Each restart would add a generation of channels for an epoll loop to scan |
| Check each slot against the kernel at adoption | Not built. It is a second pairing of every connection, with up to four conntrack lookups each, and fails for one that has closed at one end |
| **Adopt what both processes map, and sign each lease** | Chosen. A tenancy carries a 32-bit SipHash of its channel, slot, side, cookie and ports. The key is in the agent's records. A guest gets one guess for each restart, and can replay only an earlier connection of its own |

Each of the first two needs the chosen design's search and sealing as its fallback, so
neither could have been smaller.

The signature also closed a hole that 0.2.0's documents admitted: its sweep believed the cookies that it found.

## What the model added

`tests/model/pairing.pml` was extended before the code, with a kill between the two `Attach` messages of a slot, a kill in a
departure, and a recovery that looks at one guest after the other. It has 1.1 million states. Each of these rules is a planted
bug that it finds.

- **Adopt at once, not when the guest calls.** A stopped program never calls, and its VM can still depart. So an adopted
  process has an "absent" session, which watches a pidfd.
- **A guest reads its old session to the end before it calls again.** A slot that it has not answered by then is one of which it
  was never told, and the agent gives it up for it. Otherwise the other end waits in that slot for ever.
- **A guest drops a channel whose `Mapped` it could not send.** The successor may have looked already.

The guest became simpler. It no longer tells a hang-up from a death: it leaves whatever is sealed, and calls again.

## Results

`nearwire bench restarts`, 8-core KVM guest, three shuffled rounds, 1.1 times TCP's peak.

| Through ten kills and a reload | 0.2.0 | With adoption | With adoption and home cores |
|---|---|---|---|
| Bytes on rings | 60 to 65% | 100% | 99.1 to 99.2% |
| 99th percentile | 0.35 to 8.7 s | 9.9 to 12.8 ms | 7.0 to 8.3 ms |
| The same, over its undisturbed value | 209 to 1,641 | 1.5 to 2.7 | 3.5 to 3.7 |

The last column is a later run. The goal of twice the usual value was missed there, because the usual value fell to about
2 ms. A new worker's start took a quarter of a core over the run, and about half of that is
the fleet's first sweep of every VM.

## The tail during a restart

We had blamed the new worker's CPU time. It still takes a quarter of a core over that run, and the tail is gone. What mattered was where the
programs ran meanwhile, and how many of the agent's threads ran at once. Each row adds to the one above. They are from three 8-core guests, and
other changes to homes landed between them. Where the undisturbed p99 was itself noisy the ratio says little, so the milliseconds are given too.

| Change | Rounds | Undisturbed p99, ms | Through the kills, ms | Ratio |
|---|---|---|---|---|
| None | 2 | 1.7 to 2.1 | 6.8 to 10.2 | 3.2 to 5.9 |
| None, on a noisier guest | 3 | 6.0 to 6.5 | 16.4 to 27.1 | 2.7 to 4.3 |
| On that guest, sweeps for young addresses start 6 ms apart, and the hearth is sized by turns | 3 | 2.6 to 10.6 | 9.8 to 16.9 | 1.3 to 3.8 |
| A new worker keeps the homes that it finds | 3 | 1.5 to 2.7 | 1.9 to 3.0 | 1.0 to 1.6 |
| The same on another guest | 3 | 1.7 to 1.9 | 1.8 to 4.6 | 1.1 to 2.4 |
| The agent's threads keep off the homes | 5 | 2.6 to 4.1 | 1.8 to 4.5 | 0.7 to 1.4 |
| The same, at 1ff218d | 6 | 1.7 to 3.1 | 1.7 to 3.5 | 0.97 to 1.22 |

A new worker used to release every process from its home, and needed about three plans to gather them again. Each of the 40 VMs' sweeps takes 2 ms,
and all began together, above the programs' priority. An address counts as young for three minutes, so a host that has run for longer has few such sweeps.
An address of which something is known to be wrong is still swept at once.

## The three designs, measured

[Both other designs](alternatives/restarts) were built on 055418f and run against it: three shuffled rounds on one guest.

| Through ten kills and a reload | Adopt from `/proc` | The supervisor keeps everything | Old channels retire |
|---|---|---|---|
| p99, ms | 1.8 to 4.6 | 2.2 to 3.2 | 2.6 to 6.7 |
| Over the undisturbed p99 | 1.09 to 2.43 | 1.13 to 1.66 | 1.31 to 2.27 |
| The agent's cores | 0.29 to 0.32 | 0.25 to 0.26 | 0.29 to 0.31 |
| Bytes on rings | 99.3 to 99.5% | 99.3 to 99.4% | 99.3 to 99.4% |

The tails do not differ by more than the noise. A supervisor that keeps the sessions and memfds saves the survey and the guests' new calls, which
is a sixth of the agent's time in a restart. It would be a second way to recover, beside the one that a dead supervisor still needs, so we kept one.
Retiring channels saves nothing, since it must adopt them first.

## What went wrong

- **A worker that cannot die.** A thread that waits for a socket's lock ignores SIGKILL, and keeps the whole table of descriptors
  open: the doors, the sessions and the fleet's port. Moving such calls off the main thread had only moved the stall to the next
  restart. A second process now shares the table, and empties it when the main thread dies. The first test of this passed with
  no thread stuck at all, because its option was not copied under the lock. It now asserts that the old worker still exists.
- **A mapping is opened by its range,** and mappings now grow. One that grew between the survey and the sweep was passed over,
  so its reader's socket did not reset on close. We found this by reading, after one false reset in a chaos run, and could not prove
  that it was the cause. The agent now looks again.
- **A stop between two workers** would have left the channels open with no agent. The supervisor now starts one more to seal them.
- **The supervisor of 0.2.0 says SIGTERM for a reload too,** and it outlives an upgrade. A worker that has just answered
  `reload` takes SIGTERM to mean that.
- **We deleted 0.2.0's form of the hand-back request as old code.** But the seal at an upgrade leaves unread bytes in exactly
  those programs, which would lose them at an `exec`. It is back, with a test against a build of that release.

## Reference: stops, restarts and files

These are the present rules in full. The manual has the common cases.

### Stops, restarts and files

- Only a reload or a restart takes up a program that has been installed since.
- After `SIGTERM`, rings wait `restart_seconds` for the next agent, and then each program goes to TCP at its next read or write. `SIGINT` and `systemctl stop nearwire` send all connections to TCP at once.
- An agent that was started as 0.4.0 cannot tell those apart, even after a reload. So its first restart sends connections to TCP and back.
- The agent keeps what it knows in `/run/nearwire/live`, which must be writable and in memory, as `/run` is. A new worker finds the records even if that has just been deleted. If it is lost, a restarted agent reads `state.json` in its state folder,
  which may be a moment old. If that folder is on another mount, a command is answered only once the file has its change, unless the disk is full or takes over 0.5 s. If both are lost, run `vm add` again.
- A new agent waits up to 20 s for the state folder of one that is dying or frozen, and refuses after 1 s beside one that answers.
- If the removal of Nearwire is cut short, the next start or reload of the agent registers its containers and namespaces again. Add VMs under QEMU again yourself.
- Only root may list the state folder, since whoever can open a folder can lock it. The agent sets that mode itself.
- A restarted agent starts afresh, apart from [the declared tenants](declared-tenants.md#reference-tenants), if its state folder has been emptied. It then sends the VMs that it has forgotten to TCP, unless `/run/nearwire/live` was lost too. In that case, bytes that are unread when their rings are sealed wait for their writer's next call. It waits if the state folder's disk has stalled.
- `depart` fails if the agent cannot store it. That takes a full `/run`, and several hundred VMs that have been added since it filled.
- `depart` also fails, and the VM stays, if the VM's sockets have not taken their unread ring bytes back within 4 s. That takes a program that keeps its socket locked, or a host whose TCP is out of memory.
- Where cgroups divide the CPU, give the agent's cgroup a high weight, as the packaged unit does.

### When the agent fails

A supervisor replaces a dead agent at once, and a hung one within 2.2 s. Meanwhile connections stay on their rings, and
new ones use TCP. A restart of the service or of its pod keeps the rings too.
An agent that waits for the kernel's lock on links, or for an RCU grace period, does not count as hung.
The agent logs lines of JSON to standard error.

[The agent's reference](../docs/operations.md) covers its signals, its files, its kernel hook and firewalls.
