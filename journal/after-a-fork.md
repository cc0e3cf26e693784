# Returning to rings after a fork

**This design has been replaced** by [the recall](recall.md).

Superseded by [rings that outlive a child](rings-outlive-a-child.md).

## The problem

A socket is on TCP while two processes hold it, and the agent must then search `/proc` for holders before it pairs it again.
Redis with a BGSAVE in every 10,000 requests had 83% to 90% of its bytes on rings, and pgbench with a 3 MB load 77% to 95%. Both
tests had been enlarged until they passed 90%.

Sampling the Redis VM's interface twice a millisecond, beside the child's descriptors, split a step's 21 MB. All figures are from
32 cores that other work kept at a load average of 20 to 70, and leave out each run's first step.

| | While the child lives | After its end | Time to rings |
|---|---|---|---|
| Offers with back-off, and the search | 0.5 to 3.3 MB | 0.8 to 1.8 MB | |
| Offer again as soon as `waitid` shows an ended child | 0.3 to 4.3 MB | 0.4 to 2.0 MB | 11 to 16 ms |
| **The child's word, and no search** | 0.2 to 4.0 MB | 0.02 to 0.4 MB | 0.7 to 3.3 ms |

**Wrong guess:** that the back-off was the delay. Ending it changed nothing. The time was the search itself, and an earlier,
futile one that was still running.

## What is done

Relatives that both run under Nearwire know what the search would find.

- The child of a fork holds one end of a socket pair, which closes at its exit or exec, however it dies. It writes first if a
  socket may live on: it forks, passes a descriptor, uses stdio on one, or executes with one open. On a silent close the parent
  offers its sockets as its own alone. Until the child says that it has closed a connection, the parent does not offer them at all.
- A parent that closes a socket which only its last child has got leaves a note in a page that its children share. That is the
  forking server. pgbench's first 2 s went from 77%-95% on rings to 99.5%-99.6% (four runs).

At first only a process with a channel made the socket pair. Redis had none at its first BGSAVE, and that step sent 11 and 17 MB
on TCP in two runs. Any process that has made an offer now does.

The two notes combine for a worker that starts a program, as socat's does: its parent's note leaves only its own child, which is
its witness. socat's 128 MB went from 2.5 to 13.8 MB on TCP to 1.1 to 1.6 MB (16 runs each, at load averages of 125 and 80). Our first
version could keep an earlier child's witness for a later child, whose read then hung; `test_passing.py` now has that case.

Anything else, such as two children at once or an epoll set that another process has changed, goes to the search as before. The
cases in `heirs.cpp` leave a socket to a grandchild, a sibling or a new program, and check that it sees every byte.

**What went wrong.** `accept` reads a listener's blocking flag and timeout afresh only while the listener may be shared. When the parent
learnt that its child had gone, it went back to values from before the fork, and waited on a listener that the child had made
non-blocking. That hung a case once, presumably when the child had exited before `fork` returned. Traffic between the exit and the
`accept` made it hang at the first try. One function now ends sharing, and reads the options a last time.

## What is left

The bytes sent while the child lives. In Redis's short steps the child lives for a third to a half of the time, and holds the
replica's link. Keeping rings open under a child that has not yet used the socket would save those, and would break the rule that
one process holds a socket on rings.

With the tests back at their first sizes, each counted share must be over 90%:

| Test | Share on rings | Runs, all passed |
|---|---|---|
| Redis with BGSAVE, short steps | 90.8% to 98.3%, mostly 92% to 96% on 20 shared cores | 15 |
| pgbench, scale 1 | 99.4% to 99.7% | 6 |
| 64 MB with curl, socat and scp | 94.6% to 98.6% | 5 |
| nginx reloaded in every 32 downloads | 93.6% to 99.4% | 5 |

No run was on an idle machine. Redis's margin depended on how soon its benchmark started while the child lived, so its test now
[counts those bytes apart](ci-flakes.md#faults-in-the-tests).
