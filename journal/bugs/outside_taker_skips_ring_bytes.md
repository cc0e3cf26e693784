# A program outside Nearwire that takes a socket reads past its ring bytes

**Found by.** Release 0.3.0's manual admitted it. A model, as an independent tester, wrote the script.

**How it showed.** A program with no guest took a socket with `pidfd_getfd` while 1,000 bytes were unread in its ring. It read a clean EOF.

**Cause.** No code of Nearwire's runs in the taker or the holder, and the kernel's socket looks healthy.

**Attempts.** Only TCP could give the taker the bytes, so the aim was an error in place of the gap. That needs a state of the socket, held for as
long as a ring can have bytes, in which a read fails, and which the holder can leave with no agent. Each of these was run on Linux 7.3.

| State | The taker's read | Why it fails |
|---|---|---|
| `SO_RCVLOWAT`, or an urgent byte at the head of the queue | Succeeds | It changes nothing |
| A socket filter that drops everything | Blocks | A hang is no error. The owner's own later bytes and its peer's FIN are dropped too, and come only with a retransmission |
| Repair mode, set by the agent | `EPERM` | The holder gets `EPERM` when it tries to leave that mode, so with no agent it could never use TCP again |
| A decoy at the program's descriptor number, with the socket at another | `ENOTCONN` | The socket can still be taken at the other number, and reads a clean EOF there. Every call that the guest passes through would need translating: `epoll_ctl` gave `ENOENT`, and `fstat` another inode |

A BPF security program could refuse the taker's read. [That was tried](../unseen-calls.md), with the kernel's counters too, and neither was kept.

A second look, by argument from the kernel's receive path, found no other state. `tcp_recvmsg` gives queued bytes, and then the end of file,
ahead of any pending error, so no error can stand in front of the gap. What else can fail it is repair mode or a replaced protocol, as with
kernel TLS or a socket map, and an unprivileged holder can undo neither. The writer could hold back its later bytes and its FIN until the ring
is read, but the taker would then hang, and so would a reader whose writer has migrated. A tracing program on `pidfd_getfd` could only tell
the agent afterwards.

Nor can the writer send its ring's bytes again before its FIN. When we killed the writer in place of its `shutdown`, the taker read the same clean EOF, and no code of Nearwire's
had run on either side.

**Fix.** [The backstop](../backstop.md) fails the `pidfd_getfd` with `EBUSY`.

**Without the hook.** Run the taker under Nearwire, or send the VM's traffic to TCP first and let the holder read what it has.

**Test.** `tests/bugs/passing/outside_taker_skips_ring_bytes.py`, on Debian's kernel.
