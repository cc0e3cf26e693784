# Where to intercept

Superseded by [one-front-end.md](one-front-end.md): every program now has its `syscall` instructions redirected.

## The problem

Nearwire must see every socket and readiness call of an unmodified program. A send on a ring saves some
microseconds, so the cost of catching it has to be far below that. A call that slips past reads the kernel's
queue while its bytes lie in a ring. Go and static programs have no dynamic symbols to catch.

## What was tried

`alternatives/interception/run.sh` builds each way with a guest that does no work, and times a `read` that
it answers and a `getppid` that is of no interest. Best of 100 rounds of 500 calls, range over three runs in
turn; a KVM guest on AMD EPYC, Linux 7.3, shared with other work.

| Way | A caught call | Any other call | Sees Go and static programs |
|---|---|---|---|
| None (the kernel says EBADF) | 150-169 ns | 190-214 ns | |
| Interposing libc's symbols | 5 ns | 189-194 ns | no |
| Redirecting `syscall` instructions | 18-19 ns | 188-215 ns | yes |
| Syscall User Dispatch | 2,034-2,401 ns | 2,394-2,676 ns | yes |
| seccomp, with a signal | 2,371-2,453 ns | 237-242 ns | yes |
| seccomp, with a supervising thread | 53,000-60,000 ns | 217-276 ns | yes |

Syscall User Dispatch and seccomp catch every call with certainty, which the first two cannot. But a request
and its reply take at least four caught calls, so a signal for each adds 8 to 10 us, which is most of what
rings save. Syscall User Dispatch picks calls by address and not by number, so it also taxes every futex. A
seccomp filter cannot be removed, is inherited across exec where its handler is not, and without root needs
`no_new_privs`, which breaks sudo. The supervisor pays for two wake-ups a call; in one later run, on a busier
machine, that came to only 4,854 ns.

Rewriting to `call *%rax`, as zpoline does, was not built: it needs page 0, which an ordinary user cannot map.

## Should redirection replace interposition?

It would leave one front end, and see the calls that libc makes for itself, such as stdio's. The loader can
do it: it redirects the dynamic linker, and then each library as the linker maps it. The 14 ns more a call do
not matter. Start-up does. Time from start to exit, best of 101, range over three runs in turn:

| Program | Plain | Interposed | Redirected |
|---|---|---|---|
| `true` | 0.75-0.82 ms | 0.64-0.98 ms | 3.6-5.1 ms |
| `curl -V` | 9.9-10.8 ms | not measured | 15.5-16.7 ms |
| `node -v` | 4.2-6.8 ms | not measured | 17.4-18.7 ms |

Every byte of code has to be read before it runs, and libc alone has 526 `syscall` instructions to decode
around. A program that opens no TCP socket may start at most 1 ms later, and a shell script starts thousands.
The loader also shows from outside: `/proc/PID/exe` names it, and a debugger has to be told the real file.

## The choice

Both. Ordinary dynamic programs get interposition. Go and static programs get redirection, since for them
the other ways cost 100 times as much. The guest's entry is shaped like a system call, so both front ends are
thin. `NEARWIRE_FRONT_END=raw` gives redirection to every program, for one that needs it.

Interposition misses a dynamic program's own `syscall` instructions. So the search that redirection uses also
runs there, when the process gets its first TCP socket and not at start, and a program that has such calls
stays on TCP. [raw-front-end.md](raw-front-end.md) has the details of both.

## An inherited seccomp filter

A process that installs a filter is seen to, and stays on TCP. One that inherits a filter is not, and dies if the filter kills for a
call of the guest's. That can happen: `systemd.exec(5)` suggests `SystemCallFilter=~memfd_create`. None of these was built.

| Option | Verdict |
|---|---|
| Stay on TCP under any filter | Every Docker container has one |
| Catch `SIGSYS` | Works for a filter that traps, not for one that kills |
| Try the calls in a child first | The filter may kill for `clone`, so programs that live today would die. Every container's process would pay for a fork, and a failed try is logged as a violation |
| Have the agent read the filter | That needs a `ptrace` stop, which interrupts the program's calls, and the guest must call the agent first |
| Have the agent make every memfd | The best: it leaves only `futex` and Unix sockets. But a session would then start with a round trip that no write may wait for |
