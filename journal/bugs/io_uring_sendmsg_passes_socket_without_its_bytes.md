# A socket passed through io_uring lost its ring bytes

**Found by.** A model, as an independent tester of release 0.3.0.

**How it showed.** A server passed a connection by `IORING_OP_SENDMSG`. The worker never got the 1,000 bytes that were in the ring, and read
later ones and a clean end of file.

**Cause.** Every opcode up to a number counted as touching only its own descriptor, so the control message was never seen.

**Fix.** The harmless opcodes are listed. A message on a Unix socket or a registered file, sent or received, moves every socket of the
process to TCP. So does `IORING_OP_MADVISE`, which had the same mistake: it could drop the patched page of libc, after which reads went
round the rings.

**Test.** `tests/bugs/passing/io_uring_sendmsg_passes_socket_without_its_bytes.sh`, and the scenes `dropped_code` and
`other_message` in `tests/raw/uring.c`.
