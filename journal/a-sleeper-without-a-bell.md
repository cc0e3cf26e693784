# A sleeper that no seal woke, and a channel that no sweep found

## A connection that hung after a restart

The systemd test failed once: after a restart, a refused reload and a reinstall, its connection carried nothing for 30 s. We took it
for a connection that stayed on TCP, and read every path of offers, sessions and adoption for a lost message. There was none.

| Loop | Rounds | Stuck |
|---|---|---|
| An agent in a namespace: restart and reload, 8 copies on 2 cores | 662 | 0 |
| The same with kills, restarts, reloads and stopped programs in random order | 1,210 | 0 |
| The test's own container, with 8 connections | 1 | 1 connection of 8 |
| The same after the fix | 36 | 0 |

So the cause lay in the container. `nearwire ss` showed that the connection was not on TCP either: both programs were asleep.

1. systemd-nspawn's seccomp filter forbids `pidfd_getfd`. The test runs `nearwire doctor`, which checks that call, but from outside the filter.
2. So a new worker could not borrow an adopted process's bell. When the process then called, the worker threw away the bell that came with its `Hello`.
3. A reader that has slept for over 4 ms waits for bells and not on its futex. That is why the test needed a busy machine to fail.
4. The next seal cleared that reader's request to be woken, and rang no bell. The peer then found no request, wrote over TCP, and woke nobody.

| Option | What became of it |
|---|---|
| Let the call through in the test's container | Not done. It hides the fault, and a borrow can also fail for want of a descriptor |
| Adopt no channel without both bells | Not built. The sweep that seals such a channel has no bell either |
| Have the sleeper hear the kernel's bytes too | Not built. It would wake for each message of every socket that has gone back to TCP |
| **A seal leaves requests standing, and a calling process brings its bell** | Chosen. The peer's next call wakes the sleeper through the channel's own bell |

The first test of this passed without the fix, because its server had a second thread in `accept`, which acted on the notice.

## A confirmed departure with an open channel

This came once, in an overloaded soak with agent kills. It did not come again, so we listed every way by reading, and made each certain in a test.
We cannot say which one the soak met. The first needs only one program to be slow, so it is the likeliest.

| Way | Change |
|---|---|
| The worker died while a `Grant` lay unread. No survey sees a descriptor in a socket's queue. The guest read it after the departure, and was frozen before it had dropped the channel | A channel has `kDisabled` in its header until both sides have mapped it. No successor adopts it, so it can never carry a byte, and a hypervisor may copy it |
| A process forked and exited between the listing of processes and the reading of its mappings | A survey goes on until no process has been born meanwhile |
| It did so between the survey and the sweep, which took a channel that it could not open for a sealed one | The VM is surveyed again, at the latest when it departs |

For the first we also considered having the guest check that its agent lives before it maps a channel. That narrows the window and does not close it.
The new bit closes a second race as well: a survey could find a channel in the moment before its guest dropped it, and adopt it for good.

Afterwards three soaks of sockets that change hands ran together for 400 s, beside a busy loop on each of 8 cores (seeds 71301 to 71303, `NEARWIRE_EAGER=1`).
They had 1,627 agent kills, 1,552 reloads and 1,158 migrations, checked 59 GB, and broke no rule.
