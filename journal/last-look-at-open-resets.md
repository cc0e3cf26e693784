# A last look at the open faults of sockets that change hands

**Partly replaced.** The hand-backs and hand-overs that this speaks of have given way to [the recall](recall.md).

A model checked the argument of each against the code, and looked for a small fix. A name is a script in `tests/bugs`.

| Fault | Finding |
|---|---|
| `agent_killed_in_hand_back_without_note` | The argument was too weak, since a worker that has no second place for notes only does as before. [Fixed](bugs/agent_killed_in_hand_back_without_note.md) |
| `write_after_killed_peers_fin_reads_reset` | It holds. A robust futex in the channel would order the death with the write, but a thread has one robust list, and that is the C library's |
| `half_closed_writers_heir_reads_reset` | It could be fixed for heirs under Nearwire, with a third descriptor in the wrapper. That was not built: it takes an absent agent and loses no byte |
| `migration_beside_held_lock_reads_reset` | It holds. Only a byte from the reader could give proof, and the guest may add none to a stream |
| `sandbox_without_agent_loses_socket` | It holds. Only privilege can fill a receive queue |
| `exec_without_marks_or_agent_fails` | It holds. A parcel could carry the shared memory that a fork uses, but that is anonymous and so ends at `exec` |
| `criu_cannot_dump_sleeping_process` | It holds. Short of tracing a process, the agent cannot close its descriptors |
| `stopped_thread_holds_up_the_others` | It holds |
| A seal just as [the last byte](the-last-byte.md) is taken resets the connection | It takes an absent agent that returns, and a migration, within a few instructions. The writer cannot tell whether the memory was parted before it took the byte, so sending could repeat it. Read only |

## Two older doubts

**Resets as a peer closed.** [The limit on orphaned sockets](old-suspicions-about-holders.md#the-reset-as-a-peer-closed) was shown to give the same on plain TCP.
The limit is the whole machine's, and a test of it would test only the kernel. None came in the runs below.

**The differential cases never part a channel's memory.** They cannot, since both ends are one process. The generated sequences run each end in its own VM, move
either, and compare every call with plain TCP. `tests/lab/test_lab_parting.py` checks that such a move does part the memory. So no test was added.

## The short soak's needless reset

With its seed, that run kills both workers while the state folder is full. A hand-back that met such a kill had no note, and its connection was reset. A run has
about 7 hand-backs of about 10 ms each, on three hosts, so this would show in about one run of 400. That is near the rate that was seen, but the record is
lost, and nothing proves that this was the cause.

| Code | Load | Needless resets |
|---|---|---|
| Before the fix | 44 short runs | 0 |
| Before the fix | Two longer runs with 1,560 kills, a disk that was often full, and 150 hand-overs on unread ring bytes | 0 |
| With it | 255 short runs | 0 |

Up to six runs shared four busy cores. Five of the 255 had errors after 2.02 to 2.48 s, and one spilled its first bursts. In one a connection on TCP stood still for 5.2 s after
a queue, with its bytes in the sender's kernel and no retry due. That looks like [BBR's stalls](stalls-after-a-queue.md), but was not traced.
