# The backstop

## The problem

Five scripts showed one fault: a read reached the kernel's socket with no guest in front of it, passed the ring's unread bytes, and gave a clean end of
file. [An earlier entry](unseen-calls.md) tried a BPF program that refused such reads by a flag on the socket, and gave it up. Every way out of the guest's
sight had to clear the flag, and one omission would have reset healthy connections.

## The design

The kernel turns the call back before it has done anything, and the guest makes it. So the call gets the right answer, with no agent.

1. While a socket has a slot or saved bytes, it has a word that is not 0. One `getsockopt` tells the hook the word's address, and another says when it is over.
2. The hook knows a guest by two flags on its `SIGBUS` action, and the guest's own calls by a `nop` behind the `syscall`.
3. Any other read or write of a guarded socket gets `ERESTARTNOINTR` and a signal. The handler sends the thread to a stub of the guest's, which keeps the flags.
   The socket's rings then end, since a prototype's turned-back read cost 7.5 of TCP's.
4. Where that cannot be done, the call gets `ECONNRESET`: both signals are blocked, or the call is io_uring's or a 32-bit one. But the hook first reads the word **in the calling
   process**, and refuses only if it matches. An `exec` or a death erases it, so a forgotten release can cost time and never a connection.
5. An unseen call on a socket that is still on TCP is noted, and that socket never gets rings. So no read sleeps through their start.
6. An outside `pidfd_getfd` of a guarded socket gets `EBUSY`. One of an unguarded socket succeeds, and is noted in the same way.

## What we tried

| Question | Options | Chosen |
|---|---|---|
| When to refuse | The first prototype also refused if the word could not be read. That broke an ordinary program which used io_uring on an inherited socket | Only on a match. The case `exec_io_uring` keeps it so |
| An outside taker | Holding its reads while the agent hands the bytes back worked, but they spin meanwhile, and fail after 5 s with no agent | `EBUSY`, which the guest gives already. The prototype never released a socket, so it would have refused one that had long left its rings |
| The kind of program | `lsm` attaches and silently does nothing unless `bpf` is among the security modules. `fmod_ret` works anyway, and the prototype used it alone | Both, from one source. `attach` loads the first, makes a trial call, and takes the second if that was not heard |
| Where entries live | Socket storage needs no quota, but `fmod_ret` programs may not use it | A hash by the socket's cookie. By its address, a missed deletion would pass to the next socket there |
| The quota | A count for each network namespace is escaped by making namespaces | The agent opens an account for each VM, and all other namespaces share one. Each may have as many entries as are still free |
| A note that finds no room | Turning the call back needs no note. But the kernel's own users of a socket pass the same hook, and a program with garbage in its `sa_flags` would get a `SIGBUS` | The call passes, and the account is marked. Only programs that depend on the hook lose their rings there |
| Who attaches it | An agent cannot tell that it is the machine's own, since tests give theirs the same folder. A new option in `ExecStart` would not reach a supervisor that an upgrade only reloads | A command, which the unit and the chart run. It refuses in any PID namespace but the first |
| The way into the guest | The prototype went straight to an entry. That lost the flags, and a restart had no stub to go back to | A stub that is like any site's |

**Why both kinds.** The kernel skips a tracing program on a core where a thread was preempted within it. On 6.12 with `preempt=full`, it skipped the read hook 4 times
while 15 short programs ran. On the real-time kernel, one run of the tests read a clean end of file under `fmod_ret`. We take that for such a skip, though it did not
come again in 15 tries and we had not kept the count. With `lsm` there, all 17 tests passed. A first run on that kernel ended with no output, and we do not know why. `backstop status` counts the skips, and `doctor` warns of any.

**Upgrades.** The new programs share the pinned maps, and are attached beside the old. Each link then takes the old one's name by a rename. A test peeks at ring bytes by unseen calls throughout.

## What it costs

In instructions, from QEMU with `-icount` and Debian's 6.1, as the best of 20 or 30 batches. A second reading without the hook was within 30 of the first.

| Call | Without | Added by `lsm` | Added by `fmod_ret` |
|---|---|---|---|
| A TCP `recv` that finds nothing, outside Nearwire | 915 | 237 | 250 |
| A `send` with its `recv` over loopback, outside Nearwire | 19,261 | 469 | 498 |
| The guest's own such `recv`, on TCP | 2,141 | 402 | 415 |
| The guest's own `send` and `recv`, on TCP | 19,774 | 799 | 827 |
| A `recv` on a Unix socket | 798 | 207 | 220 |
| Any `getsockopt` | 798 | 188 | 201 |
| `socket` and `close` | 11,205 | 159 | 119 |

The later hooks were measured in the same way, as `lsm` programs, by [`hook_costs.c`](alternatives/last-rows/README.md). Every program on the machine pays these.

