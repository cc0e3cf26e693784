# The switch protocol

**Partly replaced.** Unread ring bytes now go back to TCP by [the recall](recall.md).

## The problem

One direction of a connection has two carriers, the kernel's TCP socket and a ring in shared memory. It must be
able to change between them at any moment, without a marker in the TCP stream (a peer without Nearwire must notice
nothing), and without either side waiting for the other: the reader may be stopped, and the writer may be frozen
half-way through a copy when the memory is parted. XenVMC's code shows the cost of the obvious design, in which a
migration waits for readers to drain: the wait has no limit.

The options below were weighed by argument, not built. What was built is checked by `tests/model`,
`tests/simulation` and the 1,000 migrations of `tests/migration`.

## What we chose

Ring bytes always come before the kernel's queue. The reader arms the ring with the number of bytes it has taken
from TCP; the writer writes to the ring only while that equals the number it has sent. One word holds the ring's
byte count, its newest record, a run number, and the armed and sealed bits. The theory is at the top of
`src/channel/writer.hpp`.

## Options

**How many states.** The starting design had three: on TCP, armed, and open. We dropped "open". The writer compares
the two counts on every write (they are in the cache line that it is about to change anyway), so going to TCP needs
no transition at all: the counts stop being equal. A kernel write that fails with EAGAIN leaves the ring usable.

A variant with the comparison on the reader's side looked neater: the reader opens the ring when the writer's
published count equals its own. It has a race that is systematic on one core. The woken reader runs before the
writer has returned from `send` and published, finds the counts unequal, and an event loop then never touches that
socket again until the next message, which comes over TCP and repeats the story. So the reader arms regardless, and
the writer decides.

The same race returned in another place. A blocking reader needs to know whether to sleep on the ring or in the
kernel, and for that it does need the writer's count. So the writer publishes *before* the system call, counting the
call in full, and corrects the figure afterwards. That figure is only a hint: being wrong costs a kernel read.

**Where the counts come from.**

| Option | Why not, or why |
|---|---|
| Count in the library from `socket()` | Wrong for any socket that was inherited, passed, or written by a forked child |
| Agree on a base when both queues are empty | Needs an idle moment on both sides at once, which a bulk stream never has |
| The agent compares both ends with `sock_diag` | Exact only when nothing is unacknowledged over three calls; delayed ACKs make that rare |
| Each end reads `TCP_INFO` and its queue length when it takes a slot | Chosen: right whoever held the socket before |

The catch is that `bytes_acked` includes the SYN at the end that connected, and an inherited socket does not say
which end it is. `bytes_sent - bytes_retrans + notsent` gives it away. Every doubtful case is rounded in the safe
direction: a writer that thinks it sent more, or a reader that thinks it took less, only keeps the ring closed.

A hand-back rebuilds the socket and zeroes these counters, so the differences have to travel with the socket, to
holders that the agent has never met. They are stored in the socket inode's times, with `futimens`.
**Wrong guess:** that those times start at zero. The kernel recycles socket inodes without clearing them, and 2 of 6
runs of the test met stale offsets. The mark now depends on the inode's number.

**Chaining records.** A ring owns no memory (see `memory.md`), so its records must be linked. With forward links the
newest record cannot be freed, as the writer may yet write its `next`; 24,000 idle rings would each pin a chunk. With
a fixed array of descriptors a slot outgrows its cache line and limits the writes in flight. So each record names
the one *before* it, and the tail word names the newest. The reader walks back, checks each header once, and keeps the
order in private memory, where the other VM cannot change it between check and use.

**Unread bytes after a seal.** They could stay in the channel, with the read position shared over `fork`. But a child
that keeps the mapping sees every later connection of its parent, and may have become another user. So on leaving
a slot the guest copies what is unread into a *residue*: anonymous shared memory of its own VM. One mechanism then
serves migration, fork, and the hand-back before exec.

## Holes found while designing

- A reader killed on unread ring bytes makes its kernel send FIN, not a reset. While memory is shared, the writer sees
  the unread bytes and reports ECONNRESET. After parting it cannot, so the agent sets linger {1,0} on the reader's
  socket when it seals, and the guest undoes it. That needs a handshake (`Tenancy`), or a guest that drains first
  would keep the linger and later lose its own unsent bytes at close.
- The same loss is possible with no migration: the writer forks, and so leaves the slot, while its reader is stopped.
  Hence the `Unread` message.
- "Sealed" cannot stand for "closed in order". The agent seals the rings before it marks the death in the header, and a
  FIN read in between would pass as clean. The closer sets a bit of its own.
