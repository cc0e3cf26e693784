# Crash detection

This is the story up to release 0.2.0. [Evidence for a reset](evidence-for-a-reset.md) supersedes what it says on witnesses, versions,
the ages of news and the scheduling of sweeps.

## The problem

Every partner of a crashed VM must get an error within 2 s, on any of 1,000 hosts. A paused VM and a host whose
agent is down must cost no connection. So three questions: is a host dead, who has to find out, and which sockets
are the dead VM's when the news comes late.

## Is the host dead, or only its agent?

| Option | What became of it |
|---|---|
| Heartbeats between agents | Not built. They cannot tell the two apart, and a starved agent looks dead. |
| A TCP connection to the agent's port | Not built. A paused agent's backlog fills, and then SYNs go unanswered. |
| ICMP echo, answered by the kernel | Chosen. It wakes nothing on the target. A tag in the payload ties the reply to the probe. |

The observer counts rounds that it has really sent, not time, so being starved makes it late and never wrong. With
six agents and 16 CPU hogs on two cores there was no false verdict, and a real one reached the partner in 1.32 s.

## Who probes whom?

All-to-all at five probes a second would be 20,000 packets a second for each of 1,000 hosts. That was not built. A
ring with four watchers costs 92 packets a second at any size, measured in the simulation at 64 and 1,000 hosts. A
ring alone misses most of a partition, as most hosts' watchers are on their own side. So a watcher that loses a
neighbour asks the whole fleet once, and its alarm makes the others probe for themselves. With every other one of
1,000 hosts cut off, the last verdict watched came after 1.33 s.

The simulation broke the first version: with eight neighbouring agents down, the next host's crash was never
noticed. A host was meant to watch past neighbours with no agent, but only found that out when it had news to send
them. It now calls the roll of its watched agents every 2 s, which raised idle traffic from 84 packets a second.

## Which sockets are the dead VM's?

The design held an address back until every live host had acknowledged its owner's death. That makes a VM's start
wait for the slowest agent, and still leaves the paused agent and the partner in transit. It was not built.

Instead, `tcp_info` says when a socket last heard from its peer. One that has heard since the death is the next
owner's. So a verdict is a time, and can be applied 30 s later. Times travel as ages, counted from the kernel's
receive stamp, so neither clocks nor a paused reader matter. Where no death is known (an address taken over, a
healed partition), the agent sends its own socket a stray SYN. The socket acknowledges, and the other kernel resets
it if it has no such connection.

The design also announced a move before the freeze. Here the old host simply answers for the VM until the new one
announces it, and then repeats that announcement. A departure waits for no other host.

## Wrong guesses

- **"A dead VM is silent."** A container's kernel goes on answering between the CNI's DEL and the removal of its
  link, so its partner looked connected to a successor and was spared. For 500 ms after a death, with no successor
  announced, every socket is now reset.
- **"A host's verdict holds for any VM on it."** The chaos run moved a VM off a host 23 ms after its partition had
  healed. The new host had not noticed the healing, and reset a connection that had never been cut. The first
  scheme withdrew a verdict on arrival and gave it again, but skipped recent ones. Now an arriving VM is judged
  only by probes sent after it came, and by 1.2 s of them if it came from the far side (848d6f9).
- **"A verdict at 1.4 s leaves enough margin."** Twice it did not. A partner that migrated twice just after the
  verdict got its error at 2.11 s, because sweeps waited 100 ms and stopped at departure (29de358). An agent killed
  just before its verdict started counting again, which gave 2.30 and 2.59 s. Its successor now reads whom it had
  nearly judged, and needs two rounds; the test for that measures 1.39 and 1.57 s.
- **"A sweep costs what its dump costs."** With 40 VMs a host, one crash a second took 5.9% of a core. Each sweep
  opened a netlink socket and a file under `/proc/sys/net`, whose lookup slows with every namespace on the machine.
  With the sockets kept open, and the count asked over netlink, it is 0.39%.
