# Before Linux 6.9, one held socket lock kept a host on TCP

A model found it by reading.

**How it showed.** On Debian's 6.1, a program sent from a page that never came, and `ss` listed its socket. No VM's new connection got rings
from then on.

**Cause.** The listing holds sock_diag's one lock, and the agent checked each offer with sock_diag.

**Fix.** While that lock is stuck, the agent borrows the offered socket and asks it for its namespace, cookie, state and addresses. That can
wait for the socket's own lock, so it runs on a thread that can be left behind, one for each VM. A socket behind a hook that changes
`getpeername` stays on TCP meanwhile.

BPF cannot give a socket's cookie or inode without the kernel's type information, and /proc/net/tcp has no cookies. Crash errors already [go
round the lock](../round-a-stalled-call.md). They come up to 1 s later that way, which is within the 2 s.

**Test.** `tests/bugs/agent/held_lock_keeps_host_on_tcp.py`
