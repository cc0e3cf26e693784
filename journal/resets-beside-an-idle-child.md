# Resets beside an idle child

**This design has been replaced** by [the recall](recall.md).

An [idle child](beside-an-idle-child.md) must add no way to reset a healthy connection. Two were known, and a test found a third.

| Reset | Cure | Not chosen |
|---|---|---|
| The waking child cannot map memory for the unread bytes | It reserves as much as the pools hold at its birth, and no socket resumes before that. A process with `RLIMIT_DATA` shows no channel | A reserve that the parent maps: under strict overcommit the fork itself could then fail |
| The parent is killed while it resends [a last byte](the-last-byte.md) | The record of the resend is in shared memory, and the child finishes it | No resend beside an idle child: the parent's own `exec` would stay in doubt |
| With the agent frozen, the child executes a program or passes the socket while the peer has not read the parent's last write. The peer's FIN then read as a reset | The child resends the last byte itself | Waiting for proof with no limit, which could hang |

## While the parent still holds the socket

At first only a child that was the sole holder resent, since the parent's write could overtake the byte. New tests found the same reset if the parent had written once more, or had shut down.

| Option | Verdict |
|---|---|
| Keep the pipe that shows the reader's state through `exec` | Not built. podman refuses `vmsplice`, and it does nothing for a passed socket or a program outside Nearwire |
| Have the peer hold reset-on-close throughout the spell | Not built. A peer that is killed with nothing unread would then send a reset |
| The parent waits for the child's resend | Chosen. `tests/model/childs_resend.pml` checks it |

We expected to guard every way in which a parent can let a byte out. But all except a write, a shutdown and a disconnect first ask what became of the ring's bytes, so that answer is now "unknown" during the child's resend.
No byte can follow a FIN, so a `shutdown` beside an idle child waits for proof as a fork does. Any other process pays one load before and after each write on the slow path.

## What is left

Each needs an agent that has been away for a second, a peer that has not read for as long, and an event within the few system calls of the resend.

- A child that is killed just then costs the connection, since the byte may have gone with it.
- So does a seal of the channel, before any death is known. That is so with no child too.

## The fork's wait

A client forked after every 2,000 round trips, while its peer slept on an unread byte. In 3 s, 11 of 42 forks waited the whole 20 ms, and the mean was 8.0 ms against TCP's 2.2.
The pause doubled only for children that wake, and these just exited. The waits now take a hundredth of the time at most. In one run, 2 of 32 forks then waited.

## What held

- A CRIU move during `BGSAVE`, and one with bytes unread for the child. A thread that writes while the child wakes.
- On Debian's 6.1: the hook turns back an idle child's unseen read, and [the count of references](counting-references.md) sees a message, a registration and io_uring's registered file.
- 36 [pollers](pollers-beside-a-pipe.md) under signals, cancellation, forks, seccomp, `dup2`, `close_range`, `select`, six pipes and no free descriptor, for 3 s each.

## Trying to break the child's resend

The child was stopped before it took the byte, with the byte in hand, and after sending it. At each of those, the parent wrote, shut down, closed, forked, exited or was killed. The child then went on, or was killed.
All 18 cases in which it went on gave the right bytes and a clean end, as did the 6 in which it died before taking the byte. The other 12 gave the peer an error, and no gap.
