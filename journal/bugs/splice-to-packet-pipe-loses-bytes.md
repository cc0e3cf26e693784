# A splice into a packet pipe lost bytes

A model, working as an independent tester of release 0.3.0, found it.

**How it showed.** Bytes spliced from a ring into a pipe with `O_DIRECT` were dropped by short reads, with no error.

**Cause.** The guest filled the pipe with `write`, which makes packets there. A splice makes none.

**Fix.** A splice pins its socket to TCP, and is made unchanged once the kernel has all the bytes. Ring bytes that are
unread by then are saved, and reach the pipe by the kernel's own splice from a Unix socket, which never sleeps. See
../splice-goes-to-tcp.md.

**Test.** `tests/bugs/sockets/splice-to-packet-pipe-loses-bytes.py`.
