# Moving containers by CRIU

In release 0.4.0 a move by podman needed `vm depart` and `--file-locks`, and a sleeping client could not be dumped. None of 22 restored connections
came back to rings. With `--pid`, a move of 3 s reset everything. Podman itself reset 18 of 30 busy connections, with or without Nearwire.

## A sleeper

CRIU refuses a channel's bells, which lie in another namespace. Only the process can close them.

| Option | Verdict |
|---|---|
| A timerfd as the bell, which CRIU can dump | The first prototype, and as fast. But the peer can read it and so swallow a ring, and an unsealed channel could then be dumped, whose copy reaches nobody |
| Close the descriptors by ptrace, as the lab does | An agent that is killed half-way leaves the process with wrong registers |
| A signal alone | `pause` and `sleep` would return early |
| Stop the thread, wind its call back, and queue signal 33 | Chosen. Each step leaves a state that the kernel could have made itself, so the agent may die at any point |

The handler runs the code that the process's next call would have run, on a stack of its own. It does nothing if the thread is at work in the guest, and
the agent tries again. A relative timeout starts afresh. To finish the call inside the handler would keep it exact, but a thread could then sleep for days on
a small alternate stack, one frame deeper at each departure.

The lock that tells a taker to ask the agent also stood in CRIU's way, for as long as bytes were unread. Such a socket has the held options anyway, so those now
say the same, and the lock goes at the departure. A hand-back would leave still less behind, but it rebuilds each socket, and can fail.

The first version passed 200 moves and never roused anybody: its list of processes was empty. Busy programs wake by themselves. Only a test with `pause` showed it.

## A paused container

containerd pauses a container before each checkpoint, and a frozen program cannot let go of its channels.

| Option | Verdict |
|---|---|
| Resume it for the second look, and pause it again | Chosen, and only if the first look has found a program that is still tied. The engines copy the container's files after the dump, so the two still match |
| Thaw only the guest's handler, with every thread held by `ptrace` | Not built. A thread may be frozen inside the guest, with a lock that the handler needs |
| Unmap the channels from outside | Not built, for the same reason |

A container that its user has paused also runs for that moment. If the runtime is killed just then, it stays running.

## The proof

A restore restarts the counters from which [the proof](proving-a-pair.md) derives each stream's first number.

| Option | Verdict |
|---|---|
| Compare the present numbers at a quiet moment | Nothing has to travel. But it never holds under a stream, and programs could steer the two legs of a proxy into a match |
| Stamp the differences in the socket's inode, and let the proof add them | The first prototype. A program can set those times |
| The guest keeps the numbers, signed with the fleet's key | Hosts in no fleet share no key, and a program could show an earlier connection's |
| The agent reads them before the dump, and they lie beside CRIU's images | Chosen. Whoever can write there chooses the sequence numbers anyway |

A saved number counts only if CRIU has an image for that very inode, and only for a socket that counts from where that image says. So a later connection with the
same ports gains nothing. The agent still stamps the inode, but only the guest's own counts read that. The saved number is that of the first byte, so nobody subtracts a SYN
afterwards, and a wrong guess about the SYN errs on the side that keeps a ring closed.

We assumed that `--file-locks` restores every lock. Of a parent's and a child's locks on one socket it restores only one (6 of 12, with CRIU 4.2.1). That process would take itself to be alone, and
a test in which the two take turns did not finish. A restored socket that had relatives now counts as having changed hands, so the kernel's count of its holders decides.

## Resets before the sockets are back

Podman gives the namespace its address, and only then calls the runtime.

| Option | Verdict |
|---|---|
| The runtime raises a fence | Kept, since it needs no fleet. It comes too late for the first part of the gap |
| Partners drop resets from the address | It does nothing for clients outside Nearwire, and every host must search its VMs |
| A rule in each host's firewall | It misses macvlan, and hits unrelated containers that have the same address on other hosts |
| The agent fences each new namespace in `/run/netns`, for the addresses that the fleet awaits | Chosen. It is a race, of one netlink message against the start of netavark |

