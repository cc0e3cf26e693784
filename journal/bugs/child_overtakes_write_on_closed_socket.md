# A child overtook its parent's write on a closed socket

**Found by.** A model had read it in the code, and another showed it.

**How it showed.** A parent closed a socket under a thread's blocked write. Its child wrote after that write had returned, and the
child's bytes arrived first.

**Cause.** The kernel keeps the socket for the write, but the close takes the parent's mark off it. The child thought itself alone, and
read the count of bytes sent while the write could still add to it.

**Fix.** A socket with relatives that is closed under another thread's call stays on TCP in all of them, unless the guest keeps a
marked copy for that call.

**Test.** `tests/bugs/fork_and_exec/child_overtakes_write_on_closed_socket.py`.
