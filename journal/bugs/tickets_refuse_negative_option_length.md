# Tickets refuse a negative length of an option

This bug is open. Release 0.5.0 does not have it.

**Found by.** A model that made 23,760 calls of `getsockopt` with and without the programs, on Linux 7.3 and on Debian's 6.1. On both, 191 differed.

**How it shows.** An IPv6 option that is read with a negative length gives `EINVAL`, where the kernel alone answers. So does `NETLINK_LIST_MEMBERSHIPS` give `EFAULT` for a null buffer with a length of 1 to 3.
Both are a caller's mistakes that the kernel forgives. They apply to every process in the cgroup, which is the whole machine by default.

**Why it stays.** Both checks are in the kernel's code around the program, so no program can change them. The only cure is another way to ask for [a ticket](../birth.md).
[A probe](../alternatives/remaining-faults/README.md) tried two on Linux 7.3, in a cgroup of its own. Its tickets have the true size, and hold only the cookie. The times are CPU time, from three alternating runs of 50,000 on a busy machine.

| Hook | Mistaken calls that it changes | One ticket | Verdict |
|---|---|---|---|
| `getsockopt`, as today | The two above | 1 call, 0.63 to 0.72 µs | Kept |
| `setsockopt` | Two others give `EFAULT`: `IPV6_V6ONLY` with a null buffer, and a length that runs past the buffer's page | It has no buffer for an answer | The same fault in another call |
| A refused `bind` asks, and `getsockname` answers | None of those four | 13 calls, 6.1 to 6.4 µs | Rejected |

The last cures this bug, but a program can write only six bytes of an IPv4 socket's name in each call. A connection's two ends ask for two to six tickets, so that would add 11 to 34 µs to it.
It also has a wrong result of its own. A true `getsockname` that the same thread made between the question and the last piece got a piece of the ticket as its address.
The guest would have to hold signals off meanwhile, and seccomp filters would have to allow `bind`.

**Test.** `tests/bugs/sockets/tickets_refuse_negative_option_length.py`
