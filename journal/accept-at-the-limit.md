# A blocking accept at the descriptor limit

## The problem

The kernel's `accept` takes its number before it waits. The guest's waits in `poll`, so that an idle server lets go of ended channels, and takes its number afterwards.
Near the limit it kept a number for each waiting thread. That left two faults: a guess at what is near, and a moment between freeing the number and the call.

## Options

| Option | Outcome |
|---|---|
| The kernel's `accept` in every process with threads | Tried, as one changed line. Neither fault can occur, and the kept numbers, the listener's copy and dislodging could all go. But 5 s after its ten clients had been killed, an idle server still had their ten channels, 20 more descriptors and 40 kB, against none. That is the leak for which the wait [was made](chaos-checker.md) |
| The same, and the agent [rouses](rousing-unnoticed.md) a thread whose notices stand | Not built. It would cure every idle sleeper, but a VM's next host does not know its idle programs |
| The same, and a timer interrupts the call | Not built. Each restart frees the number for a moment |
| Send the waiting threads into the kernel as the limit comes near | Not built. Nothing cheap tells when such a thread has its number |
| **The kernel's `accept` once a threaded process has been near its limit** | Chosen |

## What we chose

A wait that begins after the process has had a descriptor within 32 of its limit is the kernel's own. Such a process is rare, and keeps ended channels while it is idle, as one that sleeps in `nanosleep` does.

Numbers are still kept for the threads that are waiting as it first comes near. So [that moment remains](bugs/accept_loses_last_number.md), for one call of each.
By reading only, such a thread also gets no number if the program fills the top of its table by `dup2` or `F_DUPFD`, and leaves just the number 33 below the limit free.

## Two faults of `close` that have no cure yet

A call that the guest makes in steps needs a descriptor between them. [At the limit it has none](bugs/close_at_the_limit_ends_a_blocked_read.md), and [a stopped step keeps its number](bugs/close_under_stopped_call_keeps_the_number.md).

| Option | Outcome |
|---|---|
| Keep the socket by [a mapping](bugs/close_loop_takes_late_closes_number.md), and open it again for each step | Tried on a plain socket. Opening it through `/proc/self/map_files` gives `ENXIO` |
| Have a child that shares the table raise its own limit, and make a copy above the program's | Tried on a plain socket. It works under limits of 64 and 128, and fails under 64 and 64, as in the script. Go, Node and the JVM raise the soft limit to the hard one |
| Take any free number for the copy | Built. It passes the script, whose table has room, and takes that number from a program that needs it |
| Make each step in a restartable sequence, so that a stopped thread reads the number again | Not built. A thread that is stopped as it enters the call has left the sequence |
| A copy for every long call, from its start | [Weighed before](closing-under-a-call.md). Closing it drops the process's locks |
