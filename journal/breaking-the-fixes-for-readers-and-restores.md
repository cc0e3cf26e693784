# Breaking the fixes for slow readers, unseen closes and restores

A model that had written none of these fixes used them as a user would, on Linux 7.3 and without the kernel's hook.

## What broke

| Find | Outcome |
|---|---|
| A client that writes 256 KiB whenever `select` calls its blocking socket writable hung for good. [Early room](showing-progress.md) promised 64 KiB where TCP promises a third of the buffer. Release 0.4.0 was right | Fixed: early room follows only a write that was cut short |
| [Beside any socket map, hand-backs failed](bugs/hand_back_needs_cgroup2_beside_any_map.md) if the agent's cgroup2 mount was covered. Release 0.4.0 did not need it | Fixed |
| [A number that was replaced unseen changed hands as the old socket](bugs/replaced_number_changes_hands_as_socket.md) | Fixed |
| [The drop-in](bugs/drop_in_preloads_static_launcher.md) still preloaded a static launcher that lay in `ExecSearchPath` | Fixed |
| A slow reader's loan outlived a forked child, in 7 of 72 random runs: `SO_RCVBUF` showed up to 8.7 MB | Mostly fixed: 2 of 72, with under 0.3 MB too much |
| Two registrations with the same data gave a false error or hang-up in 6 to 9 of 100 hand-backs that `SO_RCVLOWAT` caused. So did release 0.4.0 | Fixed: none in 200 |
| [An unseen `dup2`'s window](bugs/unseen_dup2_is_noticed_late.md), [waits on its number](bugs/wait_reports_socket_that_was_closed_unseen.md) and [an unseen `dup`](bugs/unseen_dup_outlives_ring_bytes.md) | Open |
| [An agent's restart during a reader's long cut](bugs/agents_restart_in_long_cut_loses_tail.md) | Fixed |
| CRIU refused a departed server that slept in `recv` and also had an epoll set, in 6 of 7 runs, and in the one run on release 0.4.0 | A form of [an open bug](bugs/criu_cannot_dump_sleeping_process.md) |

That last server had two channels. It left one, and then slept in the kernel with the other's bells. Without CRIU that showed in 1 to 5 of 8 runs, too seldom for a script.
**Wrong guess:** that an idle epoll set always keeps its bells. With one channel it never did.

**Wrong guess:** that the restore caused the resets which led to the cgroup2 fault. Another test's socket map did, and the agent's log said so.

## What held

| Subject | Tried |
|---|---|
| Slow readers | 240 random streams of 9 MB, 72 of them through migrations. Readers forked, executed, passed, peeked, spliced, dropped root and set options. Writers used `send`, `sendfile` and `splice`, in four ways of waiting. No wrong byte or stall. One reader shrank its buffer, and its writer's `TCP_USER_TIMEOUT` of 4 s passed. That seed did so in 1 of 31 runs, and in 1 of 30 on plain TCP |
| Early room | No `EAGAIN` after `POLLOUT`, in 13 mixes of call, wait, `TCP_NOTSENT_LOWAT`, fork and privilege |
| `splice` | 40 echoes of 12 MB by blocking splices, with unread ring bytes |
| True hang-ups | They were still reported after hand-backs: a pipe's, a closed number's, a copy's, a child's registration's, and a UDP error |
| Ordinary closes | All were seen: `fclose`, `freopen`, `closefrom`, `syscall`, a second libc from `dlmopen`, and Go's and cgo's, dynamic and static. So only a `syscall` in generated code meets the window |
| Restores by podman and CRIU 4.2.1 | `system`, `posix_spawn`, `vfork` to a program outside Nearwire, `fork`, `exec`, passing, `pidfd_getfd` and timeouts. Most were repeated after a second restore. A server that waited in epoll was dumped twice |
| An exit in a cut | 12 s, on one host, a link that is down, the reader's agent restarted, the reader departed, `vm remove`, and a VM that ignores pings. A cut of the reader's whole host resets the connection, with or without `--pid` |
| Uninstalling | With a sleeping, a stopped and two busily spawning programs, each followed by an install. No complaint reached a stream |
| The drop-in | A launcher with the prefixes `-@`, with a space in its path, after `env`, in `ExecStartPre` and in `BindPaths` |
| A forking server | Its first pool had rings at the sixth request. After 400 short connections, a new pool needed up to 771 |
| The chart's script | 29 files on containerd 1.7.27, 2.1.5 and 2.3.0. No other setting changed. It refuses a byte order mark and an inline `runtimes` table. It refused an empty file too, which is fixed |

The chart's script keeps an existing `nearwire` runtime that names another wrapper, and copies a `binaryname` in lower case beside its own `BinaryName`.

The code for CRI-O's pods was only read.
