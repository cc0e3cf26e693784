# Tickets refuse a negative length of an option

This bug is open. Release 0.5.0 does not have it.

**Found by.** A model that made 23,760 calls of `getsockopt` with and without the programs, on Linux 7.3 and on Debian's 6.1. On both, 191 differed.

**How it shows.** An IPv6 option that is read with a negative length gives `EINVAL`, where the kernel alone answers. So does `NETLINK_LIST_MEMBERSHIPS` give `EFAULT` for a null buffer with a length of 1 to 3.
Both are a caller's mistakes that the kernel forgives. They apply to every process in the cgroup, which is the whole machine by default.

**Why it stays.** Both checks are in the kernel's code around the program, so no program can change them. The only cure is another way to ask for [a ticket](../birth.md), and that has not been tried.

**Test.** `tests/bugs/sockets/tickets_refuse_negative_option_length.py`
