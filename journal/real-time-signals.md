# Any number of real-time signals

This supersedes the limits of the queue in [one front end](one-front-end.md).

## The problem

A signal that arrives inside the guest is queued again. For a real-time one the thread keeps the details, queues a stand-in, and swaps each later arrival for
the oldest that it has kept. There was room for six, on the belief that a held signal is blocked, and so held once.

That is false for a program that blocks a signal and lets it in with `epoll_pwait`. Each wait holds one and delivers another, so half of the queue
moves into the thread. Reading the code showed three more faults. `sigwait` and the next program got the stand-ins. A full queue refused the stand-in,
and the signal was lost. And when another thread ignored the signal, the kept details outlived their stand-ins.

## Options

| Option | Verdict |
|---|---|
| Never queue again, and build the handler's frame in the guest | The cleanest result. But it is safe only if one signal at most is held, so every handler would need a full mask and one more system call. The guest would also own `xsave` and the alternate stack |
| Deliver on a `SIGBUS` of our own | It needs the frame moved between stacks, and debuggers stop at it |
| Drain the kernel's queue and refill it | A sender overtakes. Used only before `exec`, where nothing else is possible |
| **Keep the stand-ins, and lift each limit** | Chosen |

Each number has a circle of its own, mapped at first need and doubled when full. `RLIMIT_SIGPENDING` bounds it, because each entry has a stand-in in the kernel.
`rt_sigtimedwait` makes the same swap as the handler. At a full queue the kernel still takes a signal with the code `SI_USER`, without its details, which
makes sure of one more arrival.

## What is left

A signalfd is read without the guest. If a handler takes the same number, sent to one thread, the signalfd can see a stand-in's value. Catching that
would put every `read` of a file on the slow path.
