# Round a stalled call

This follows [what may block the agent](blocking-calls.md). Two waits were left: `sock_diag` before Linux 6.9, and the state folder as a worker starts.

## Telling a stall from a busy machine

Neither wait can be interrupted, so the call runs on a thread that can be left behind. A time limit would also give up on a listing of 120,000 sockets, and on a thread that
waits for a core. The first version watched the thread's CPU clock, which mistakes the latter for a stall. Now the caller gives up only when the thread has slept for 100 ms without waking.

## One lock for all of sock_diag

On Debian's 6.1, a listing that waits for one socket's lock holds a mutex of the whole machine's. An unprivileged `ss -ti` holds it just the same, so it is not enough that the agent avoids locked sockets.

| Option | Verdict |
|---|---|
| List without `tcp_info`, which takes no socket's lock | It still needs the mutex, and so does the reset |
| Borrow each socket with `pidfd_getfd`, and disconnect it | Not built. It drops unread bytes, misses unaccepted sockets, and a borrowed descriptor keeps a closed socket in its program's epoll set |
| A BPF iterator | Not built. It can reset sockets only from Linux 6.5 on |
| A firewall rule that rejects with a reset | Not built. It needs more modules, and acts on every socket to that peer |
| **List from `/proc/net/tcp`, and reset with packets** | Chosen |

A socket takes a reset only with the exact sequence number, and gives that away in its answer to a stray SYN. A packet for a locked socket goes to its backlog, so nothing waits.
A connecting socket answers with a SYN-ACK, which serves as well.

The detour is taken on any kernel, so a held lock now delays only that socket's error. In a chaos run with 60 such stalls a minute, the slowest of 211 errors came after 1.45 s, with no allowance for them.

**What we missed.** `/proc` does not say when a socket last heard its peer. That same run reset the first connections of a VM that had just reused an address, because the questions had gone out
before it started. Such a socket is now reset only after a question that was asked while it existed.

Pairing [asks the socket itself](bugs/held_lock_keeps_host_on_tcp.md) while a listing is stuck.

## A worker on a stalled disk

It read five things from the state folder and made its control socket there, and each could wait for ever.

| What | Now |
|---|---|
| The control socket | The supervisor keeps it for the next worker. Callers wait in its queue during a restart, where they used to retry |
| `state.json` | Awaited only if the supervisor has no copy |
| The fleet's files | Read from the supervisor's copy, or done without |
| Waiting containers, and notes of hand-backs | Taken in when the disk answers. Until then a hand-back is refused with `EAGAIN`, as it could write no note |

With the folder's lock held, a replaced worker was ready 40 ms after the kill, and then migrated, paired and reported a crash.
