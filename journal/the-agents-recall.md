# The agent's recall

The hand-back put a ring's unread bytes into the reader's kernel with repair mode. The recall sends them again from the
writer's socket. This entry has the choices on the agent's side. [The tests that changed](recall-tests.md) has its own.

## The lock that shows a living agent

A guest takes over an agent's recall once the agent's POSIX lock on the socket has gone. Such a lock belongs to a table
of descriptors, and any `close` of that file in that table drops it. Five other kinds of errand borrow sockets, and a
stale descriptor number can hand any of them the socket that is being recalled. The guest would then send the same bytes
beside the agent.

| Option | Verdict |
|---|---|
| One mutex for each cookie, around every loan | A program can hold its socket's lock for good. The threads that examine offers are shared by all VMs, and would wait behind it |
| Leave a borrowed socket open until the recall has ended | The same program could make the agent hoard descriptors without bound |
| An open file description's lock | It belongs to the socket, so it does not go when the agent dies |
| **A thread with an empty table of its own** | Chosen. No other thread can drop its lock, and the lock also keeps two of the agent's own recalls apart. It costs one thread for each side of a sealed channel |

## Whom a lease may name

The first version believed a channel's own word for a socket's cookie where it had no key: for a forgotten agent's
channels, and always inside a VM under QEMU. That had been tolerable while the agent only set an option on the socket.
With a recall, a peer could have had its own bytes sent on any connection of its partner. Now only a signed lease is
recalled. The agent inside a VM signs its own side with a key that it keeps. An unsigned end is sealed and frozen, and
its bytes wait for its writer's next call.

## Who may hold up a departure

The writer's VM must not leave with bytes owed, and its peer can write any field of the slot. So nothing in the slot
decides whether a departure waits. Only the kernel's answers do.

- A descriptor that does not name the socket counts as done. A peer can forge it, and then loses only its own bytes.
- A refused loan, a refused lock and a send buffer that takes nothing are tried again, at first after 1 ms and in the end
  each second. The departure fails after 4 s and the VM stays. The tries go on, so the next departure waits for them too.
- A forger could fill the send buffer by one false run after another, and so cause the last of those. A true run begins
  when TCP is empty, so a socket with more than a pool queued is reset.

## Dead processes

A dead writer's ring must not be frozen, and a loan can fail before the news of the death has come. So after a failed
loan the agent looks at the process's threads, and marks it dead if all are exiting.

Bytes that cross a dead reader's FIN would turn the writer's `ECONNRESET` into `EPIPE`. But a forked child may hold the
reader's socket, and is owed them. Waiting for the process's pidfd would not work between two kernels. The agent waits
up to 100 ms for a FIN or a reset on the writer's own socket, and recalls if none comes. If the kernel closes the
reader's socket later still, it finds the bytes there and sends the reset itself.

A forked child also outlives a parent that is killed in a run, and its socket then still resets on close. The first
version left that to the child, which could only reset the connection. Keeping the sealed slot until the child asked would
not have outlasted a migration. So at a death the agent tries the same descriptor in each of the VM's other processes, and
recalls there. So does a seal that finds the process dying, and a successor that finds it dead.

At first it did that only for an empty ring, since a dead writer's bytes are read in place, perhaps from a copy of the memory.
The soak, with no fault but its kills, then showed five needless resets in 20 s. Now the seal waits up to 1 s for the search, and
the run's word decides what happens to a search that comes later. The seal swaps that word for `kStranded`, which the agent never
recalls. If an errand has the word already, the seal freezes the ring, as for a living writer.

Each process's end at first listed the machine's processes. When the 440 of a dense host ended together, that filled seven cores for four seconds or more.
The searches now share one listing, and each follows only the ids that have been given out since.

| Other option | Why not |
|---|---|
| Freeze every dead writer's ring, and let the reader thaw it | It thaws only for an end of file. TCP also delivers its bytes before a true reset |
| Treat a writer whose search is late as alive | A slow search would then cost an ordinary kill its bytes, to spare the rarer heir a reset |

## Marks

Nobody can find a sealed channel's slots again, so a child that waited for `kRingsMark` behind a sleeping parent would
wait for good. A seal therefore borrows every attached socket and takes the mark off. The other option was to keep sealed
channels until both ends had left, but the agent may map nothing of a VM that has departed.

The model showed that a late errand could take off the mark of the socket's next slot. So a pair waits
while a recall's errand may have either socket. Refusing it instead failed a test in which a guest offers again at once.

## What it costs

`agent_measure`, two alternating runs of five departures each, on a busy machine. The times are in milliseconds.

| Departure with | 0.5.0 | Recall |
|---|---|---|
| 600 idle connections | 1.6 to 2.1 | 6.9 to 8.9 |
| 600, each with one unread byte | 2.8 to 4.4 | 18.2 to 20.5 |
| 12,000 slots on 6,000 idle connections | 10.6 to 12.3 | 34.7 to 41.7 |

Release 0.5.0 touched only the sockets with unread bytes, and sent nothing. Nothing has been done to speed this up.

We considered borrowing no socket whose ring is empty. But such a socket still resets on close, and its guest may make no call for hours. If it
were killed meanwhile, its peer on another host could not prove the death, and would read a reset for an end of file. The time is spent before the VM is frozen.

`agent drain` now answers only once its seals are over, or after 1 s. Before, a drained process could still hold a lock
that stopped a checkpoint.

A look for rings that stand still skips a channel whose pool is all free, except at every eighth second.

## What is left

- An heir that has moved the socket to another descriptor without using it is not found, and resets the connection.
- Before Linux 6.9, a process whose first thread has ended lends no socket. So its guest
  [leaves its rings](bugs/main_thread_exit_resets_connection.md) before that thread ends. An heir in that state is not found.
- After a departure that was refused, the VM's processes must call again, as after any departure that is rolled back.
