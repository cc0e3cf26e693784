# Socket options, and what the kernel's socket still says

## The problem

0.2.0 listed the options that rings cannot honour, and took every other for harmless. The `_NEW` numbers of the time-stamp options were
missing, and so was each option of a later kernel. An option that failed still took the socket off rings. And a connection that was busy
on rings never asked its kernel socket anything: it ran on after `ss -K`, and `TCP_INFO` called it idle.

## What we chose

**The list names what is harmless.** Any other option that the kernel accepts keeps the socket on TCP. The call is made first, so one that
fails changes nothing. `TCP_ULP`, `TCP_REPAIR` and filters must come after a hand-back, so a spare socket tells whether they will fail.
An accepted socket inherits its listener's verdict, as it inherits the options.

**Kernel TLS uses rings until it has keys.** OpenSSL 3.0.2 attaches the layer to every socket.

| Option | Verdict |
|---|---|
| Keep such a socket on TCP (0.2.0) | No program with that OpenSSL uses rings |
| **Attach the layer, and use rings beside it** | Chosen with [the recall](recall.md). Recent kernels refuse to disconnect a TLS socket, which a hand-back had to do |
| Remember the request in the guest | Lost at `exec` and when the socket is passed |
| Remember it in a lock on the socket (0.5.0) | Every holder saw it. But the kernel attaches a layer only to an established connection, so [keys after the peer's FIN were refused](bugs/kernel_tls_keys_fail_after_fin.md) |

**`TCP_INFO` includes the rings**, in its byte counts and its three times since the last data. The times come from a stamp that the writer
puts in the ring, which also orders ready sockets.

**Wrong guess:** that nothing of ours read `TCP_INFO`. The chaos checker takes ring use to be what an end has read beyond what its kernel
has received, and found none. It now asks by an option number of Nearwire's own, which gives the kernel's answer.

**An unread error queue is news for a wait, and not for a read.** A SYN that is refused once leaves an entry there, and so `POLLERR` for life. We
took any event for a reason to read the kernel's socket, and such a connection's incoming ring stayed disarmed. A Kubernetes test found it.

**`ECONNABORTED` reaches the program.** `ss -K` gives that error, and so does the agent when it ends the connections of a crashed host. The
guest turns it into `ECONNRESET` only in a VM in which the agent has done so.
