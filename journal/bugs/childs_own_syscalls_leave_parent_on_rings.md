# A child's own calls left its parent on rings

**Found by.** A model, as an independent tester.

**How it showed.** A forked child stayed on TCP for its generated code, which copied and closed a socket. The child then read a clean end of file in place of 7 bytes.

**Cause.** The unseen `close` took the child's mark off the socket, so the parent took itself for the only holder.

**Fix.** A process that goes to TCP for calls that the guest cannot see disowns its shared sockets, as one that uses io_uring does. Only the kernel's count can then bring rings back.

**Test.** `tests/bugs/descriptors/childs_own_syscalls_leave_parent_on_rings.py`
