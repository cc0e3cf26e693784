# Another thread closes a descriptor under a call

## The problem

The kernel looks a descriptor up once, and keeps the file until the call returns. The guest makes one call as several,
each by number. Once the call has waited, another thread may rightly close that number and open another file. A read then
took a stranger's bytes, a write hung, and `sendfile` sent the wrong file.

## Options

| Option | Outcome |
|---|---|
| A private duplicate for each call | Not built. Closing it drops the process's POSIX locks on the file, the program's own among them |
| Keep the number taken until the call ends | Not built. The next `open` would skip the lowest number, and `dup2` onto it would fail |
| A close waits for the turn, for 1 s at most | The first fix. A thread that was stopped for longer reached the next file. So did a write's last step, which slept outside its turn |
| A close waits with no limit | Not built. It hangs if the closing thread is the one that serves a page for the other |
| The closer spoils the step's `msghdr`, which the kernel reads only once it has the file | Not built. It needs no wait, but does nothing for `sendfile`, options or marks |
| **Keep the number taken until the turn ends** | Chosen |

## What we chose

- A call that has moved a byte or waited makes its steps within a turn, and never sleeps in one. It sleeps in `poll`, and looks again each
  second in case its number has been reused. Before that, the program cannot know that the call has begun, and has the same race on TCP.
- A close gives the call a private copy. If a turn's holder may still use the old number, that is *parked*: it is closed to the program, and
  the holder frees it. The close waits up to 1 s for that, which decides only whether the next file gets the number.
- `dup2` needs the number, so it waits. After about 20 s it gives `EBUSY`.
- A holder that is copying to or from a ring says so, and nobody waits for it. The short path has no extra instruction.
- A `sendfile` or `splice` gives its file a word in the table, so the guest sees that close too.

## Accept

A blocking `accept` waits in `poll`, so that it hears the agent. The call that follows may sleep if another thread or process takes the
connection, so it cannot have a turn. It is made on a private copy, or on the program's number if there can be no copy.

Whoever needs that number *dislodges* the thread, with the signal that [a sandbox](../src/guest/sys/eviction.hpp) uses, and waits for it to
leave. That is only at a `dup2` onto the copy, and at the close of a listener with no copy.

| Other option | Why not |
|---|---|
| No `poll` in a process with threads | Idle servers would keep sealed channels mapped |
| One thread at a time past the `poll` | Another process can still take its connection |
| Free the number under a sleeper | A freeze restarts the call, which looks the number up again |
| Always dislodge, and keep no copy | Every pool of threads would get signals at an ordinary close |

## What we got wrong

Independent testers found seven faults in the first version. Four came from waiting for a turn that we took to be
short: a `sendfile` to a fast reader kept it for the whole file, and a splice and an `accept` slept in it. We had also left that wait under `process_lock`,
as too rare to matter.

## What it costs, and what is left

In a process with several threads, a blocking `sendfile` that outruns its ring copies 64 KiB at a time, where the kernel's made no copy.
Each `sendfile` there takes `process_lock` twice. A blocking write that waits makes a `ppoll` for each step. None of this was timed.

With no descriptor to spare for the copy, a call returns short or gives `EBADF`.
