# VMs with kernels of their own

Nearwire served only what shares its kernel. XenLoop and XenVMC served real VMs, and that is the one row in which they still beat it. A prototype had shown that the rings work
between two QEMU guests, with a Python script in the agent's place. This entry is about the real agent.

The feature is experimental, and does nothing until a VM is added with `vm add --qemu`.
Everything here ran under software emulation, on QEMU 7.2 and Debian's 6.1. Nothing has run under KVM, so no speed is claimed.

## The parts

| Term | Meaning |
|---|---|
| Region | 32 MiB that exactly two VMs share: a memfd, plugged into each as an `ivshmem-doorbell` with no driver |
| Slice | 2 MiB of a region, with one channel. In a VM it is a device-dax device of its own |
| Interrupt device | One more `ivshmem-doorbell` in each VM, bound to `vfio-pci`, with an interrupt for each slice |
| Inner agent | The agent's local part, inside the VM. Its broker is whichever host is at the other end of a virtio-serial port |
| Migration blocker | An empty VMDK image that QEMU has open from a VM's arrival to its departure. QEMU's refusal names it: `run-nearwire-vm-migrate-or-save` |

`agent/serial` has the messages, `agent/inside` the VM's side, and `agent/qemu` the host's. Rings, pairing, leases, pools, sealing, loans and hand-backs are the containers' code.
The broker gained one hook, `ChannelSupplier`. The library gained a doorbell register, a cap on the pool, and a relay: a futex wake cannot cross kernels, so the writer rings the bell, and the
reader's lookout wakes the thread. `tests/vms/machines.py` shows what a VM needs on QEMU's and the kernel's command lines, and which modules.

## What must hold

1. A region goes to two QEMUs and never to a third. A VM that arrives gets private copies, which are never paired again.
2. The host believes a VM only about itself. `RemoteLocal` puts its own VM's id in each message, and its own prefix on each session. A finding counts only for the offer that was asked about,
   and the host looks at its own firewall. A VM that talks nonsense, or reads nothing, has its channels sealed, and is called again ever less often.
3. A slice is cleared and used again only when both VMs have destroyed its dax device, and the broker has let go of it.
4. Every ring is sealed before QEMU copies a page, since QEMU tracks only its own VM's writes. After that the host frees nothing in those regions.
5. A region stays plugged while any process has one of its slices.
6. A departure waits a second at most for each VM's part of the seal, and one more for the VM's word. When a VM's agent loses its host, it seals its channels itself.
7. A channel outlives neither agent. Pairing begins only once QEMU has taken the blocker, so no stored record can put a migrating VM on rings.

## Choices

| Question | Options | Chosen |
|---|---|---|
| How one VM tests the library | The prototype had the ordinary agent fetch slices from a helper | A VM may have both ends of a region, at two addresses. So the differential cases run over the whole path, port and QMP included, and the product has no code for the test |
| When dax devices are made | At the grant, which holds up the messages behind it for 25 ms each. Or ahead | Ahead, on a thread. The VM reports each slice as free, and the same report starts its reuse. With none free, the pair is postponed as for a spent budget |
| Reusing a dax device | The prototype cleared it and lent it again | It is deleted and made anew. By the kernel's design a device that is bound again would serve its old descriptors, and a process can drop its `flock` early. This is reasoned, and has no test |
| Reaching QEMU as the ivshmem server | A socket in a folder, or a socket pair by `getfd` | The pair, to which nobody else can connect. libvirt will need the path |
| The port's format | Frames with a length, or lines | Lines of JSON. After a migration a new host joins in the middle of the stream. It finds the next line, and skips all before the answer to its own nonce |
| Listing fields for that | Raw bytes would leak the host's padding to the VM. A list of names forgets a new field in silence | Structured bindings, which stop compiling when a message gains a field |
| When to block migration | At the first pair, or at arrival | At arrival. An operator's migration then never succeeds or fails by chance |
| The interrupt device after a migration | The prototype brought it along with no eventfds, unplugged it, and plugged another. QEMU 7.2 can crash after it unplugs one that has them | The next QEMU gets it with fresh eventfds before the migration, and the inner agent enables its interrupts anew. It is never unplugged |

## Results

| What | Result |
|---|---|
| The differential cases, in one VM | 912 of 912 on rings, 778 of 778 spilled, and 777 of 778 sealed. That one is under "The door". Of the state `migrating` one case was run, and of the static front end none |
| Two VMs, with unprivileged programs | Redis runs on rings, 8 blocking threads stay on them, unread bytes go through `exec` to a program without Nearwire, and a reader killed on unread bytes resets its peer |
| A third VM | It shares no region with the first. When its QEMU is killed, its partner's region is unplugged |
| 50 migrations, under a stream that is checked each way | No wrong byte in 285 MB, and rings came back at each meeting. 18 moves were under load, and 32 had a stopped reader with 30,000 bytes in its ring. 16 of those were a save and a restore. 9 more were called off |

## Wrong guesses

