# A non-blocking splice slept on its own pipe

A model, working as an independent tester of release 0.3.0, found it.

**How it showed.** A relay slept for ever in a splice that had `SPLICE_F_NONBLOCK`.

**Cause.** The guest counted the pipe's free pages once, and the kernel's splice took some of them within the same call.

**Fix.** A splice pins its socket to TCP, and is made unchanged once the kernel has all the bytes. Ring bytes that are
unread by then are saved, and reach the pipe by the kernel's own splice from a Unix socket, which never sleeps. See
../splice-goes-to-tcp.md.

**Test.** `tests/bugs/sockets/splice-sleeps-on-its-own-pipe.py`.