| Call | Without | Added | By the hook for |
|---|---|---|---|
| `pread` of one byte of a file | 1,270 | 202 | `splice` |
| The same of 4 KiB | 5,383 | 202 | `splice` |
| `read` of an empty pipe | 744 | 202 | `splice` |
| `write` to `/dev/null` | 583 | 202 | `splice` |
| `recv` on an unconnected TCP socket | 912 | 237 | Reads |
| `read` on it | 1,176 | 467 | Reads 237, `splice` 230 |
| `read` on an empty Unix socket | 1,055 | 437 | Reads 207, `splice` 230 |
| `fcntl` with `F_GETFL` | 450 | 189 | Copies |
| `dup2` | 508 | 153 | Copies |
| `dup` and `close` | 936 | 153 | Copies |
| `getppid` | 327 | 0 | |

`open` with `close` (10,870), `socket` with `close` (10,809), and `vfork` with `execve` and `wait` (687,000) moved by 3% or less, in either direction.

A read or write on rings makes no system call, so the hook does not run. Taking a slot costs one more `getsockopt`, of 1,170 instructions with the hook and 653 without, and leaving it another with
the hook. Each of the guest's own system calls has one more `nop`. The maps take about 9 MiB when empty. An attach takes 0.25 s of the emulated clock, and 0.03 s if nothing is to be done.

## What it gives besides

**Code that cannot be searched** no longer keeps PyPy, Ruby with YJIT or a single-file .NET program on TCP where the hook is attached. Their sockets get rings only with a guard.
We first excused every program. That was wrong: the hook sees no `execve`, `splice`, `dup` or `poll`, so [programs that TCP had kept right lost bytes](bugs/generated_exec_or_splice_skips_ring_bytes.md).
Ruby and .NET are [known generators](generated-code.md), and a model read the table of instructions in PyPy's `rx86.py`, which has no `syscall`. But their memory cannot be told from the program's own, so the whole process is excused, by a symbol that the runtime exports. If such a program writes a `syscall` of its own, only its reads and writes are caught.
That [lost bytes too](bugs/pypys_own_call_skips_ring_bytes.md), so only YJIT's own memory is excused now.
The lists of [generators](generated-code.md) stay, or the JVM and Node would lose their rings wherever a kernel refuses the hook.

**A file's count of references** shows that [an epoll set has no heir](bugs/epoll_set_stays_on_tcp_after_system.md).

## Hooks for `splice` and `execve`

We built [two more hooks](alternatives/last-rows/README.md), on `file_permission` and `bprm_check_security`, which turn such calls back as the others do. Each case ran three times on Debian's 6.1.

| Unseen call | Without them | With them |
|---|---|---|
| `splice` from a socket with 1,000 unread bytes | A clean end of file | Every byte |
| `sendfile` of "b" between writes of "a" and "c" | "acb" twice, "abc" once | "abc" |
| `execve` of a program that reads the socket | A clean end of file | Every byte |

The first `execve` hook had only signal 33 to send, and cured nothing. It worked once it could send `SIGBUS` too.

The first adds about 200 instructions to every `read` and `write` on the machine, under Nearwire or not. We left it out for that at first, and then tried [a hook on `tcp_splice_read`](alternatives/remaining-faults/README.md), which only splices from TCP would pay for.

| Hook | 1,000 bytes in the ring, and a FIN | "a" in the ring, and "b" behind it in the kernel |
|---|---|---|
| None | A clean end of file | "ba", three times of three |
| `fmod_ret` on `tcp_splice_read` | Not loaded: "tcp_splice_read() is not modifiable" | |
| `fentry` on it, which sends the signal | A clean end of file | "ba", three times of three |
| `file_permission`. **Chosen** | Every byte | "ab" |

An `fentry` program cannot stop the call. A cleverer handler could take back the end of file, but not a "b" that is already in the pipe. So the product pays the cost, since a lost byte is worse.
That hook also sees io_uring's splices, which get `ECONNRESET` as its reads do. Testing the file's type in place of calling a helper saved nothing: 202 instructions, against the prototype's 196.

The second costs reads nothing, but an `execve` names no socket. The other hooks signal only a caller of a guarded socket, while this one has just the two flags of the `SIGBUS` action to go by.
A program outside Nearwire that had those flags got a `SIGBUS` in place of its `execve`. The product's hook also asks that signal 33 has those flags and the same handler. A guest with a session has that, and libc refuses it to a program.
A record of the processes that hold a guard would miss their forked children.

## Hooks for `dup` and `close`

No security hook can turn these back, and Debian's kernel lacks `CONFIG_FUNCTION_ERROR_INJECTION`, without which `fmod_ret` cannot attach to a system call. But they need no turning back. A signal that is sent during the call
is handled before the program's next instruction, and the guest then compares its table with the kernel's. A socket that is copied unseen before it has rings never gets any.

Copies are heard at `dup`, `dup2`, `dup3` and `fcntl`, which costs each of those calls on the machine one more program. We did not measure that. Closes are heard at the tracepoint `locks_remove_posix`, which only a file with a lock reaches, and a socket on rings has one.
Six cases pass on 6.1 with both kinds of program. The comparison visits every descriptor, so a program that closed thousands of sockets unseen would be slow.

