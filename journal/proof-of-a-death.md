# Only the kernel's word proves a death or an heir

**The problem.** Testers showed six bugs that had one root: the agent and the guest drew conclusions from hints.

| Hint | Taken for | It can also be |
|---|---|---|
| A session ends | A death | A change of rights, or a process near its limit on descriptors |
| A FIN that nobody announced | A reader's death | A forked child's half-close |
| Any process's descriptor with the same number | A possible heir | A stranger's socket, which a loan keeps in its epoll sets |

**The rule.**

- A process is dead once no thread of it has memory, or all are exiting. It has become another program once it no longer maps a channel in which it has a slot. Otherwise its rings are recalled through its own descriptors.
- A run is always recalled, even behind a FIN. Its writer gets a reset only if the peer's kernel answers with one, or if the reader is dead and never shared its socket.
- Before a fork, the guest writes each socket's inode into its slot. Heirs are sought only for such slots, by the links in `/proc/PID/fd`. Nothing is borrowed until its link has matched.

`tests/model/deaths.pml` is the model. Each of the old conclusions is a planted bug there.

**Options that failed, or were set aside by reasoning.**

- The mailbox cannot prove an `exec`. A living guest replaces it after it has given up its descriptors.
- `/proc/PID/stat` can wait for an `exec`, so the agent's loop may not read it. `statm` does not wait.
- `sock_diag` would give the inode for a cookie, but does not list a socket that has been reset, and those need a refill.
- Our first version left the dead reader's error only on sockets that had been forked. `bug.taker_misses_held_reset` failed, since `pidfd_getfd` needs no fork.
- We do not keep to processes with the dead one's executable, since nothing records that for a new worker.

**Costs.** A fork costs one `fstat` for each socket on rings, once. An `End` has grown from 40 to 48 bytes, so a channel's first page has 12 cells in place of 28. A death with no forked socket needs no search at all.
If a forked reader dies and its kernel's answer takes over a millisecond, the writer gets `EPIPE` where TCP gives `ECONNRESET`.

**What is left.** The words by which a close waits for a loan are in the channel, where a hostile peer can overwrite them. One run of `isolation` failed because its server got an epoll event for a socket that it had closed.
We traced that only by reading, since 1,200 more rounds on the old build and on the new did not show it. A guest now takes a socket out of its epoll sets at the close, unless it left its slot with nothing to settle.
