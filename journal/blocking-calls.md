# What may block on the agent's main thread

## The problem

One VM's slow page held its socket's lock, and another VM's migration took 7.3 s. A full state folder put the worker in a loop of
SIGBUS. A stalled log or disk stalled everything. So we listed every call on the main thread that can wait, by who controls the wait.
[The fleet's own thread](crash-detection.md) has its own list.

| Call | Who can hold it | Where it runs now |
|---|---|---|
| Setting reset-on-close, sending a probe, widening a buffer | The VM, by its socket's lock | The VM's errands |
| `pidfd_getfd`, reading `maps`, opening `map_files` | The VM, by an `exec` that waits or its memory's lock | The VM's errands |
| Listing sockets with their `TCP_INFO` | The VM, by any socket's lock | The traffic meter's errands |
| Closing a descriptor that a guest sent | The VM, by `SO_LINGER` | The VM's closings, apart from its errands so that a departure does not wait for them |
| Punching, filling and marking a channel's memfd | Either VM, by a `write` to it from a slow page, which holds the inode's lock | Errands that all channels share, with a thread for each one that is stuck |
| The log | Its reader | The log's thread. Past 1,024 lines the oldest are dropped |
| Saving the list of VMs | The disk | A writer's thread, which keeps only the newest text |
| The running totals, a mapped file | The disk, by a page fault. A full one gave SIGBUS | A memfd of the supervisor's, copied to the disk by that writer |
| Making and checking the control socket | The disk | An errand |

These stay on the main thread.

| Call | Why |
|---|---|
| Looking up one socket or one conntrack entry | It takes no socket's lock. But Linux before 6.9 has one mutex for all of `sock_diag`, which a stuck listing holds. We saw that on Debian's 6.1. On such a kernel a helper thread does the lookup, and the main thread waits 100 ms for it at most. Pairing and resets after a crash still wait there for another VM's slow page |
| `statx` of a descriptor in `/proc`, with `AT_STATX_DONT_SYNC`; reading a cgroup's limit | No lock that a VM holds |
| Reading the configuration at `reload`, and the records at a start | The operator's own files, at the operator's own moment |

## A departure must wait, but not for its peer

After a migration a guest can learn nothing through the channel. So before a departure is confirmed, every socket with unread bytes
must reset on close, on both sides. The peer's socket may be the one whose lock is held.

| Option | What became of it |
|---|---|
| Wait for the peer | One VM then holds up another's migration |
| Go on after a time limit | The departed writer sees bytes that look unread and unguarded for ever, and takes the peer's honest FIN for a loss |
| **Go on with a promise** | Chosen. Once the agent has borrowed a socket, the death of its process sends nothing until the agent closes its copy, which is after the option is set. So after 50 ms it marks the borrowed sockets as done |

The promise fails only if the agent is killed too, while that lock is still held, and the reader then dies before the successor has
seen to it.

An errand can now run late, or twice. Its old way of undoing itself, by writing back both options as it had read them, could then have
made a reset permanent. It now changes only an option that differs, and undoes only its own change.

## One queue, or many

Our first plan had a queue for borrowing, one for locking and one for each pair of VMs. One rule replaced them: a queue that has not moved
for 5 ms gets another thread. A thread stays for 2 s after its last job, since a forking server ends many sessions a second.

## A wait that was not a lock

With 160 VMs the supervisor killed the worker as hung every ten seconds. Nothing was blocked. The traffic meter read all VMs at one
moment, and then asked `/proc` for the inode of each of 96,000 sockets on the main thread. At 40 VMs the same 0.1 s made the worker
[take its session's weight](agent-under-load.md#the-cure-cost-a-core). A socket's record now carries its cookie, and the VMs are read in turn.