- The first run paired nothing. The host took its prefix off each message's session, but not off those inside a batch of offers.
- A VM in an initrd loads no module by itself. Pairing needs `nf_conntrack_netlink` and `tcp_diag`, and a hand-back needs `nft_ct`. With `nf_tables` alone it fails.
- The first long chase stood still after 26 migrations, with every byte delivered. The test waited for a write to be counted, and that write had come before the inner agent opened its door. A process
  calls again only at a later write. Unlike a container's, such a VM's arrival is confirmed before its door is open, since its agent may be absent.
- Nine sealed cases missed the half of their bytes that went over TCP. They pass with `ksoftirqd` at real-time priority, as in the other emulated tests: before 6.4 a busy kernel delivers on loopback late.
- On a busy machine the emulated kernel panics at boot, with "timer doesn't work through Interrupt-remapped IO-APIC". `no_timer_check` stops that.
- After one migration a VM was never greeted. The port's bytes and its news of a host's end come by two queues, so the last host's end can follow the next one's `Hello`. That cause is inferred. An agent
  with no host now says which one it has lost, to whoever comes, and 50 migrations then passed.
- An unplugged device leaves QEMU's list before it lets go of its chardev. On a busy machine the next region's plug then failed, and its VMs stayed on TCP, which ended one chase after 40 moves. The plug now waits.
- A killed QEMU seemed to give its partners an end of file. The test had dropped the victim's programs, which had sent a true FIN.
- A QEMU that died while its host's agent was down gave no error. The fleet had not been told that the VM was registered, and took it for one that had vanished between two hosts.

## The door

`Confinement.AChildThatIsBornInANewNetworkNamespace` once lost its unread bytes. A process asks only once whether an agent is there, so the likely cause is a moment with neither door open.
Making those moments shorter cannot be enough: a process tries one address and then the other, and can miss both if they change places in between. So the parting door is now never shut.
A test dials both without pause through ten departures and arrivals. The first failure was never reproduced, so its cause stays unconfirmed.

## Deaths

A *stay* is one conversation between the two agents. Every fault of an agent has one cure: the stay ends, which seals its channels and retires its regions, and another begins.
That is the code that each migration runs. Unlike a container's, these rings therefore pause at each restart or reload of the host's agent.

| Death | What happens | Options that lost |
|---|---|---|
| The inner agent | Its interrupts go with it. Each wait for such a bell also has the session's socket, so the process goes to TCP by itself. The next agent finds the dax devices, and seals for stopped readers with the containers' code for orphans | A supervisor alone: both can be killed. Giving processes the VFIO device to keep it open: they could take each other's interrupts |
| The host's agent | The VMs' agents seal. The next one stores only a row for each VM and asks QEMU for the rest. It seals all that QEMU has mapped, for paused VMs, and borrows the interrupts' eventfds back by their ids | Taking the rings over: the leases' owners are behind the port. Keeping the ids in the device's memory: the VM can write there |
| QEMU, or a reset | The VM is in the fleet, with QEMU as its process. The containers' `Sweeper` runs inside each VM, and asks the host for each ruling | Resetting only the sealed channels' sockets: that misses other hosts, and connections on TCP |

A VM's clock stands still while it is paused. With a plain offset, what it had heard just before a pause would seem later than a death during it, and would pass for a next owner's word.
`GuestClock` takes the pauses out. A reset VM's next run is announced after 2 s, since the fleet gives a next owner's silence up to 1.5 s.

With three emulated VMs on two hosts and a busy machine, the last error came 0.3 to 0.5 s after QEMU was killed, 0.6 to 1.3 s after a reset, and 0.2 s after a paused partner resumed, in four or five runs each.
In one more, on a far busier machine, the first took 1.0 s.

## Moves

The agents watch QEMU, so a move ends rightly even if its command and both agents are killed: the target announces the VM when QEMU has it, and the source takes it back if QEMU reports a failure.
The migration has a return path, so a target that cannot load the VM is such a failure. In its last step a migration is not cancelled, since the target may be running.

With the commands, two VMs chased each other through 50 migrations and saves with no wrong byte in 396 MB, and rings came back at each meeting.

### The last step

The agent asked QEMU whether the last step had begun, and cancelled if not. The step could begin between the two. With the order to cancel held back until the VM stopped,
the third try left the VM running in both QEMUs, while the command said that it stayed.

| Option | Result |
|---|---|
| End the target first, if it is still incoming | The same race, and then the VM runs nowhere. The command did this whenever it lost the source's agent. Reasoned, not tried |
| Pause the source before cancelling | A move that wins the race arrives paused. Reasoned, not tried |
| QEMU's `pause-before-switchover`, so that the thread which cancels also allows the step | Chosen. The VM ran exactly once in 10 such tries, and in 45 moves with a SIGINT or a killed agent at a random step |

It has a price. If the source has no agent at that moment, the VM stays paused until it has one. By its source, QEMU 7.2 also has a window of a few instructions in which a cancelled
migration waits for ever, with the VM paused. That was not seen.

