# Bytes that a rewriter adds, and bytes that a map drops

[Socket maps](socket-maps.md) left two faults that had only been reasoned. We reproduced both, and built two cures for each.
[The scripts and the patch](alternatives/added-and-dropped/README.md) ran on Debian's 6.1 under emulation, since our test machine's kernel has no packet queue in nftables and refuses iterators.

## A rewriter that conntrack does not know

The writer sends `head` by TCP, as a spill would, and a rewriter adds `+add` behind it. The reader takes four bytes, so the counts meet and the ring opens.
The writer then sends `body`. The table counts the right streams in three runs. Every wrong one was `headbody+add`, with no error.

| The added bytes | They arrive | Plain TCP | Nearwire | `ask` | `acked` |
|---|---|---|---|---|---|
| Share the segment of `head` | | 3 | 3 | 3 | 3 |
| Have a later segment, and `head` is acknowledged at once | Before the second read | 3 | 0 | 3 | 0 |
| | 100 ms into it | 3 | 0 | 0 | 0 |
| Have a later segment, and the last byte of `head` is acknowledged only with them | Before the second read | 3 | 0 | 3 | 3 |
| | 100 ms into it | 3 | 0 | 0 | 3 |

The first row is right because a reader already refuses to open its ring while its kernel has bytes.

| Cure | Cost, in three alternating runs on a busy machine | Verdict |
|---|---|---|
| `ask`: before each ring read, ask the kernel for bytes that the writer never announced, and read those first | A read of 64 bytes took 531 to 581 ns, against 50 to 80 | Failed. A waiting reader, which is the usual kind, has taken `body` before they come |
| `acked`: the writer returns to its ring only once all its TCP bytes are acknowledged | Nothing on the short path. 20,000 exchanges with every 100th write on TCP sent 200 segments either way, and took 194 to 283 ms against 175 to 241 | Failed for a rewriter that acknowledges at once. For the other kind it works and is unfinished: it needs the model, and a measurement of streams that spill |

Neither is in the product, and both fail the table's third row. There the writer's bytes are all acknowledged, and the reader's kernel has had exactly those.
Both sockets are then as they would be with no rewriter, so no question to either can help. Such connections must be [kept on TCP](../docs/operations.md#sending-traffic-to-tcp).

## A redirect just before a hand-back's deletion

`1111` is unread in a ring when a hand-back begins, and a hook puts the socket in the map that its peer is in. We held the agent between its last poll and its deletion of the entry,
and had the peer send `2222`. `33334444` followed. The reader wants twelve bytes. Each case ran three times.

| Way | The reader got | Starting the reader with no such send, in ms under emulation |
|---|---|---|
| Plain TCP | `111122223333` | 26, 18, 20 |
| No cure | `111133334444`, with no error | 605, 57, 44 |
| `keep`: hold the socket in a map of our own across the deletion, so that its queue survives, and poll again | An error | 196, 40, 90 |
| `witness`: have an AIO poll wait on the socket across the deletion. Chosen | An error | 236, 85, 80 |

Each first time includes loading the iterator.

`keep` only moves the window. By `net/ipv4/tcp_bpf.c`, a send picks its target first and queues its bytes later, which may be between the second poll and the second deletion.
With `witness`, such a send holds the socket's map state, so the agent still finds the socket in a map and fails. One that comes later fails at its sender.
One that has finished has woken the socket's readers, and `aio_poll_wake` completes the request within that wake-up. `poll` and epoll would look at the socket again, and find nothing.

The connection is reset, so the cure gives an error and does not save the bytes. It also resets if the kernel refuses an AIO context.
Only a hand-back whose socket a hook has taken runs this code. Its test in `tests/rerouting` failed without it, and passed 13 times of 13 on 6.1, twice beside a busy loop on one core.

## What the witness missed

We held the agent at the same place, on 6.1, and had the map give the socket `2222` in five more ways. In each, the reader got no error before the cures, and gets one now.

| Way | Why the witness missed it | Cure |
|---|---|---|
| A program on arriving packets redirects one to the socket's reader | It waits in a work queue, and wakes nobody. A real-time loop keeps that queue from running in the test | No socket leaves a map while any map of the machine has such a program |
| That program forwards it by the socket | It lands in the send queue, in repair mode | The same |
| A program on sends forwards it by the socket | The same | The send queue must still be empty |
| The worker is killed after the deletion | Its successor knew nothing | The note is saved as lapsed before the deletion, and whole again once all is known to be well |
| The worker is killed before it | A disconnect leaves the map's queue alone | A rebuild never begins on a socket that is in a map |

The first cure is blunt. A program under Nearwire gets a parcel instead, and one outside gets a reset, as on a kernel that refuses iterators. Before Linux 5.18 a map's programs cannot be asked for, so there every map counts.

| Other option | Why not |
|---|---|
| Keep the socket out of the map during the `connect` | By `sk_psock_init`, only an upper layer or another user of `sk_user_data` does that. Kernel TLS cannot be taken off again |
| Count the socket's drops | By `sk_psock_skb_redirect`, a redirect that races with the deletion is counted at the socket that it came from |
| Look only at programs that use this very map | A map of maps hides that |
| A new stage in the note | After a rollback, an earlier release would take it for a finished rebuild. Every release resets on a lapsed note |

**A wrong guess.** We took a reset to be always safe. With the first cures, the killed worker's reader got `2222` in place of `1111`: the map's queue outlasts the disconnect, and is read ahead of the error.
A failed hand-back now deletes the socket's entries first. Where that is refused, the agent and the guest each empty that queue. A third socket could still fill it afterwards.

**That is no fault.** We [tried it](alternatives/remaining-faults/README.md) on Linux 7.3, with `1111` unread, the calls of such a reset made by hand, and then `2222` redirected by a third socket. In three runs of three, the reader got `2222` and then `ECONNRESET`.
On plain TCP it got `2222` and then `1111`, since the kernel reads a map's queue before the socket's own. `tcp_bpf_recvmsg` of 6.1 does so too. So the reader gets the start of what TCP would give it, and then an error.
