# A new holder during a splice reset the connection

A model, working as an independent tester of release 0.3.0, found it.

**How it showed.** A process took a socket while another was splicing from its ring. The connection was reset, and its
unread bytes were lost.

**Cause.** The bytes entered the pipe before they were claimed in the ring, so both holders had them.

**Fix.** A splice pins its socket to TCP, and is made unchanged once the kernel has all the bytes. Ring bytes that are
unread by then are saved, and reach the pipe by the kernel's own splice from a Unix socket, which never sleeps. See
../splice-goes-to-tcp.md. Saved bytes are read by one holder at a time.

**Test.** `tests/bugs/passing/splice_and_new_holder_resets.py`.
