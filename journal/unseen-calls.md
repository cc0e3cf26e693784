# Calls that reach the kernel unseen

[The backstop](backstop.md) has since cured these.

## The problem

Four faults are of one kind. A read gets to the kernel's socket with no guest in front of it, and passes the ring's unread bytes. It comes from
[a generator's memory](bugs/call_in_a_generators_memory_skips_ring_bytes.md), [a borrowed `syscall`](bugs/borrowed_call_skips_ring_bytes.md),
[a uprobe](bugs/uprobe_before_a_call_skips_ring_bytes.md) or [a taker outside Nearwire](bugs/outside_taker_skips_ring_bytes.md). The last entry
has the states of the socket that were tried before. We looked for one cure for all four, and would have settled for an error.

## What we tried

**None was kept.** The times are from Linux 7.3 on busy cores.

| Attempt | Result |
|---|---|
| The guest notices that the kernel's counters have moved without it | It is too late. The wrong answer is the unseen call's own, and in all four scripts no call of the guest's follows it on that socket. An unseen write could be caught before the next ring write, by a `TCP_INFO` of 740 ns in each |
| A BPF security program on `socket_recvmsg`, attached to a cgroup | It gives the error. See below |
| Syscall User Dispatch in its newer form, which traps one range and lets the rest pass | It trapped a call in writable code, and added 60 ns to every other call. It killed a thread that had `SIGSYS` blocked. Linux 6.1 lacks it, and a runtime's code would have to be steered into one range. It does nothing for the other three |
| Every `syscall` moves into its stub, and traps fill its place | On Linux 6.1 the probed program dies of `SIGTRAP` in place of the gap, and the search finds nothing in `getppid`. But gdb then shows `??` for a thread that is blocked in `read`, in every program. Calls with no room stay to be borrowed, as does the vDSO's |
| The writer sends the ring's unread bytes over TCP before its FIN | Not built, since it cannot close the gap. It would pass the scripts, whose writers close. But a writer that we killed left the same gap, and runs no code. A spill or a migration would too, since a ring's megabyte may not fit in the send buffer |
| A seccomp filter that traps reads from outside one range of addresses | It was refused without `no_new_privs`, which breaks setuid programs. With that, the next program that the process executed died of `SIGSYS`, since no filter can be removed |

## The security program

It refused a read of a socket that had a flag set, unless the call had an otherwise unused `MSG_` bit. The flag was an option that any holder can
set and clear, so rings could end with no agent. On Debian's 6.1 a plain `read` got `ECONNRESET`, and a marked one got its byte.

It is the only way that we know to make the read fail. These things count against it.

- A read that was asleep before the flag went up was served, and so was `splice`, which passes no such hook.
- Every way by which a socket leaves the guest's sight must clear the flag, and each of the guest's own reads must become a marked `recv`.
  One omission resets healthy connections of ordinary programs, to guard against calls that we have met in no real program.
- A VM is a network namespace and has no cgroup of its own. So the program would be attached for the whole machine, and run for every read of a socket.
- It needs Linux 6.0 with `bpf` among the security modules.

## What is left

An unseen call is answered by the kernel alone. So a cure must keep the instruction from running, or make the kernel refuse the call, or never let ring bytes come before the kernel's.
This entry and the four bugs' have each way that we know to do the first two. The third is plain TCP. We know of no fix that is left untried, short of a change to the kernel.
