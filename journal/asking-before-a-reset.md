# A socket is reset only when its own connection stays silent

[Asking the peer's agent](asking-the-peers-agent.md) came later, and changes what is said here of next owners and of arrivals.
What is said of a death that no agent saw is replaced by [this entry](bugs/unseen_crash_spares_frozen_programs.md).

Release 0.3.0 reset, unasked, whatever had last been heard before a death. But a death's date is often a guess, the address
may have a next owner that no agent knows, and a process that exits cleanly leaves a kernel that is still delivering.
Fifteen of the testers' scripts came from that.

## The rule

A date only chooses whom to ask.

| At the address | Who is asked | Reset after |
|---|---|---|
| Nothing has answered since the death, and no next owner is announced | A sample, with pings | 0.1 s of silence, so 0.13 s after the death |
| Nothing answers, but a next owner is announced, or something has answered before | The same | 1.1 s of silence |
| Something answers | Each old socket, every 100 ms | Three questions of its own, and 1.1 s since the first doubt |

The question is an empty keepalive at `snd_una - 1`, with the numbers that [prove a pair](proving-a-pair.md). A living peer
acknowledges it, a closed socket does so while it drains, and a next owner answers with a reset. So it also does the work of
the old challenge. The stray SYN stays only for agents without BPF: a stateful firewall dropped it, and afterwards dropped a
living half-closed connection's packets.

A VM that is reported crashed can go on answering, and would now keep its connections for ever. So its own host resets the
sockets that its programs still hold. That replaces the set of "doomed" sockets at each partner, which a new worker forgot.
It is done for `--crashed`, and for an end of `--pid` that the agent saw as it happened. A pulse of 250 ms tells it whether it
has been standing still, because after that the namespace may hold the VM's next run. The pulse is left in memory for the next
worker, which takes an end as seen if it finds it within 2 s of that.

A container's end is marked as an exit in its record, in a field that 0.3.0 ignores. A socket that has its peer's FIN is then
left alone, since HAProxy drops unread bytes at `POLLERR`. It is looked at once a second, in case it is written to.

Every host now passes on a silent host's records, and not only its watchers, which may have restarted since.
At 50 hosts that takes a crash from 1,372 packets a host to 1,567. It also took the healing of a partition from 1,005 to 2,646, which
grows with the square of the fleet, so with over four silent hosts it is still left to the watchers.

A dead VM's kernel may deliver for long after the death. So the sockets that were there at the death must also answer for
themselves once a next owner is announced. A new worker does not know which they were, and only challenges them.

A question is not harmless: if it reaches the peer under another address, the answer is a reset that the socket believes. So it
is routed by the socket's source address, device, mark and user, and is sent only when the peer is in doubt.

## What was tried, or thought and dropped

- At first a VM that arrived had all its connections asked, to draw again a reset that was lost in its blackout. That
  [reset sound connections](bugs/arrival_resets_server_behind_dnat.md), and was taken out.
- Asking every socket took 2.0 to 2.3 s for 120,000 connections, against 1.5 to 1.6 s with a sample.
- Counting the 1.1 s from the next owner's announcement gave an error after 2.17 s.
- So did counting from the verdict on a dead host, where its VM had been restarted behind a firewall. The challenges that follow
  the announcement now begin the count.
- We took a keepalive to be free of the kernel's limit of one answer in 500 ms. Only one with a byte is, and that byte could enter
  the stream of a socket that is being rebuilt. So the first question waits until 30 ms after the death. Otherwise its answer would
  look like the dead VM's last words, and the second would get none.
- The sample was the sockets that had been silent longest, which are the old owner's. It now includes the one heard last.
- A `connect` has no numbers to ask with. Its age was taken at the most, which since Linux 6.5's linear repeats made new calls look
  old. It is now taken at the least.

## Costs

A crash's error comes 30 ms later, and up to 1.2 s after the death if the address's next owner drops stray packets.
A next owner that is paused for the whole of the asking can still lose its first connections.
If `--pid` ends while no agent watches and the VM's other programs go on answering, their connections are kept.

## Tests that changed

- `Fleet.WithNoNextOwnerWhatTheDeadVmSaidLastCountsForASecondOnly` is deleted. Its replacement had the simulation send the resets
  itself, so it could not fail. Scripts with real agents cover a dead VM that still answers, and
  [one of them was open](bugs/crash_while_agent_is_stopped_resets_nothing.md).
- `Sweeps.SocketsThatADeadVmStillAnswersOnAreResetUnlessANextOwnerIsAnnounced` tested that set, and three new tests replace it.
- `Sweeps.ASocketThatOneListingMissesIsFoundByTheNext` had a living peer condemned by a date alone. Its peer is now deaf.
- Two tests of the CNI plugin left the link up after DEL and GC, so the server went on answering and now keeps its connection.
  They delete the link, as the rest of the chain does.
- The simulation's question is a keepalive, which a stranger answers with a reset. The referee's excuses are the same.
- `Fleet.AnArrivalLearnsOfAResetThatItMissed` went with the arrival's asking, and `lost_reset_hangs_reader.py` is open again.

## Reference: crash detection

These are the present rules in full. The manual has the common cases.

### What happens when

Eight *observers* ping each host every 200 ms. If it is silent, they ask every host
what it has heard from that host or its VMs. Meanwhile traffic of any kind is a sign of life. Observers, and hosts with connections to it, read the sender of each
packet that reaches them and their VMs. Other hosts do so only for their own interface, and for VMs that get packets which belong to no TCP connection.

| Event | Connections |
|---|---|
| A VM crashes | Reset after 0.2 s, or 1.2 s if it leaves a carrier and closed sockets with bytes to deliver, or its host's worker is replaced just then. A `connect` that was waiting fails after 1 s |
| A VM's process ends, and its kernel still answers | Those that its programs hold are reset. Those that they had closed deliver their bytes, also through a queue, a partner's pause or a cut of the partner's VM. The VM's host pings it meanwhile, and its partners wait while it answers |
| A new run takes a VM's name in another namespace, and the old run's `--pid` ends later | As for a crash |
| A container ends | As for a crash, but one that has received its FIN is kept until the partner writes to it |
| A VM's QEMU ends, or that VM is reset or shut down | As for a crash. A partner under QEMU needs its own agent to be running |
| A host dies, or nobody hears it or its VMs for 1.4 s | Reset after 1.2 to 1.6 s |
| A VM dies while it migrates | Reset after 1.5 s, and no sooner than 1.1 s after the partner's link is running and its agent can ask |
| CRIU dumps a VM | Kept for 15 minutes or the time that it was given, even if its host goes away. Then reset, unless its address answers |
| An address gets a new owner | Only those to the old owner are reset: at once, or after 1.5 s at most if the new one has a firewall |
| With no fleet, a VM migrates and still answers 1.4 s after its process at the source has ended | Kept. It counts as a machine outside Nearwire. The source still takes a `vm remove --crashed` for it |
| A peer's reset or last packets are lost while the partner migrates, or its link is down in a pause | Reset 0.5 s after `vm arrive` or the link's return |
| Packet loss, a full queue, or partitions of under 1 s with 0.1 s between them | Kept, within [the limits](#reference-crash-detection) |
| Two hosts lose each other, and a third reaches both | Kept |
| An agent is down, frozen or cut off, a clock steps, or a disk stalls | Kept |

In [a large fleet](#reference-crash-detection), and elsewhere while VMs keep ending, the agent may hold two raw TCP sockets in a VM that keeps opening connections. They read only handshakes, show in `ss -w`, and close within 20 s of the last such connection or death.

A death only says which connections to ask, and reaches only the VMs that have connections to that address. In a large fleet, or while deaths are frequent, a connection that is under
half a second old may get its error up to 0.5 s later. The agent sends a keepalive on them, and resets those that stay silent. While
nothing answers at the address, a few speak for the rest. The keepalive is routed by the socket's source address, device, mark,
user and type of service. In a VM with routing rules or several next hops, it may still go another way than the socket's packets.
So there it cannot draw a reset that counts, and the socket is prompted over `lo` to send an acknowledgement that can.

The agent also asks the peer's agent whether its VM still has the other end: of a connection that stays silent, and of every idle one
after a migration or an agent's start. That puts no packet on the connection, and works through firewalls and pauses. One that is still there is kept.
One that is not gets a keepalive, which draws the peer's reset. An agent reports an end as missing only if its VM has that address and a
carrier, has never forwarded a packet, and has no link without an address. If no reset comes in 1.1 s, the agent makes one
only for a connection that is older than a death at that address, or than a new owner or a partition while the address itself answers.

Connections are covered behind DNAT, IPVS or a masquerade in the partner's VM or host. So are those to the first 256
IPv6 link-local addresses that a VM had when it was added. An MPTCP socket gives `EPIPE` or `ENOTCONN`.

[Containers with the default tenant](../docs/containers.md) have the same addresses on every host. For them, any other host's VM may be the peer if it has the
peer's address, or its host has. After such a VM's death, its host says which connections it had, and only those are asked. All those to
the VM's own address are asked if the host cannot tell: it does not reply or has rebooted, or the VM had a bridge, had forwarded packets or had a connection reset.

### Large fleets

In a fleet of up to 256 hosts, every agent learns of every VM. An agent that knows more hosts than `fleet.directory_hosts` learns only what concerns it, until it restarts. Hosts may differ in that setting.

Each address then has eight *homes*, which are hosts that a hash picks. A host *follows* the addresses to which its VMs have connections, and finds their owners
through their homes. Every host still hears of a VM that is migrating or checkpointed. `fleet retire` may take 1 s to ask the other hosts, and so may a `vm arrive` that had no `vm depart`.

- A VM's new peers are looked up at 250 a second after the first 250, and 16,384 are followed at most. A peer's crash is noticed only once it is followed.
  Peers that share no /16 or IPv6 /48 with a known VM have a rate and a limit of their own, and cost four packets each.
- News can take three steps in place of one. So heavy loss together with a partial cut makes errors late more often.

### Resets from the dead VM's host

When a VM's `--pid` ends or `vm remove --crashed` reports it, its host also sends a TCP reset on each of its connections. That takes 0.3 s, and reaches any partner, even behind NAT or on a machine without Nearwire.
A partner on the same host has its socket aborted instead.
The *witness*, a small process named `nearwire-resets`, watches each `--pid` for this. So it works while the agents of both hosts are frozen or short of CPU time.

A clean exit's last bytes go first. A closed socket gets no reset if the VM still receives packets, which the host tests with pings to the VM and keepalives to its partners.

The host must be able to send packets with the VM's address, by a route or on an IPv4 link that it shares with the partner. These connections are left to the partner's agent:

- Those of a container with no `--pid` that ends, and of a VM under QEMU.
- Those whose socket the dead VM's kernel has already aborted, as it does when a program dies on unread bytes.
- Closed ones whose partner lacks some bytes, if the VM has a carrier.
- MPTCP connections, and those to link-local addresses.

If the agent logs `witness_lost`, run `nearwire agent reload` to start another.

### Networks that blip

A dead host, a paused host and a cut-off host look alike. `fleet.partition_ms` says how long to wait, and should be the same on every host.

| Value | One silent host, or a VM that is silent between two hosts | Two or more hosts that fall silent within 10 s of each other |
|---|---|---|
| `1400`, the agent's default | Reset after 1.4 s | The same |
| `"patient"`, the Helm chart's default | Kept for a minute | Kept for two minutes |
| Another number | Reset after that many milliseconds | The same |
| `"never"` | Kept until the address is used again, or a dead host reboots | The same |

The partners of a host that has really died wait just as long for their errors. A VM's crash on a living host gives its errors within 2 s with any value.

To choose, look at `nearwire_fleet_longest_silence_seconds`. It is the longest time for which a healthy host has gone unheard since this agent's start or last reload.
`nearwire_fleet_long_silences_total` counts those of 1.4 s or more. `nearwire doctor` warns once a silence has reached three quarters of what the setting allows.

Random loss is safe. An observer's verdict needs about 45 unanswered round trips, which at 20% loss has a chance of 0.36⁴⁵, or
1.1 × 10⁻²⁰. Any other host also needs the observers to have heard nothing. A link that stalls, as an overloaded tunnel does, is not random loss but a partition.

### Pausing a whole machine

A paused machine looks like a dead one. So when your cloud gives notice of a pause, run `nearwire fleet pause SECONDS` on that machine. Count from now to the latest end
of the pause, up to 600. The command returns once every host has confirmed. After 2 s it warns if some have not, and fails if none has.
A host with release 0.4.0 heeds no pause, and so never confirms.
Run `nearwire fleet resume` afterwards. If the host crashes meanwhile, its partners get their errors when that time is up or when it reboots.

Until the pause ends, that host judges nobody while no other host answers it. So in a fleet of two, the other's crash gives no error until then.
Migrate no VM to it meanwhile, since one that lands just as the machine is frozen may lose its connections.

### Limits

These cost a connection that plain TCP keeps. Each looks like a death, whose error is due within 2 s.

- A partition of 1.4 s. A queue counts as one while it lets nothing through from the fleet's hosts or their VMs, or only a burst
  that a departed VM sent in the moment before it came to this host. A queue, heavy loss or a cut agent can also add up to 0.6 s to a partition that follows at once.
  The agents' own alarms about a cut can fill a slow link's queue, whose depth then adds to the cut.
- A VM whose process at the source has ended, and that is silent for 1.4 s before any agent has announced it.
  If its partner's pause ends after an absence of the partner's agent of under 2 s that has hidden all of this, one lost ARP request is enough.
- A VM or container that is reported dead, and that then answers neither its partner for 1.1 s nor its own host's pings. Its last bytes are lost, with an error.
  One that has only its FIN left gets 0.1 s. A partner outside Nearwire loses no bytes unless the VM has no carrier, but may get a reset in place of that FIN.
- A VM that reuses an address and falls silent for 1.1 s before any agent has announced it. That holds only for
  connections that have sent nothing since 0.5 s after the death, or while some host is silent. If the dead VM's agent saw the death late, it holds
  after 0.1 s for those that had been idle since before then.
- For a container with the default tenant, a peer outside Nearwire and outside its host's subnets that is silent for 1.4 s, just as a VM with the same
  address dies and its host cannot tell which connections it had.

These leave a partner with no error:

- CRIU restores a connection whose peer has sent its FIN into a VM that keeps opening and closing others, and the peer's host dies within a minute.
- The partner is under QEMU, and its peer is behind its host's DNAT or at a link-local address.
- No running agent has heard of a dead host's VM. The errors come when the address is used again.
- A VM's process ends while no agent watches. Programs that started in that absence keep their connections until `vm remove --crashed`.
- With the CNI plugin, a new container takes the address of a checkpointed one. Idle partners get their error only when they write.
- A VM goes on taking bytes after its reported death. It then counts as a machine outside Nearwire.
- A death is never reported, and the address's next owner drops both stray packets and pings.
- A reset is lost in a pause or a migration's blackout, and the peer is not a VM of the fleet under release 0.4.0 or later. Or that VM passes traffic on, as a gateway
  does, so that the other end may be anywhere. Or its firewall drops stray packets, which looks like a program that CRIU has dumped and will restore.
- The partner has the default tenant, and the dead VM was behind a published port, and its host cannot name the connection.

The others:

- A link that many hosts share should carry well over 400 packets a second for each. On a slower one, a cut or a rack's death can overload it. In a fleet of ten or more, the agents then log
  `fleet_overloaded`, send little, and hold errors up until `fleet_overload_ended`, which can take tens of seconds. A few living hosts may still be judged silent.
- When many hosts fail together and some of them come back, the errors for the rest can take 1.4 s more.
- With more than 17 hosts, heavy loss just after an agent's restart may hold a dense host's news up for seconds.
- Within a tenant, an address must be unique over the whole fleet.
- Each `fleet.listen` needs an address of its own, and all must use one IP version. Round trips must normally be well under 100 ms.
  A host that takes over another's address counts as its next boot, so the other's paused VMs may be reset until it has announced them anew.
  Before Linux 5.17 that address may have to be there when the agent starts.
- A VM must not be registered under the address of an unrelated translator that its tenant's VMs talk through. A keepalive would then reset
  an idle connection that the translator has forgotten.
- A host that reboots with another address counts as a new host, and its old address as a silent one until you [retire](../docs/fleet.md#maintenance) it.
- If two agents have one `fleet.listen`, they log `fleet_address_in_use`, and either host's crash may go unnoticed.
- Hosts with different keys hear nothing of each other's VMs. So [change the key](../docs/fleet.md#maintenance) in steps.
- While a program holds a socket's lock, its VM's errors for a VM's crash take 1 s, and those that need the dead VM's host to name the connection wait for the lock.
  Before Linux 6.9 that holds for every VM of the host.
- Root in a VM can put off the verdict on a host, for as long as it fakes traffic from a VM of its own tenant there. So can anybody who
  can fake that host's address on the hosts' network.
- A silent host, and a dead VM's address, are forgotten after an hour. A host that still answers pings is not, but `doctor` misses its agent only
  while it has VMs or is in `fleet.peers`. Only its observers notice that at once. Other hosts do when they have news for it.
