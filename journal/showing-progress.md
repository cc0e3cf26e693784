# Showing a writer that its reader is reading

**This design has been replaced** by [the recall](recall.md).

This replaces the fix in [a slow reader trips `TCP_USER_TIMEOUT`](bugs/slow_reader_trips_user_timeout.md).

## The problem

nginx with `send_timeout 3s` cut off 14 of 24 clients that read a steady 400 kB/s, and 24 of 24 that had set `SO_RCVBUF`. TCP cut none.
Sampling `ss -tmi` at both ends gave three causes, and the first fix showed a fourth.

| Cause | On TCP | Release 0.4.0 |
|---|---|---|
| The kernel wakes a writer once a third of its send buffer is free | Buffers of 1.7 to 2.6 MB | 4.2 MB, so 3.5 s at that rate |
| The window opens by a sixteenth of the receive buffer | 0.13 to 0.33 MB buffers | 1.9 to 5.4 MB |
| Ring bytes come first, and open no window | | Up to 1 MiB, unless the buffer could grow by `SO_RCVLOWAT` |
| The kernel joins queued packets, and frees one only when it has all been read | At most the buffer's size | 0.33 to 0.44 MB, once the buffer had grown |

The large buffers were our doing. The old cure for slow readers opened the window in large steps, which grew the congestion window, and the kernel's tuning followed.
`widen_send_buffer` also grows the send buffer on purpose.

## Why no size is right

A socket must take at least what TCP's would, which asks for a large send buffer. It must show progress at least as soon, which asks for a small one.
TCP's own size is anywhere from 70 kB to 4 MB, and cannot be known for traffic that it never carried. So the two must be parted.

| Option | Verdict |
|---|---|
| Grow the buffers less | Not built. It moves the threshold, and trades a cut for a hang |
| Raise the send buffer by half while the writer waits, so that the kernel wakes it early | Not built. It needs a privilege at every wait, and a socket that left its rings would keep the larger buffer |
| Refuse writes past two thirds of the buffer | Not built. The socket would take less than TCP's |
| The reader moves the kernel's bytes to saved bytes, or to its ring | Not built. The kernel would see TCP's very reads, but every change of hands would have a new case |
| Hand the ring's bytes back | Not built. It ends the rings for good, and needs the agent |
| A timer in each wait | Not built. Stalled clients would cost for ever |
| **The reader tells the writer to look, and a little room then counts as writable** | Chosen. It only adds events, so none of [the hold's hangs](no-hold.md) can return |

`poll` and `select` look when their time is up, so they are right even if no bell reaches them. A blocking write of up to 1 MiB, or with a timeout, looks every 200 ms.
A longer one at first did too. It then left no room for [the rest of an evicted write](bugs/stop_kills_sandbox_with_evicted_thread.md), which a stop kills if it has moved no byte.
A send buffer that the program has sized is left to the kernel. So is a socket whose last write was whole: [its program may rely on the third](bugs/early_room_blocks_polled_write.md).

## The window

A reader that is behind looks at its queue every 50 ms at most. If the window is shut, it grows the buffer by what it has read, and by a packet at least.
It keeps `TCP_WINDOW_CLAMP` as it was. Room for ring bytes stays until the reader has caught up. Room for part of a joined packet is withdrawn before the
next read, once the writer has used it. Otherwise the read that frees the packet would let in as much again, and the buffer would grow with each one.

It sets the size itself if it may, then tries `SO_RCVLOWAT`, which reaches half of `tcp_rmem`'s limit, and then asks the agent. The agent is asked only through a slot.
A loan with no slot could outlast the program's `close`, and leave a dead registration in its epoll set.

| Longest wait, for a reader of 300 kB/s with `SO_RCVBUF` of 64 KiB, in five ways of waiting | Seconds |
|---|---|
| Plain TCP | 2.1 to 2.6, and `EAGAIN` at a timeout of 2 |
| Release 0.4.0 | 5 or more, and that `EAGAIN` |
| Early room, and a loan for ring bytes | 0.9 to 1.5 |
| With advances of 128 KiB | 0.6 to 0.8 |
| With the advance sized by the window's ratio | 0.4 to 0.6 |

Each row is from one or two runs. The smaller ring for a short `TCP_USER_TIMEOUT` has gone.

**Wrong guess:** that pacing could stop where the ring's bytes end. The old script read slowly for just 7 s, which is just the ring. At its rate a joined packet takes over 3 s.

**Wrong guess:** that a `sendfile` with a timeout needed only one more try. With that it still failed 3 of 4 runs. The kernel gives a second whole timeout to a send that had moved bytes,
and the window's steps were as long as both. It failed 5 of 48 with advances of 128 KiB, and none of 60 at the end.

## What is left

A writer that has left its rings keeps its send buffer, and the kernel's rule. A reader with no privilege and the largest buffer needs the agent and a live ring.
All of this was run on Linux 7.3. What it says of older kernels' windows is from memory of their source.
