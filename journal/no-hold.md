# A full ring always spills

This replaces the hold of [holding-for-a-slow-reader.md](holding-for-a-slow-reader.md), and the steps of
[moving-up-and-spilling.md](moving-up-and-spilling.md).
A writer has since come to [wait a moment](waiting-for-the-reader.md) before it spills.

## The problem

Release 0.3.0 held a bulk writer back for its reader, so that the stream kept its ring. The socket then looked unwritable
and refused writes, while the kernel found it writable. So the guest had to mute the kernel's registrations, and later
forge an edge. Exclusive, closed and nested registrations allow neither, and each was a hang. uWSGI also lost responses,
because it waited where TCP would not have made it wait.

## Options

| Option | Outcome |
|---|---|
| Mend each epoll case | Not tried. The kernel has no way to raise an edge on an exclusive registration, and uWSGI would still wait |
| Hold only blocking writes | Not built. It invents no `EAGAIN`, but mixes threads' writes where TCP does not, and keeps nearly all of the code |
| **Delete the hold** | Five scripts passed with no change to the lines of epoll that they blamed |

The steps of a long write went too, since they mixed threads' writes. Without a hold, a write that had moved up would
only have filled its ring and spilled again.

## What it costs

A stream that outruns its reader is on TCP until the reader has caught up. These are shares of bytes on rings, from one
run each on four busy cores. With the hold, each was over 90%.

| Program | Share |
|---|---|
| iperf3 in both directions | 25% |
| iperf3 with `sendfile` | 79% |
| scp | 88% |
| nginx, with bodies of 3 MB to curl | 34% |
| socat | 32% |
| curl, with a Python server that echoes 64 MB | 8% |
| One write of 200 MB on a new connection | 0% |

Requests and replies that fit a ring of 1 MiB are not affected.

**Wrong guess:** that bulk would keep about 70%, as a first trial with one stream had shown. The share depends only on
whether the reader is the faster end.

## Tests that changed

All still check every byte.

- `FlowControl.ABulkStreamComesBack*` asked for three quarters of a stream on the ring behind a slower reader. They now
  ask that a write takes the ring once the reader has caught up.
- `Reading.WaitAllFindsItsWayBackToTheRing` has a writer that waits for its reader, and the same bar.
  Its old workload is now `Reading.WaitAllBehindOneLongWrite`, which asks for no ring.
- `test_a_long_write_moves_up_before_it_returns` is now `test_a_long_write_arrives_whole`, and asks for no ring.
- `test_iperf3` keeps its bar of 90% at a rate that the reader keeps up with. Flat out, it asks for 1 MiB on rings.
- The benchmark's stream through a copying HAProxy had 47% on rings. It asks for some, in place of 90%.
- `test_curl` and `test_socat` ask for 1 MiB on rings, in place of 90%. `test_sshd_with_scp` now expects TCP, for another
  reason: sshd takes each connection through `exec`, which has since come to keep a socket on TCP.
- `test_nginx_reloaded_under_load` keeps its bar of 90%, and leaves out what each body has beyond a ring's 1 MiB.
- `static_echo` took a short write for a failure. The freezer cuts short a write that sleeps in the kernel, on plain TCP
  too, so it now writes the rest. That was seen once, on a busy machine.