- **"The lab's time stamp is the crash."** One run on a crowded machine showed 2.20 s for a host crash. The lab
  stamps a crash before it cuts the link, and a later run saw it take 0.64 s to do so. Timed from the victim's last
  answer, 80 partners lay between 1.14 and 1.30 s. The 2.20 s itself was not traced.

## Two late errors in the second soak

**2.44 s: the lab's fault.** A host crashed just after a VM's link had moved to it, and before its agent was told. The
lab counted the VM dead from that moment, but ended its anchor process only while taking the host's VMs apart, and the
old host reported it 2.26 s after the crash. The lab now ends the anchors as it cuts the link. With the rest of the
teardown held up for 2 s, the partner's error comes after 0.67 s. The other option, to take a departed VM for dead
when its destination falls silent, was not built: the old host cannot tell a committed move from one that will be
rolled back, so it would reset a live VM's connections.

**2.19 s: two causes.** The partners' agent was killed 0.5 s after the crash, and was back at 0.93 s. Its verdict came
at 1.55 s, where the other hosts' came at 1.23 and 1.25 s. Storing the count sooner would have gained nothing, as a new
agent starts at five rounds anyway: what was lost was the time of the restart. An agent now stores when a host first
missed a probe, and its successor counts from then if that was under 2 s ago, with three rounds of its own at least.

The larger cause was that this agent took 1 s to reset its VMs' sockets, and the others 0.1 s. Its host had been
partitioned 2 s before, so it was probably challenging every idle socket as well; the logs do not say. Each challenge
entered the namespace and opened a raw socket. For 300 sockets on loopback that took 8.9 and 9.1 ms, against 2.3 and
3.9 ms with one raw socket for all, which a sweep now uses. One VM's challenges still come before the next VM's resets.
The soak has not been run again.

## A live VM declared dead

In [a scale run](scale.md), a restarted agent dropped VMs that a second agent with its address and key had declared
dead. At first that was only stated as a limit.

The record could not say who had declared the death. Now the agent that takes a VM for its own from before a reboot
puts its own boot in the record. The VM's real host sees that, and announces the VM again; the other takes exactly that
step of the version as proof of a twin, and stops. Other hosts ask the VM before they believe such a death. Sparing
every VM whose process is alive was the other option. It would do nothing for VMs with no `--pid`, and would undo a
`vm remove --crashed`. The test for this turned up a second case: an agent that starts in a new network namespace has
a new boot, and declared its own residents dead.

## False verdicts

On 29 machines, 32 healthy connections were reset, and only 12 had a gap on their own link. The verdict was meant to
take 1.2 s, but it counted rounds, and lent them: six to a host named in an alarm, five to any host after a restart or
a pause, three to all in a canvass. So 0.6 s of one agent's own lost probes could be enough. Four tests show that in the
simulation, and fail on 0.1.0: a cut between two hosts alone, short gaps on two links in a row, a short cut just after
another host's crash, and a restart or resumption in a cut of 0.99 s. Whether these were the causes on the 29 machines
cannot be shown any more.

| Option | What became of it |
|---|---|
| Lend nothing | Not built. An alarm comes at 0.8 s, and its receivers would judge at 2 s or later |
| Patience of 1.7 s | Not built. A partner may be in a blackout of 300 ms just then. With 1.4 s, the worst of 647 partners in a 150 s run with 10 host crashes, 25 partitions, 20 frozen and 30 killed agents took 1.67 s |
| Probe every 50 ms near the deadline | Not built. The losses came in bursts, so only the time of the last probe matters |
| Ask witnesses | Chosen. The count is a time, which a witness can move either way. An assumed start yields to any known answer |
| Ask the peer VM on the connection itself | Chosen too. It is the only evidence that does not depend on where the records place the VM |

A witness gives only what its own probes showed. Second-hand times would gain a transit time at each exchange. The
asker counts an answer from when it asked, so a testimony that sat in a queue cannot put a verdict off.

