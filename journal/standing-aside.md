# Standing aside for a program's own filter

## The problem

Once a program has installed a seccomp filter, the guest may make no call of its own. That left two kinds of fault. Threads that were asleep in
the guest stayed there: they made its calls under the filter, and could no longer tell that a handler had run. And the loader, which still has to
hide itself, could neither test a pointer nor learn its id.

## Threads that are inside

| Option | Verdict |
|---|---|
| Keep the guest's signal handler | It makes calls that the filter may kill for |
| Have each wait look at a flag when it wakes | Nothing wakes a thread that sleeps on the kernel's socket |
| Wake them by `SIGBUS`, whose handler is always there | Workers often block every signal, and it would kill them later |
| **Wake them by signal 33, and make their calls again** | Chosen. glibc and musl keep it for themselves, and let no program block it |

The signal makes the thread hold a signal that does not exist, so every wait ends as it would for a real one. The installing thread waits up to a
second for the others, and drops the signal where it has not arrived.

At first we made every such call again, and left alone those that may have done part of their work. A tester then showed waits of 3 s that lasted
5.5 s, and long writes that were still killed. Now it depends on the call.

| The call | How it goes on |
|---|---|
| A plain read, accept or wait, with no timeout or one that it has updated | It is made again, straight to the kernel |
| `poll` or an epoll wait, with a timeout | The same call, with the time that is left |
| Any other, if the filter is the installing thread's alone | It stays in the guest, where an interrupted wait counts as a signal |
| A write or a read with `MSG_WAITALL`, under a filter for all threads | One call for the bytes that are left, which begins before the filter goes in |
| Any other under such a filter | It returns short, or is made again with its whole timeout |

Our second try waited in `poll` before that rest, so that it could not take the socket's error. That was worse: the descriptor's number could
be another file's by then. Now the rest reports an error that it takes.

The rest has [the program's own number](bugs/stop_kills_sandbox_in_rest_of_call.md), but for a `write` in a program that does not ignore `SIGPIPE`.
The filter can kill that thread if it loses its core just before the rest, or is stopped and continued before the rest has moved a byte. A
thread that stays in the guest can meet a handler on its spare stack, in the moments when it is not asleep.

## What the loader may still ask

| Option | Verdict |
|---|---|
| Make the program's own call first, and look at its path if that succeeds | It cannot work for `execve`, and moves a blocking `open` out of musl's reach for cancelling |
| Keep a handler for `SIGSEGV` | The program's own `sigaction` replaces it |
| **Read the filter as it is installed** | Chosen |

The loader runs each filter for two calls. `rt_sigprocmask` with no valid operation tests an address, and `getpid` gives the id. A filter that looks
at their arguments counts as forbidding them, and the loader then does as before.

## What it costs

One more system call for each call with a path, in a Go or static program under its own filter. One `gettid` for each new thread.

## Reference: a program's own filter

These are the present rules in full. The manual has the common cases.

Before the filter goes in, Nearwire moves the process to TCP and stops handling its calls. Calls that other threads are asleep in go on
unharmed. If the filter is for all threads, a `splice`, `recvmmsg`, `sendmmsg` or read with `SO_RCVLOWAT` may return short, and a socket's
timeout begins again. Under any filter, a half-done transfer that then meets a reset may give the error in place of its count.