## Children and threads

Code that executes or closes unseen is likely to fork unseen too. The first tests of those hooks had no such child and no second thread. On 6.1 with `lsm`, these went wrong:

| Case | Outcome | Cure |
|---|---|---|
| An unseen `fork`, whose child copies, closes and executes unseen | The child failed. It has the parent's tables, but none of its channels | The handler compares the process's id with the one that the guest knows. For any other it ignores a change, and makes the `execve` as it was given |
| The same after an unseen `vfork` | The parent read a reset in place of 1,000 bytes | The same. The hook cannot tell a seen birth from an unseen one |
| A `vfork` child installs a filter that forbids `rt_sigreturn`, and calls libc's `execve` | The guest had stood aside, so the call was turned back, and the child failed | That child gives signal 33 back first |
| Three threads copy and close their own sockets, seen or unseen at random | Five runs of six hung or got a wrong echo | The comparison read a cookie, and took the lock afterwards. It now reads under the lock |

The id costs one `getpid` in a process with a session or a second thread, and one in each of its forked children. The last case then passed 113 runs. Two more passed a limit of 20 s, on cores where a good run took 16.
Beside sockets on rings, ordinary calls drew no signal, by the kernel's trace: `dup`, `close`, `system`, `posix_spawn`, `vfork`, `fexecve`, a static shell and a script.

## Smaller gaps

| Gap | Outcome |
|---|---|
| An unseen copy where `/proc` is missing | Cured. The copy read a clean end of file once the original was closed. The handler now asks every number up to the process's limit |
| Rings that are older than the hook | Cured from the agent's next reload or start, when each guest asks again. The unit and the chart attach the hook only just before one of those |
| A `dup` or `close` with both signals blocked | A process with a generator does [as without the hook](bugs/unseen_dup2_is_noticed_late.md). A copy that outlives unread bytes gets a reset. The hook could leave the signal pending, but `sigwait` would take it, and it would kill the next program after an `execve` |
| An unseen `poll` | Not built. No security hook sees it, so nothing can turn it back, and a program on `tcp_poll` would run for each socket of every `poll` on the machine |
| An `execve` with both signals blocked | Cured from Linux 5.17. It gets `ECONNRESET` if the next program would inherit a guarded socket |
| The `execve` of an unseen child | Cured. The child has no channels, so its descriptors of sockets on rings give `ENOTCONN` in the next program. The parent loses nothing |
| A socket that CRIU has restored with unread bytes | Cured. It is new to the hook, but has kept `SO_LINGER` and `SO_OOBINLINE`. An unseen call on a socket with both is turned back |

## What remains

- In a process with no generator, an unseen `close` [is missed](bugs/close_by_jump_behind_mask_is_missed.md) if its thread has blocked both signals. So is a close of a socket whose locks a security module refuses.
  Another thread can still use a number between its unseen close and the handler, if it has also opened it unseen.
- An unseen `poll` misses ring bytes. It takes none, so the read that follows is still right.
- A socket that was on rings before the hook came has no guard until the agent is reloaded or restarted.
- We ran it on 6.1, and the earlier hooks on 6.12 too. For 7.3 we only checked that their fields resolve.

## Reference: attaching the backstop

These are the present rules in full. The manual has the common cases.

The *backstop* is a set of BPF programs for the whole machine. It turns back a read, write, `splice` or `sendfile` that reaches a socket on rings without passing the library,
which then makes the call itself and leaves that socket on TCP. The service and the Helm chart attach it where the kernel allows, and `nearwire doctor`
warns if it is absent. Without it, [a few unusual programs can miss bytes](../docs/known-faults.md), and Ruby with YJIT stays on TCP.

| Command | What it does |
|---|---|
| `nearwire backstop attach` | Attaches it, or brings it up to date with no gap. It refuses in a container that has its own PID namespace |
| `nearwire backstop status [--json]` | Shows whether it is attached, and counts its sockets and the calls that it has turned back, refused or missed |
| `nearwire backstop detach` | Takes it away, once the agent has drained or left, or has been stopped by systemd or `SIGINT`. If it ended in another way, start and drain it first. Removing the package detaches it too |

It is pinned in `/sys/fs/bpf/nearwire`, so it works while the agent is down. Connections that had rings before it was attached are guarded from the agent's next reload.
It [adds about 200 instructions](figures-of-0.5.0.md#the-manuals-figures) to every `read` and `write` on the machine. It needs a kernel with `CONFIG_DEBUG_INFO_BTF` and `CONFIG_BPF_EVENTS`.
A fully preemptible kernel also needs `bpf` in its `lsm=` option, as Debian's has, or it skips the hook now and then and `doctor` warns.
To go without it, set `Environment=NEARWIRE_BACKSTOP=0` with `systemctl edit nearwire`, or the chart's `node.backstop=false`, and detach it.