A command that cannot tell how a move will end now says "may yet move", and leaves the next QEMU or the file alone. `vm save` to a folder used to stop the VM and fail only at the rename.

## A paused VM and the recall

[The recall](recall.md) first made every departure wait for its own VM's recalls. A paused VM's agent does not run, so `vm migrate` failed after 4 s even with an empty ring.
No test showed that: the only one that moved a paused VM restarted the host's agent first, which forgot the seal.

Such a VM need not wait. Its rings and its agent travel with it, and the seal has frozen what is unread, so the recall follows when it runs again.
Its departure now waits 1 s at most, as for a peer. The price is that its peer reads those bytes only after the pause, where TCP would have delivered them before.

## Attempts to break it

| Attempt | Result |
|---|---|
| The host's agent is killed 25 times around a plug, under a checked stream | No wrong byte. Once the guest's agent ended with `map::at` |
| A stopped reader is killed on unread bytes: with its agent, after its agent's SIGTERM or SIGKILL, just before a power-off, and with no agent on the host | Its peer gets a reset each time |
| A writer closes, and its VM powers off or reboots, while the reader is stopped | The reader gets all 20,000 bytes, and then the end of file |
| 300 blocking threads on each side, through two departures, a removal, and each agent's death | Every exchange was right, and no thread hung. On a very busy machine, 250 had rings again after 35 to 60 s |
| `vm remove` and `vm add` under a flowing stream and beside a stopped reader, four times | No wrong byte |
| 19 commands with bad arguments | Each is refused, and the VM runs on, except for the folder above. A departure that lacks a field gets the JSON library's words |
| Reading for ways to a pair's memory | One, which follows |

The guest's agent assumed that a device is plugged again only once its last region has drained. Otherwise it miscounted the slices, and put the new region at addresses which the old one's
processes still had mapped. The next region now waits for those slices. A test unplugs a region by hand. How it came about by itself is inferred: two agents in turn each asked
for the same unplug, and a slow guest obeyed the second after the next region had come. The host still does not notice that, and the two VMs then stay on TCP until one begins another stay.

## Work for each request

`tests/vms/count_work.py` alternates the two paths three times, with no spinning, and counts over both VMs. The machine was busy, which changes how requests bunch and how many timer ticks each gets.
Exits are halts, kicks, bells, interrupts and writes to the timer. They are counted in the emulator, and say nothing of speed.

| Work | Instructions on virtio-net | On rings | Times fewer | Goal | Packets | Exits on virtio-net | On rings |
|---|---|---|---|---|---|---|---|
| Redis, 50 clients | 52,900 to 56,200 | 13,500 to 14,300 | 3.9 | 4 | 2.8, and none | 2.7 to 3.0 | 0.4 |
| Redis, 1 client | 86,100 to 94,800 | 33,100 to 38,600 | 2.5 | 2.3 | 2.0, and none | 13 to 19 | 7.3 to 10 |
| 8 blocking threads | 39,000 to 41,000 | 19,100 to 20,000 | 2.0 | 2 | 2.0, and none | 3.8 to 5.6 | 1.2 to 1.6 |

With 50 clients only 1,300 of those are the kernel's. Redis and its client take 7,400 on TCP, so the library takes about 5,400.

Blocking threads had the worst gap, and Redis was counted before the last two of these changes. Each row adds to the one above, and has three runs.

| Change | Instructions on rings | Why |
|---|---|---|
| None | 27,500 to 28,400 | |
| Ring once until the lookout has looked | 26,000 to 29,100 | No gain in instructions, against the guess: the interrupts had been merging anyway. It is kept since each bell is an exit. They are 0.55, where the prototype had 2.0 |
| Relay each wake-up once, and outside the lock | 22,400 to 24,800 | Each new lookout woke the same threads again |
| Private futexes | 19,100 to 20,000 | A shared futex looks its page up at each call. Only the process's own threads need to wake these, since the agent pages the lookout |

## Next

- Nothing has run under KVM.
- A removed VM keeps its devices, so it must be restarted or added again before it migrates. A VM cannot move to another QEMU under the same agent.
- A plug that fails is not tried again until one of its VMs begins another stay.
- A reset during a migration is found only when the next boot's agent answers.
- A VM's sweeper sees neither the host's address translations nor its taps, so a peer behind the host's DNAT gives it no error. Its link-local addresses are not announced.
- `status` counts only the TCP bytes of these VMs' programs under Nearwire, and as unseen. `ss` does not ask the other end for its reason.
- A connection inside a VM takes two root ports, where a memfd would do. A region that has fallen idle keeps its root ports until one of its VMs leaves.
- A slice cannot be shown to an idle forked child, since no process can empty its pool first. Its parent's connections stay on TCP while it lives.
- A writer that sleeps for room in a ring is not woken across kernels, and sleeps its whole short limit. Streams have not been counted.
- A VM's memory cgroups are not charged for rings, whose memory is the host's.
