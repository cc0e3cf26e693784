# Rings from a connection's birth

This entry is about the tickets and the claim, with a channel for each pair of processes. [Short connections](short-connections.md) and [the independent test](testing-the-claims.md) have their own.
[Where it stands](#where-it-stands) has the first build's figures, the tests and the work that is left.

## The problem

On a host of 110 VMs with 50,000 connections that expire, release 0.5.0 gains 1.00 over TCP, and a socket map 1.29. Each connection goes through the agent,
which costs so much that levels, trials, paces, siblings and rounds exist only to keep most connections away from it. A prototype in which the two ends
took their slot by themselves gained 1.34 with a channel for each pair of processes, and 1.45 with one for each pair of VMs.

## The design

**Ticket.** Two cgroup programs prove a pair. At each handshake a sockops program enters the socket under its two first sequence numbers, and it removes the entry at the close.
A `getsockopt` program answers `SO_COOKIE` into a longer buffer with the other end's cookie, namespace and *name*, and enters the caller's own name.
A name is the kernel's number for the process's address space. It changes at `fork` and `exec`, is never used again, and cannot be forged.
The same answer has the socket's byte counts and says whether its options are all ordinary. The programs have no settings, and stay attached when the agent ends.

**Meeting.** A process that keeps seeing a name for which it has no channel tells the agent. When two processes have named each other, the agent applies tenant,
policy and budget, and grants a channel. It learns a session's name from the ticket of the process's bell.

**Claim.** Each slot has a *cell*: one word with a token, a bit that says that it is open, and each side's desk, which is 0 while that side is absent.

1. The acceptor takes the lowest cell with no desk, by compare-and-swap. The token is its socket's cookie.
2. It gives the cell up if the agent has borrowed either former end. Otherwise it clears the slot, and then looks whether the channel is closed.
3. It opens the cell, and arms its ring.
4. The dialler finds the open cell with that token, and enters its desk by compare-and-swap.
5. An end leaves by clearing its desk and the open bit. Nobody frees a slot: one with no desk is free.

A dialler signs its socket as it makes it, so the acceptor knows its name at once. The acceptor claims at its first read, write or `epoll_ctl`, and the dialler joins at its first read or write.
A connection that was dialled ahead of its use therefore has its first request on a ring. One that is used at once has its first exchange on TCP.

**Reunion** takes the same steps. A socket that is not new asks only after a call that has moved bytes over TCP, so a connection that the network has stopped carrying never returns.

**Desks and families.** A desk is one process's doorbell and bell in a channel, or one of its lanes'. A family is the processes that may share a side.
The ticket does not change for them, since the agent maps names to families. It introduces each desk to the other side, with its name and bell.
A writer reads its peer's desk from the cell. At a death the agent seals the slots whose cells have that desk, and clears it from them.

## What becomes of the agent's work for one connection

| Today | With claims |
|---|---|
| It proves the pair | The ticket does |
| Its lease says which socket it may borrow for a recall | The slot names the descriptor. The agent uses it only if the socket's ticket has the two sides' names, so a peer can redirect bytes only to another of its own connections |
| It gives no slot out again during an errand | A claim skips a borrowed end. The errand counts itself in, looks that the end is attached and has its cookie, and then seals |
| A pair waits for errands that could take off its mark | A socket whose guest gave up waiting for a loan claims no more |
| It seals the slots that it gave out | It closes the channel first, and then seals every slot that has been used |
| It finds a socket's slot for another holder | It searches the VM's channels for the cookie, and keeps what it has seen |
| Crash errors | Unchanged. They go by the kernel's sockets |
| It probes connections, and keeps blocked ones from pairing | It reads connections and their ports from the slots. A blocked one cannot return, as above |
| It counts the holders of a socket that has changed hands | The ticket can give the same counts |
| Socket maps and options | The ticket says whether the socket is ordinary. If not, the guest asks as it does today |
| Ports that stay on TCP | The mailbox has their ranges, and the ticket has all four ports. Either end can refuse |
| `ss` and the totals | It reads the slots, and a count of joins in the channel |
| The budget | Pools are unchanged. The pages of slots are charged within a second of their use |
| A successor adopts signed leases | There is nothing to adopt but the channel |
| Under QEMU it pairs offers | Unchanged, at one fixed count of calls |

## System calls

These are beyond TCP's own, for one end of a connection with ordinary options.

| Step | Offer | Claim |
|---|---|---|
| Cookie | 1 | 1 |
| Offer, and its answer | 12, and the agent's | 1 to 3 tickets |
| Holders | 3 | 2 |
| Options | 19 | 0 |
| The backstop's guard | 1 | 1 |
| Counts, and their proofs | 19 and a barrier | 0 with no byte on TCP, otherwise 10 |
| Reset on close, and back | 2 | 2 |
| The close | 2 and two bells | 1 |

## What was rejected

| Option | Why |
|---|---|
| Hash the token to a bucket of cells, as the prototype does | Eight connections would touch 16 pages of their channel, and all seven words of its doorbell. Lowest first keeps them in one page |
| Let either end claim | Two that come together take two cells. With one claimer there is no such race |
| Let the dialler write before the acceptor has armed | The recall would keep that right, but an acceptor asleep in the kernel would wait a second for it |
| A process id as the name | It is used again, survives `exec`, and depends on the agent's namespace |
| A name made from the guest's secret | A `getsockopt` program sees the caller's buffer only after the kernel has answered into it |
| An option of our own | It would be one more call for each socket, and fail at some cost wherever the programs are missing |
| One entry for both ends, changed in place | The kernel may give an entry's memory to another key while a program writes it |
| No sockops program | The acceptor could ask before the dialler had signed, and nothing would notice a second socket with the same numbers |
| A channel at one side's request | Names can be guessed, so any VM could fill a stranger with channels |

## The model

`tests/model/claim.pml` has two connections that share a slot, or one that comes back to either of two, beside a late errand, a seal or a death.
Each search has 0.9 to 5.8 million states, and 14 planted bugs are found. Three rules came from it.

- The agent may use only an end that is attached. Today's test, that it has not left, lets an errand through while a claim is half done.
- An errand must seal the slot after it has counted itself in, since the same connection may have left and claimed that slot again.
- The claim must look at the header after it has cleared the slot, because clearing wipes a seal.

One guess was wrong. An acceptor that leaves its cell open does no harm, since the dialler then joins a sealed slot and leaves it.

## Making it safe

The first build had four known risks, and one of them gave a wrong result. Reading the code for their cures found four more faults.

**The hook's lock.** A `getsockopt` program makes every `getsockopt` take its socket's lock, and a guest can hold that of its own bell. The agent's loop asked a bell for its domain, type and name.
It now reads the protocol from the file's attribute `system.sockprotoname`, which takes no lock, and so does the process that closes a dead worker's descriptors. The name is read by a job, on a queue of the VM's own.
The guest's upkeep also takes the lock now. A call on plain TCP would wait for the same lock, so that was left.

**Sequence numbers are no secret from root in another VM.** They are a hash of the addresses, with one key for the whole kernel, plus a clock. Such a VM could push the true peer's entry out of the table, and then try numbers at leisure.

| Option | Verdict |
|---|---|
| Addresses in the ticket, and the agent approves each translated route | The first plan. Service addresses are the main case, so every process would keep a table of approved routes, and every change of the network would void it |
| A table that evicts nothing | Filling it keeps the true entry out just as well, and another vendor's program can switch off the callback that removes entries |
| The sender's random flow hash, from the handshake's packet | tc and Open vSwitch clear it |
| **Bind the acceptor at its handshake** to a dialler's entry that is under a second old | Built, in six lines. Neither end ever has another peer. A forger must have both numbers within that second, and a second socket with them spoils the entry |

Only a dialler that has signed is entered, so one with no guest is like one on another host: a forger needs its numbers before the acceptor's handshake.
This is weaker than the offer's proof in one case. A VM of the same tenant that sees a handshake with another host, and already has a channel with the dialler, could answer to those numbers in time. It can read that connection's packets anyway.

**Conntrack helpers on any port.** The test of a helper on an unusual port failed, because nothing looks a claimed connection up.

| Option | Verdict |
|---|---|
| The sockops program reads the handshake's conntrack entry | TCP drops that from the packet first, and the host's is gone at the veth |
| The agent examines the first connection to each port | It needs the table of approved routes again |
| List the ports of the helpers' rules | A rule need not name a port |
| **Offer everything where any rule may assign a helper** | Built. The agent reads nftables' helper objects and the `CT` targets of both iptables, at a process's first meeting and after each change. The finding stands until a reload, since a connection keeps its helper after the rule has gone |

A host with such a rule has the offer's speed. A connection that is born within 200 ms of a first rule can have some bytes on rings before its channel is sealed. Helpers of tc and Open vSwitch are [found only on their usual ports](bugs/switchs_helper_misses_ring_bytes.md).

**First bytes.** With `tcp.first_exchange`, a socket claims only once its ticket shows bytes both ways. Counting calls, as offers do, would let a request in many pieces through.

**A dialler that joins late** has missed the probes that followed a change. Each mailbox has the time of the last change, and the ticket that of the handshake. A dialler that is older asks for a probe as it joins, unless it has just been acknowledged.
To probe from the acceptor was rejected, since a firewall picks a lost connection up only from its dialler. An old socket that is retransmitting claims nothing, or its probe would seal the channel again and again.
At first one could still claim before its first retransmission, and we believed that its rings then carried nothing. [That was wrong](bugs/claim_carries_bytes_past_a_block.md), and is mended.

**A hidden slot.** The other side can clear a cell, and the agent then probes nothing there. So every 16th upkeep looks at the cell, and seals the slot if it is gone. A peer that restores the cell for each request still gets by, as one that toggles the seal always could.
It can also forge a slot's ports, and so escape a later `agent tcp --port`.

**What the hook does to other programs.** A comparison of 23,760 calls on Linux 7.3 and 6.1 found [one difference](bugs/tickets_refuse_negative_option_length.md), which is the kernel's. Attempts to cross connections by twins, repair mode, simultaneous opens, Fast Open, SYN cookies and translation all failed.

**The faults that reading found.**

- The program left its length on a failed `getsockopt`, so `SO_PEERGROUPS` and `SO_PEERSEC` would have lost the length that comes with `ERANGE`, for every process on the machine.
- Any user can `flock` a cgroup's folder, which would have kept the agent from starting. It now waits 2 s at most.
- A successor took a process's name from its channels' file names. With a forged channel to itself, a guest could have passed for another process. All of a process's channels must now agree.
- The closer's `getsockopt` had the same lock as the bell's.

**The default is in the unit, and not in `agent.toml`.** Every fleet has edited that file, so dpkg would have kept the old one, and those hosts would have had offers with no levels. A running 0.5.0 also refuses a file with a new key.
`nearwire tickets attach` runs beside `backstop attach`. The built-in default stays empty, so that an agent in a test never touches the machine's root cgroup. `ss` needs no cause for missing tickets, since such connections still get rings.

## Where it stands

### What is built

| Part | Files |
|---|---|
| The two programs, and their attachment | `src/sockets/tickets.*`, `src/protocol/wire/ticket.*`. The service runs `nearwire tickets attach`, and the chart and the lab set `cgroup`. `status` has `tickets_refusal`, and `doctor` the check `tickets` |
| The claim | `src/protocol/channel/claim.hpp`, `Cell` in `layout.hpp`, `src/guest/socket/claims.*` |
| When a socket seeks a slot | `src/guest/socket/offers.cpp`. After 16 connections of one request in a row, a listener's next ones wait for their second request |
| Meetings | `src/guest/link/meeting.*`, `src/agent/broker/meetings.*`, `wire::Meet` and `wire::Decline` |
| The agent's view of claimed slots | `HeldChannel::lease` reads them from the channel, and `local/loans.cpp` checks each borrowed socket's ticket |
| Ports that stay on TCP | `src/protocol/wire/port_ranges.hpp` |
| Deleted | Levels, trials, paces, prospects, siblings, the prompting after a migration, the pause of `NEARWIRE_EAGER`, the hearing's rounds and the order of offers by pace |

**Offers remain as the way out,** at a fixed six calls. A socket offers if it has no ticket, if its peer is not in this kernel, if it has changed hands or been restored, if one of its ports
is listed, or if the agent has declined. It first withdraws its name, so that its peer offers too. A channel is either claimed or offered, and never both.
So `src` has not shrunk yet.

### Figures

**The first build met no goal of issue 56.** Each figure is one round from a cold start, on eight cores of a machine whose other 24 were overloaded, so none is firm.
A gain is requests per CPU-second over TCP's in the same run. "Before" is the recall with offers and levels.

| `nearwire bench` | Claims | Before | Socket map | Other figures of the claims |
|---|---|---|---|---|
| `dense` at 40%, after 12 s | 1.26 | 1.14 | 1.44 | p99 0.91 of TCP's, 96% on rings against 76% before, 614 MiB, the agent 0.28 cores |
| `dense` at 40%, after 8 s | 0.99 | | | p99 3.0, 93% on rings. It had 0.39 cores stolen, and TCP 0.08 |
| `dense` at 40%, after 12 s, again | 0.98 | | 1.19 | p99 3.7, 95% on rings, six homes where the first run had five. One request failed, and none of TCP's did |
| `dense` at peak, in that run | 1.87 | | 1.67 | p99 0.56, 92% on rings, 800 MiB. 11 requests failed, against 2 on TCP. Nobody has looked why |
| `dense` at peak, after the run of 8 s | 1.56 | | | p99 0.91, 92% on rings, 765 MiB. One request failed, and none of TCP's did |
| `dense` in its third second, three times | 0.64 to 0.82 | 0.65 | 1.13, 1.45 | It takes 8 to 9 s to reach 95% on rings |
| `short`, preforked, twice | 0.59, 0.61 | | 1.31 | 91% on rings, p99 6 times TCP's. With offers at six calls and no levels it is 0.69 |
| `connect`, preforked, twice | 0.81, 0.83 | | 0.98 | Nothing on rings. Without the programs it is 0.92 |

**Why `dense` stops there.** Of the busy samples at 40%, ringing bells is 18%, and waiting in `epoll` about 25%. A request still makes 74 switches, as on TCP, on five homes for three cores of load.
Connecting and closing are 10%, and all `getsockopt` calls 3%, of which the claim is under a half. The agent is 8%. It pairs nothing now: its largest parts are listing sockets and `madvise` on pools.
So pairing is no longer the loss, and waking is. The prototype's 1.34 had no agent. Desks would cut the channels from about 5,900 to 400, and with them the memory, the slow start and the agent's ticks.

**Why short connections lose.** That benchmark has blocking threads. On rings it makes 5.5 switches a request against TCP's 2.7 to 3.1, and leaves 44% of the cores idle against 7%.
Futex wakes and sleeps are 28% of the busy samples, and the ticket, the marks and the claim under a tenth. Threads also wait for `process_lock`, under which a close wakes its peer and a claim makes its calls.
The guess that fewer system calls would be enough was wrong. Until this is mended, **the levels' deletion is a regression for such services**, and they should stay on TCP.

**Why one request loses.** The programs take about 5% of the busy samples, a third of it in making each socket's storage, although the ticket is never used. An acceptor needs no storage until it signs.
A socket's first twelve calls also take the slow path now.

### Tests

The first run of the whole suite by claims had 11 failures in 1,134 tests, beside two of a stale build, and the emulated tests added seven.

| Cause | Tests | What was done |
|---|---|---|
| A wrong result | `rerouting.here`, with a helper on an unusual port | [Mended](#making-it-safe) |
| A peer with no guest never signs, so its partner kept counting calls | `instructions.calls`, and two scripts of idle loops | Such a connection is offered in the end |
| An idle connection returns at its next use, and no longer unprompted | `migration.reunion`, `new_hosts_firewall_drops_the_answer`, and five scripts of CRIU's backups and restores | They use the connection first. Nothing promises rings to a connection that carries nothing |
| The test waited for an offer, or for the probe that came with one | `isolation`, `agent_networks`, `agent_memory`, `probe_interrupts_hand_back` | Mock guests do not sign, and so have no tickets. Two tests of offers have labs with none. A new rogue scribbles on claimed channels |
| The test's reader could keep up with a writer that its tracer slowed | `StoppedWrite.LeavesAResetToAChildForkedEarlier`, emulated | It waits as [its sibling](bugs/stopped_write_needs_no_second_step.md) does. The cause is from reading, and was not reproduced |
| Not traced | `checkpoint_after_upgrade_is_refused`, once | No agent answered within 5 s of a reload, under emulation on an overloaded machine. It passed the next time |

About 300 scripts start their agents outside a lab, and so passed by offers alone. The runner now gives every script tickets, and the containers' tests give their agents a cgroup.
The tests of levels, paces and quiet connections went with their code.

An early run of `dense` had 11 failed requests against TCP's 2, during a deploy. One run with no deploy had none at peak.

### What is left

| Part | Files | Work |
|---|---|---|
| Holders | `guest/socket/{holders,claims}.cpp`, `sockets/references.*` | Put the file's references and registrations in the ticket, so that a passed socket can claim. The ticket could also replace the two marks of a socket that was never shared |
| Restores | `agent/local/{restored,packing}.*` | A restored connection, or one that is older than the programs, is offered, and gets its rings as before. To claim, the agent would write its first numbers and its bond into its storage. That was not built: it needs the offer's proof anyway, and saves one pairing for each migration |
| The last deletions | `agent/broker/pairing.*`, `agent/local/examiner.*`, `agent/channels/lease.*`, `guest/link/far_addresses.*` | None is safe yet. Offers serve QEMU, restores, sockets that have changed hands, hosts with conntrack helpers and hosts that refuse the programs |
| The forecast | `src/assess` | It still counts a brief connection as gaining only from 60 messages on, which was measured with offers |
| The agent's time | `agent/channels/pool.*`, `agent/local/network_watch.*` | It took 0.21 to 0.24 cores on `dense`, in one run. At peak, 28% of that was `madvise` on pools, about 13% probes, 6% reading ipsets and 4% counting joins |

[Desks](desks.md), lanes and families have been built since. [The reload and the drain](a-crowd-of-quiet-workers.md#the-other-goals) have been measured, and not changed.