The fence drops only segments whose sole flag is RST. So one that stands in the wrong namespace, or is left by a dead agent, still lets a socket's own reset out.

## Time

The record of a dumped VM carries its time limit in place of a process, so no message changed. Making every departure patient would be simpler, but a VM that dies in a
hypervisor's migration would then give no error for 15 minutes. A plain `vm depart` does not say which kind follows, so the agent looks every 4 ms whether CRIU is tracing the VM's process.

## Another build

| Option | Verdict |
|---|---|
| Mount each build from a folder of its own, from the container's start | A container could then be dumped after an upgrade too. But its new processes would never get the new library |
| Copy the library and the loader into the images | Chosen. The target mounts its own if they are the same |

CRIU could not mount the copy from another file system until the mount was private.

## Results

`tests/containers/many_moves.py` moved either end of six checked connections between two hosts on one machine, with podman 4.3.1 and CRIU 4.2.1.

| Server | Moves | Workers killed | Meetings with all six back on rings | Time to rings in ms: least, median, most |
|---|---|---|---|---|
| Redis | 50 | 26 | 25 of 25 | 29, 600, 1,201 |
| nginx | 50 | 28 | 25 of 25 | 50, 533, 1,396 |
| Go | 50 | 22 | 25 of 25 | 43, 103, 638 |
| JVM | 50 | 28 | 25 of 25 | 42, 291, 1,497 |

No byte was wrong, and no connection was reset. Two things made the slow returns. A segment that was lost in the move waits for TCP's next timeout. And the quietest connection,
with three requests a second, made several calls before it looked whether to offer. A restored socket now offers at its next call.
In 60 more moves with 31 kills, 20 of them with a named tenant and the CNI plugin, all 30 meetings were on rings within 660 ms.

**The cost misses its goal of 30 ms.** These are podman's own figures for an idle Redis with five connections, over 16 alternating moves on two cores of a busy machine.

| Median (range) in ms | Checkpoint | Restore | Both |
|---|---|---|---|
| runc | 277 (187-318) | 286 (217-314) | 567 (492-610) |
| nearwire-runc | 304 (276-344) | 334 (257-407) | 636 (539-716) |

While the runtime still waited for the kernel to raise and lift the fence, the difference was 111 ms, in a noisier run. In one trace, 30 ms passed just after CRIU began to register the process
for `membarrier` again. A checkpoint also pays for one `runc state`.

`lab chaos --criu` ran twice, on 2 hosts of 4 VMs. In the first run a VM that crashed during its move was awaited, and errors took up to 8 s. The lab's anchor outlives a dump, so the lab now asks for
no time limit. The second run, with 17 moves, held every rule but one: five errors came late, such as by 0.195 s. In the one that we read, a VM crashed during its move while its partner was in a move of 4.9 s. We did not trace it.

## Reference: rare cases in a move

These are the present rules in full. The manual has the common cases.

### Rare cases in a container's move

