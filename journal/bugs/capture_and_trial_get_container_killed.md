# `capture` and `trial` got containers killed for memory

**Found by.** A model that tested the operator's tools.

**How it showed.** Eight busy workers had 16 MiB left under their container's limit. A default trial had all eight killed, and a capture up to four, even with a `--port` that none of them used.

**Cause.** A page of a tap is charged to whoever touches it first. A trial never made the pages itself, and a capture did so only once it had found the tap, 10 to 500 ms after the process had begun to fill it.

**Fix.** A process writes only as far as `Tap::filled` allows. The command raises that after it has made the pages: all at once for a capture, and sixteen times what has been used for a trial, which taps many quiet processes.
Its first value comes by the mailbox, with the port, and is a thousandth of what the process's cgroups have left.

| Option | Verdict |
|---|---|
| Record nothing until the command has attached | Every capture would lose its first requests, and a forked child's first half second |
| A fixed first 64 KiB | The same for any long message, on hosts that have memory to spare |
| **A share of the cgroup's room** | Chosen. With 4 GiB to spare nothing changes. Near a limit, early bytes are dropped and counted |

**Test.** `tests/bugs/memory/capture_and_trial_get_container_killed.py`. Before the fix, three of its six workers were killed.