To ask a peer, an acknowledgement with a wrong sequence number would also do, as a keepalive does. It was not used: the
agent does not know the window, and a guess that fell into it could acknowledge data. A SYN cannot.

The soak had a VM whose connections were reset by both its old and its new agent, 16 s after it had moved, because
nobody had announced it. Now it answers for itself, and an old host that reaches nobody does not judge for a VM that
has left. The price showed in the lab: a VM that died with its old host in mid-move went on answering until its link
was removed, so the lab now cuts that link at once.

My first version lent 0.6 s to a resumed agent after all: a doubt with no start yet fell back on the last answer from
before the pause, and set off a canvass. The new test failed in most of its runs, on two hosts only.

## Late errors after a partition or a freeze

A profile of the soak put 45% of the detection thread's 0.14 of a core into challenges, and 25% into listing sockets.
For ten minutes after any partition, each arriving VM had all its idle sockets challenged, which on rings is every
socket, and resets waited behind that. Now challenges wait for sweeps. And since a verdict resets all of a VM's
connections to a peer or none, the one that has been silent longest stands for the rest.

The 4 s that a thawed agent once took had another cause. A dead container's kernel had acknowledged up to 300 ms after
its process ended. The rule for that lasted 500 ms from the death, and the frozen agent missed it, so the socket passed
for the next owner's until the fourth challenge, 3 s after the third. The rule now covers whatever was heard in those
500 ms, whenever it is applied.

An idle detection thread went from 13 wake-ups a second to 8.5, and from 0.35 to 0.39% of a core to 0.29 to 0.32%, in
three alternating runs of ten hosts. It now rests for 200 ms when nothing is in doubt. Two thirds of what is left is
the kernel's work on the packets that it sends.

## What a harsher run found

Four hosts of 40 VMs for 200 s, with 600 migrations, 8 host crashes, 8 frozen agents, 6 partitions and 20 spells of loss
a minute. All five such runs broke a rule, and no byte was wrong.

| What happened | Cause | Outcome |
|---|---|---|
| No error 2.9 s after a host's crash | My own change. The kernel lists an orphan in `FIN_WAIT2` with no times, which read as "just heard" and spared all connections to that peer | Fixed |
| Errors after 2.95 s | Just after a healing, an old record made an arriving VM seem to have crossed from the crashed host | Fixed |
| A needless reset | A rebooted host was reminded of a VM that had left it. The VM answered, but was spared for only 500 ms | Fixed: for as long as it answers |
| Resets as the peer closed, with bytes lost | I suspected the questions. The kernel's log said "too many orphaned sockets": crashed VMs had left 131,000 | The lab's fault |
| Errors after 5 to 8 s | The three other hosts had rebooted while the victim's agent was frozen, or just before, so by my reading none had its records | Left, as a limit |
| No error after 2.3 s | The partner moved into a host in the moment that its partition healed, and counted as having crossed | Left. The arrival does not say where a VM came from |
| No error after 2.1 s | The partner was frozen 1.4 s after the crash, by a migration that hung, and then crashed itself | Left |
| An error after 2.1 s | A connection accepted in the moment of a crash, whose caller was moving | Not traced |

In a soak, two errors came at 2.03 and 2.11 s after hosts that had rebooted. By my reading the new incarnations' records
had come without the deaths, or slowly, twelve to a round trip. Now any record that shows a reboot counts for all of the
old boot's VMs.

After these fixes, two runs with 3 host crashes a minute gave 1,473 partners. One had its error at 2.07 s: a migration
froze it for 563 ms, from 1.5 s after the crash. The old verdict, 0.2 s sooner, would probably have come before that
freeze. A patience of 1.3 s would leave exactly 1 s for a partition that is to be kept, and was not tried.

## A VM that dies between two hosts

Seed 9273 had errors after 2.09 and 2.01 s. The VM died on a host that had not been told of it. Its old host saw the process end, and
waited 0.5 s, since a hypervisor's process also ends after a good migration. At 0.4 s the partners' host was cut off, so the news never
came, and the verdict on the old host took 1.4 s more, and its sweeps up to 0.3 s. The same follows from anything that silences the old host in
that half second: its crash, its own partition or a frozen agent.