| If | Then |
|---|---|
| CRIU's log says `recv failed` | The peer had acknowledged part of a segment, which CRIU cannot dump. The container runs on, so checkpoint it again |
| A handshake is under way during the dump | That connection can be reset, since CRIU does not save it |
| A connection was reset before the dump, and its program had not yet read the error | CRIU loses the error, so the agent notes it on the socket. A program under Nearwire reads the remaining bytes and then `ECONNRESET`, after any number of moves |
| A peer resets a connection between the departure and the dump | The reset is dropped, and [drawn again after the arrival](asking-before-a-reset.md#reference-crash-detection). If other programs stay in the namespace, or the error comes from the loopback or a timeout, the agent notes it when it sees CRIU begin. If it misses that, the connection reads a clean end, as without Nearwire |
| The container is in a podman pod | Its partners wait even if the pod is removed. So do those of the pod's other containers, unless a FIN or a reset has reached them. Restore it before you start any other container in the new pod, whose infra container must have its default name |
| The container uses the host's network | The whole host departs for as long as the dump takes. Its connections use TCP meanwhile, and hear of crashes afterwards |
| The CNI plugin or a new pod takes a checkpointed container's address | It is registered when `nearwire-runc` starts or restores a container there, or else after a minute. An empty pod waits for as long as the checkpoint's partners do |
| The new host has another build of Nearwire | The container keeps its own library, which that host stores in `/var/lib/nearwire/builds`. You may delete a folder there once no container uses it |
| Nearwire was upgraded while the container ran | CRIU saves the deleted library too, and must be able to write to `/usr/lib/nearwire` at the restore. If that library is from 0.4.0 or is over 1 MiB, the checkpoint fails and the container runs on |
| Release 0.4.0 made the checkpoint | It needs the library of that release, which an upgrade keeps in `/usr/lib/nearwire-0.4.0`, or under your own prefix. Copy that folder to a host that never had the same build. A purge or `make uninstall` deletes it |
| The hosts are in no fleet, or the new host's agent is down or runs in a pod | A packet that arrives between podman's setting up of the address and its call of the runtime resets its connection, as without Nearwire |

### Moving a process with CRIU alone

This moves the namespace `db` from the host `one` to the host `two`. Give `depart` and `arrive` the folder of CRIU's images. Pre-dumps may come before the departure. After it, the VM hears of its peers' crashes and resets only when it arrives. Connect the new namespace to the network only after the restore.

```sh
# On one:
nearwire vm depart db --images images
nsenter --net=/run/netns/db criu dump --tcp-established --network-lock nftables -D images -t 4242
# Take db's link off the network, and copy images to two. There, in a namespace with the same address:
nsenter --net=/run/netns/db criu restore --tcp-established -D images -d
nearwire vm arrive db --netns /run/netns/db --pid 4242 --images images
```

Then run `nearwire vm remove db` on `one`. `depart --within SECONDS` says how long its partners wait, which is 15 minutes by default. Without `--images`, restored connections stay on TCP, and `ss` gives the reason `unverified`.
Give CRIU `--file-locks` if several processes hold one connection, or a forked child has taken one through `exec`. After a dump or a restore, each socket sends its peer's window, and at least 64 KiB, over TCP before it writes to a ring. So if you later restore an older image, that connection delivers nothing more, as on TCP.

### Moving a container

This moves a busy Redis from the host `one` to the host `two`, which are in [one fleet](../docs/fleet.md#joining-hosts). Both have the image, and a podman network `lan` on the same
Ethernet segment, so that the address can move. Both have `runtime = "/usr/bin/nearwire-runc"` under `[engine]` in `containers.conf`, since Debian's crun cannot checkpoint.

```sh
# On one:
podman run -d --name db --network lan --ip 10.99.0.10 docker.io/library/redis redis-server --protected-mode no
# On two:
podman run -d --name counter --network lan --ip 10.99.0.11 docker.io/library/redis redis-cli -h 10.99.0.10 -r -1 -i 0.01 incr x
nearwire ss counter        # PATH is tcp, since the peer is on another host
# On one:
podman container checkpoint --tcp-established --export db.tar db
podman rm db
scp db.tar two:
# On two:
podman container restore --tcp-established --import db.tar
nearwire ss counter        # the same connection, whose PATH is now shm
podman logs counter        # it has counted on, with no gap
```

Packets that were sent during the move are sent again at TCP's next timeout, so a connection may be silent for up to twice as long as the move took.
`runc checkpoint` and `runc restore` work in the same way through `nearwire-runc`.

| If | Then |
|---|---|
| The checkpoint fails, is interrupted or has `--leave-running` | The container runs on. It returns to rings, unless you had departed it yourself |
| You restore a checkpoint that had `--leave-running` | Connections within the container go on. Its others deliver nothing more, even if they were idle, and end when TCP gives an error |
| The container is paused, as containerd and CRI-O do before a checkpoint | Its programs run for a moment before the dump, to let go of their shared memory. It is then paused again |
| The restore fails | Restore the same file again, on any host |
| Nothing restores it within 15 minutes | Its partners get an error. The annotation `nearwire/move-seconds` sets another time |
