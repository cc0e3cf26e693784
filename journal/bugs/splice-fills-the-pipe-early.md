# A splice filled its pipe early

A model, working as an independent tester of release 0.3.0, found it.

**How it showed.** A request of 64 KiB did not fit an empty pipe, so a server that splices it whole before it drains the
pipe hung.

**Cause.** Each ring record was one `write`, which leaves the rest of a page unused. TCP puts up to 32 KiB in one of the
pipe's slots.

**Fix.** A splice pins its socket to TCP, and is made unchanged once the kernel has all the bytes. Ring bytes that are
unread by then are saved, and reach the pipe by the kernel's own splice from a Unix socket, which never sleeps. See
../splice-goes-to-tcp.md.

**Test.** `tests/bugs/sockets/splice-fills-the-pipe-early.py`.