| Option | What became of it |
|---|---|
| Wait less than 0.5 s | Not built. Each millisecond taken off is one in which a slow announcement kills a live VM's connections |
| Send the death at once, to take effect 0.5 s later | Not built. A host that then misses the arrival in a short partition resets a live VM's connections |
| Judge a cut-off host sooner | Not built. A partition of 1 s must cost nothing, and 0.5 s, 1 s and the sweeps leave no margin |
| Report the VM as missing at once, and let each host ask it | Chosen, in 33ac951. The VM's own answer decides, and 1.4 s of questions outlast any short partition |

With the old host's agent frozen just after the crash, the partners had no error while it stayed frozen. Now they have it after 1.42 to
1.51 s, in 20 runs on two cores.

Two details were needed. A sweep did not ask a peer that it had heard in the last 0.4 s, which could leave a live VM no time to answer
before a partition; it now asks unless the peer has spoken since the doubt began. And the first question waits 0.1 s, so that its answer cannot be
taken for a dead VM's last packet: a socket answers only once in 0.5 s.

## A next owner whose announcement is lost

The short chaos run broke `no-needless-reset` once in 24 runs. A VM crashed and started again 65 ms later, on a host that was losing 7% of its
frames. Another host had the death, and 90 ms after the start it reset a connection that the new VM had just made. By our reading the announcement
had been lost, and was not yet repeated. This was the price of the rule that [a dead VM is not silent](#wrong-guesses): for 500 ms, with no
successor announced, every socket was reset.

| Option | What became of it |
|---|---|
| Repeat announcements sooner | Not built. It only narrows the window |
| Tell the two by a socket's age | Not built. `tcp_info` has none, and cookies are not given in order of birth |
| Reset at once what was last heard before the death; after 1 s, what was last heard within 500 ms of it | Built first. The CNI test failed: its removed container goes on talking, so it passed for a next owner for good |
| Note the other sockets at the first look, and reset those after 1 s unless an owner has been announced | Chosen, in 4626b2b |

A silent crash is reported as soon as before. Partners of a container that goes on answering wait 1 s, not 0.2 s.

We tried to provoke the fault with 180 crashes and 60 spells of loss a minute, in eight labs on one machine of 8 cores. That showed nothing: the
old code had no needless reset either. Both had late errors, 21 and 26 in 2,400 crashes each. In the three that we read, the overloaded lab had held
the partner in a migration for seconds. One wait of 13.6 s, on plain TCP, was not traced. So the evidence is a test in the simulation.

A hand-back disconnects a socket for a moment, and a sweep that lists it just then would miss it for good. That was found by reading. Each
suspect now gets a second look after 0.55 s.

## A host that misses every alarm

The first watcher's alarm relieves the others, so each host had only its three datagrams to go by, and nothing made up for them later.
With 64 simulated hosts and 5% loss, one host never noticed the crash in 3 runs of 1,254. The alarm is now sent in each of five rounds,
over the same 0.4 s: none in 1,285.

A burst of loss can still take all five. So a host that gets a roster, because its digest differs, also probes the hosts that the roster
lacks. A roster comes in parts of 56, so in a larger fleet that amounts to one canvass. That cost was not measured.

## A verdict that outlived its boot

In a soak (seed 61501), an agent judged a crashed host and was then frozen for 4 s. Meanwhile that host rebooted and took a VM, and it was cut off for
0.97 s just as the agent resumed. The agent still held it for silent, so one unanswered probe was enough to reset a connection to that VM.

Withdrawing every verdict after a hold-up was not built: resets that were due but not yet made would wait another 1.1 s. Asking whether the record is
of a new boot was not built either, as it would miss a host that healed and restarted its agent. Now the verdict stands for what was known when it was
last confirmed, and VMs that were placed there since wait for 1.1 s of fresh probes. The test in the simulation failed 20 times in 20 before, and none in 300 after.
