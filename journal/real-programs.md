# Testing with real programs

## The problem

A layer that falls back to TCP passes every test of correctness by doing nothing. So each program in
`tests/programs` must also show where its bytes went: over 90% on rings before 100 migrations and again after
them, and each departure waits until rings are in use. Most clients keep the same connections for the whole
test and never reconnect, since a client that retries hides a reset.

## What the programs found

The first run of the finished guest passed 23 of 30 tests. None of the seven failures was a wrong byte. All
figures are from a 32-core machine that other work kept at a load average of 50 to 100.

| Program | Symptom | Cause | Change |
|---|---|---|---|
| sshd | 0 bytes on rings | It re-executes itself with the connection on descriptor 0, and then moves it with `dup`. The guest followed neither. | `dup(0)` adopts a TCP socket. The agent's search for holders keeps it on TCP until descriptors 0 and 1 are closed. |
| socat | 64 MiB echoed in 3.06 s, against 0.70 s on plain TCP; 45% on TCP | `select` called a full ring writable. Both ends then blocked in a write, and each waited 20 ms for the other to read: strace showed 122 such timeouts. | A program that polls before a blocking write is paced by its next poll, never in the write. The echo now takes 0.19 to 0.42 s (15 runs), against 0.74 s. |
| nginx with sendfile, curl | 86% on rings | By our reading of the code: a non-blocking writer gave its reader 200 us to show progress, and after each miss doubled its stay on TCP. On a busy host the reader waits longer than that for a core. | One longer probe a second for each channel, and trust in a reader that has been prompt. |
| HAProxy | `lab migrate` failed | It sets RLIMIT_NPROC to 0, so the lab could not start its thread in the process. | The lab manages without the thread. |
| pgbench | 78% on rings | The test's own fault: see below. | |

## A connection's start

In release 0.1.0 a connection that a forking server accepted sent 3 to 10 MB on TCP before its first ring byte, since the
agent first checked who else held the socket, and the reader had then to catch up. A 3 MB `pgbench -i` or a 64 MB copy
measured mostly that, and the tests were enlarged to pass. They are back at their first sizes: see
[returning after a fork](after-a-fork.md).

Wrong guess: that scp's 11% on TCP came from the back-off after refusals during the login. Ending the back-off
whenever a connection's bytes double did not move the figure (11% to 16% in three runs afterwards). The rule stays,
because the back-off grows to 2 s and a login may be slow. Sampling `nearwire ss` every 30 ms then showed the real
parts: 3 to 5 MB before the slot, and small spills while the pool grew.

A trap for whoever traces: `strace --seccomp-bpf` installs a filter, so the guest keeps the process on TCP and the
trace shows plain TCP.

## sshd and the freezer

sshd failed under migration on plain TCP too, in 5 of 6 runs. The cgroup freezer interrupts a sleep, the kernel
resumes it with `restart_syscall`, and the seccomp filter of a login in progress answers that with SIGSYS. A
hypervisor's pause is invisible to a process, so this is the lab's doing. The test logs in while the VMs stand
still, and copies over that login while they move.

## Sessions of other users

A session of any user but root stays on TCP, because sshd's privileged monitor keeps the socket open, and rings run only
while one process holds a socket. We thought about three ways round, and built none.

| Idea | Why not |
|---|---|
| Let rings run while the other holder has not used the socket | It breaks that invariant. At its first call the monitor would need the session's ring sealed and its unread bytes handed back, by a process of another user that may be stopped. And the session's death would no longer be the socket's last close, on which the reset for unread bytes rests |
| Swap the monitor's descriptor for a stand-in, and fetch the socket back when it is used | The connection would close with the session and not with the monitor, and after that there is nothing to fetch |
| Recognise sshd, and close the descriptor for it | A guess about one program's insides, which any release could make wrong |

## Making the awkward moments certain

`tests/migration` does not rely on chance to hit them.

- **A writer frozen mid-copy.** The middle page of the source buffer is absent, under userfaultfd with
  `UFFD_USER_MODE_ONLY`. The fault's arrival proves that user code is copying; had the write gone to TCP, it would
  have failed with EFAULT. The VM migrates with the thread stuck there.
- **256 KiB unread in a ring.** The reader is stopped, the count of ring bytes must grow by exactly that much, and
  the kernel's receive queue must be empty. The first version asserted this at the first try, and failed after
  165 migrations with 131,040 bytes in the ring: the writer had waited 1 ms for the agent to grant memory and then
  used TCP, as it may. The set-up now repeats until all the bytes are in the ring.

The first full run made 1,000 migrations in 158 s, 80 rounds of each of six scenarios, and checked 85 GB.

At its end the test requires `nearwire status` to account for every byte sent. One run came out 46,132 bytes short
of 160 GB, the size of one frozen write. That write had spanned a migration and was the process's last, so nothing
began a session with the new agent to count it. Running that scenario alone failed 3 times in 12. The guest now
begins a session as soon as it learns of a migration while it has uncounted bytes; then 23 runs of 23 passed.
