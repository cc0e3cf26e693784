# Trying to break the socket maps' fix and the backstop

A model that had written neither [the one](socket-maps.md) nor [the other](backstop.md) used them, and compared them with plain TCP and with 0.4.0.
Maps ran on Linux 7.3, and the backstop on Debian's 6.1 under emulation.

## Socket maps

| Tried | Result |
|---|---|
| 102 random runs of 3 MB each way, with maps that come and go at one end or both, among migrations and forks. The maps pushed a header, had a redirect that found no target, or had no program | Every byte right. None of the 22 runs with no map was taken for rerouted |
| A map at both ends after pairing, with unread ring bytes, and then a fork, a passing, a close or a kill | Right. 0.4.0 reordered the passing |
| A third socket's bytes, sent by way of an idle socket on rings | **A reader in `recv` or `select` hung**, as on 0.4.0. Fixed |
| The same, and then a write by the socket's own program | **It overtook them**, for up to 16 calls, however far apart. Now for a second at most. [Open](bugs/late_map_sends_bytes_round_ring.md) |
| A map that forwards what arrives, put on a socket on rings from outside | **It got nothing.** Open, in the same script |
| A hook that has a map and wants other sockets, on a kernel that refuses iterators | **A program outside Nearwire got an error for its unread bytes, and `SO_PEEK_OFF` failed.** 0.4.0 served both. Fixed |
| A program outside Nearwire that inherits unread ring bytes on a socket which has since entered a map | An error, where 0.4.0 gave the bytes if the map had no program. We kept the error, since a hand-back would drop what the map holds |

**A wrong guess.** Blocking reads in a map gave `EAGAIN` now and then, and streams stalled under a program on arriving packets. With that program, plain TCP did both too.

**Not tried.** We had no 5.15 kernel, and built no rewriter that conntrack does not know. We did not hit the instant in which a hand-back's entry is deleted, nor try a map that adds and diverts equal amounts.

### The hook that wants other sockets

With no iterator, the agent cannot undo an entry that a hand-back causes. So it declined whenever a hook of the cgroup used a socket map.

| Way | Verdict |
|---|---|
| Always try | If the hook does take the socket, the connection is reset, though a parcel would have served a program under Nearwire |
| Try if the hook is older than the process, and so has passed the socket over once | Not built. A hook that takes only outgoing connections passes a server's socket over, and takes it at the hand-back's `connect` |
| Try only if the guest has no other way | Chosen. It says so by a mark, which older agents ignore |

If such a try does meet a hook that takes the socket, all the holders lose the connection, with an error. Before, only the outsider did.
A socket that is passed over a Unix socket still goes in a wrapper there, since its receiver is unknown.

### The reader that hung

The ear now reports bytes too. Our test of its cost has a thread asleep on one ring, while another takes 300 bursts of 3 MiB, of which a third spills.
These are milliseconds of CPU time at both ends, in alternating runs on a busy machine: the median, and the range.

| The ear | Runs | Before | After |
|---|---|---|---|
| Reports every segment | 7 | 954 (769 to 1,123) | 1,234 (1,133 to 1,537) |
| Passes over bytes while the ring is not running, since the reader then asks the kernel anyway. Chosen | 21 | 1,078 (624 to 1,323) | 1,047 (373 to 1,517) |

A quiet socket also looks for a map at its first call in each second. That is 0.3 µs a second for each socket in use.

## The backstop

We found no ordinary call that it refuses or turns back.

| Tried | Result |
|---|---|
| The 453 differential cases on rings, with each front end, which cover threads, `vfork`, `exec`, masks, cancellation, seccomp, io_uring, passing and taking | Its counters stayed at 0. Three suites had failures where they ask to be migrated, which our runner did not serve |
| A 32-bit heir and a static one, `strace`, `lsfd` 2.38, `ss`, `doctor`, a reload, reads under a full mask, and seven odd calls | The same, and the rings stayed or came back. Only a `sendfile` ended them, with the reason `spliced` |
| Unseen reads in a `vfork` child, in both relatives after a `fork`, after a relative's close or `exec`, after `system` and `setuid`, and in a thread that is cancelled | Turned back, with the right bytes |
| Two CRIU restores with unread ring bytes | Right, and no call was caught |
| The package under a real systemd: install, reload, restart, kill, a reinstall that takes the downgrade's path, and removal | The hook was attached after each but the last, which left no pin and no program |
| A seccomp filter that kills for `socket` or `getsockopt`, which the guest now calls to find the hook | Programs with writable code ran. This one was without the hook |
| An outside taker that closes its copy at once | The socket stays on TCP for good, with the reason `system_calls`. A tool that so inspects every socket costs rings to all that are on TCP just then |
| A `syscall` in a program's own executable memory, other than a read or write | **Wrong, where TCP was used without the hook.** [Fixed](bugs/generated_exec_or_splice_skips_ring_bytes.md) |

**Read, and not run.** `detach` takes an agent that is not running for one that has drained. After a kill of the supervisor too, rings run on, and lose their guard.
