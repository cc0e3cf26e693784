# A dead VM's own host sends its resets

## The problem

An error needed two healthy agents: one to see the death, and one to reset the partner's socket. With either frozen none came. An agent that shared 2.5% of a core with eight busy loops took up to 7.7 s.
A partner on a machine without Nearwire never got one.

## The design

A crashed VM that is a namespace leaves its sockets behind, held or closed. Their numbers are enough for a reset that the partner's kernel takes. The host sends it from its own namespace with the VM's address,
so it passes the same translations and firewalls as the connection. `witness/resets.hpp` says when.

The witness is forked from the worker before that has threads, and gets each VM's namespace and process over a socket.

| Question | Choice | Why not otherwise |
|---|---|---|
| How long does it live? | As long as its worker, and until its last resets have left | One that outlived the worker would have to be fenced off by the next. Otherwise it could take the end of a departed VM's process for a crash. The next worker finds the deaths of the gap, as before |
| How does it know that a VM has left? | It reads all its orders before it acts, and the worker writes one before it confirms a departure | A witness whose socket is full is killed, so none acts on old orders |
| Who aborts the sockets that programs still hold? | The worker, or the witness 0.25 s later | The worker must list them first, to tell partners with the default tenant which connections the VM had |
| Who sends the resets? | Both, with the same code | The worker may abort a socket before the witness has read it. To hand over would make one wait for the other. The price is twice the packets, up to about 20 for a connection on each link that is tried |
| Which number? | Both ends of the dead socket's queue, and any between that the partner names | The prototype answered whatever number a partner named. That would end a next owner's connection with the same ports, or let a VM end another tenant's |
| What of a partner on the same host? | Its socket is aborted and its VM marked, as in a sweep | A guest on rings may have to take a peer's reset for the end of a program, and only the mark tells a crash from that |
| Is the VM off the network? | No packet reaches its links while the host pings it and sends keepalives in its name | Answers to pings miss a VM with a firewall. Pings alone [cut the stream of a VM on a macvlan link](bugs/witness_cuts_tail_of_vm_it_cannot_ping.md). Multicasts are left out, since the far end of a cut link still sends them |

A reset at the end of the queue is taken only by a partner that has every byte. So it is safe while the VM has a carrier. That matters, since a server's last reply is often still unacknowledged.
A partner that lacked bytes was at first reset after 1.1 s, which [lost them in a cut](bugs/witness_cuts_tail_in_outsiders_cut.md).

A hostile VM can leave sockets with numbers of its choice, and its host will send their resets past that VM's firewall. They carry only its registered addresses, and each must hit a connection's exact number.

**Wrong guesses.** Held sockets were first reset at once. The client then dialled again within 50 ms of the death, so its agent took that call for one to the dead VM, and ended it after 1 s.
`reconnect_is_aborted.py` caught it. No reset now leaves before 0.25 s, by when a healthy pair of agents has usually acted.

We also took a reset to be harmless to any partner of a dead VM. But CRIU restores one as a clean end of file, which `reset_in_dump_is_restored_as_eof.py` caught. We first had the worker tell the witness which VMs had departed. That missed those behind NAT, and went again once [a departing VM kept resets out by itself](resets-through-a-dump.md).

## Results

All ran on a machine of 32 cores that other work kept at a load of 40 to 80. Each figure is the slowest error of a run.

| Case | Before | Now |
|---|---|---|
| Both agents frozen: nine kinds of partner | No error | 0.25 to 0.35 s |
| 60 errors on a host whose agent is starved | Up to 7.7 s, on other cores | Up to 0.28 s |
| A host's crash with 120,000 connections | 2.28 and 4.85 s | 1.43 and 1.60 s, and 2.07 to 2.12 s in three runs at a load of 70 to 80 |

The last row owes nothing to the witness, since the dead host can send nothing. Its sockets are now reset on several cores. A profile showed 0.6 s of CPU time for the resets, and 0.11 s for each listing, which one core still makes.

A stream's error took 0.8 s in one run of eight, while the resets left before the question about its number. We take it that a wrong number drew the one answer that a socket gives in 0.5 s, so the question now goes first.

## What it does not replace

We had hoped to delete the partner's side of a VM's crash. But [some deaths leave no socket](bugs/frozen_agent_hides_crash_on_unread_bytes.md), a paused partner hears no reset, and a host may have no way to send one.
So nothing was deleted, and of the known faults it cures only that of the frozen agent. `nearwire lab crash` aborts a VM's sockets a few milliseconds after its process ends, so there the witness often finds none.

A test with real agents may now pass by the witness where the partner's agent has failed. The simulation has no witness, and still tests that side alone. So do the tests that call `lose_resets`, with real agents.
We also ran 65 fixed scripts about crashes once, with a build whose hosts send no reset. Only the two that are about the witness failed.
