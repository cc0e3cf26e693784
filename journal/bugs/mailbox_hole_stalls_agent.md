# A hole in a mailbox stalls the agent

**Found by.** A model, as an independent tester of release 0.3.0.

**How it showed.** An unprivileged process maps its mailbox 700 times and punches a hole in it. The agent's main thread waits for 1 to 2 s in a page
fault, and with it other VMs' migrations.

**Cause.** The kernel makes a fault in the hole wait until the punch is over, and the main thread touches each mailbox's first page.

**Fix.** None; this is open. `F_SEAL_FUTURE_WRITE` forbids holes, but also the writable mapping that every later agent needs. A limit on the size
would pass the script, but a guest can grow the file afterwards or map it more often. Asking `mincore` first leaves a race that the guest can repeat.
Every channel has the same hole, and any user can have one, so a cure for the mailbox alone is none. No byte is at risk, and the supervisor replaces a worker that stalls for long.

A second try made the memfd immutable, which tmpfs allows from Linux 6.0 on. That does forbid holes, and old and new mappings stay writable. But a new
worker then cannot open the file for writing, nor can 0.3.0's after a downgrade, so neither could seal it. It also forbids the mode that marks a channel as sealed, and the
agent's own freeing of blocks. Each time that the agent lifted the flag for those, the guest could begin a punch.

A third try was to touch a VM's memory only on a thread of that VM's. A model of that showed that it does not help. A punch holds the lock on the
file's list of mappings, and `mmap` and `munmap` wait for that lock while they hold the whole process's. On Linux 7.3, during punches of 1.0 to 1.5 s:

| The VM's thread | It waited | The main thread's next allocation waited |
|---|---|---|
| Touches the page, or calls `pwrite` | 1.4 s, 1.5 s | Under 1 ms |
| Maps the file, as at each Hello | 0.95 s | 0.95 s |
| Unmaps it, as at each session's end | 1.4 s | 1.4 s |

Memory that cannot be punched was considered too. `memfd_secret` and BPF's arrays do not take futexes, and a file of ramfs can be truncated. With
`F_SEAL_FUTURE_WRITE`, no later agent could seal a channel before a migration, which would trade a stall for lost bytes.

A fourth try was to bound the file, by demanding `F_SEAL_GROW` and an honest size. The script was run with such a mailbox, of 4 MiB, which is half of a channel, and with
11,200 mappings. The agent still waited for 2.0 s in `shmem_falloc_wait`. The punch's length follows the guest's own page tables, which the agent can neither see in time nor limit.

So no fix within one process is sure. The agent must write to each channel, and must map it to do so atomically. A file that a later agent can map for writing can be punched,
and whichever thread maps or unmaps it then stops the whole process.

What is left is a process for each pair of VMs, which would hold all of their channels. That is a new agent, and too large a risk for this release.

**Test.** `tests/bugs/isolation/mailbox_hole_stalls_agent.py`, which is marked as open. Its Hello has the present version, and it checks that the agent
accepted it.
