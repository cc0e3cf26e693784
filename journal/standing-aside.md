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

The signal makes the thread hold a signal that does not exist, so every wait ends as it would for a real one. The entry turns that `EINTR` into a
restart, which then goes straight to the kernel. The installing thread waits up to a second for the others to leave, and drops the signal where it
has not arrived.

A call that may have done part of its work is left alone, since it would return short with no signal. After the signals are given back, an
interrupted `ppoll` ends it. Under a filter for all threads that forbids `ppoll`, it can still be killed. It can also meet a handler on its spare
stack, in the moments when it is not asleep.

A restarted wait gets its whole timeout again. We preferred that to an `EINTR` in a program that has no handler.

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
