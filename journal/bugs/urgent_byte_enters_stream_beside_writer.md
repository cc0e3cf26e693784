# An urgent byte entered the stream beside a writing thread

A model, working as an independent tester of release 0.4.0, found it.

**How it showed.** A client sent four bytes, an urgent byte and four more. A server that was writing from another thread read
all nine, though it had not set `SO_OOBINLINE`.

**Cause.** The guest holds that option while a sealed ring has unread bytes. The writer's turn put off its end, as in [the
exit beside a writer](exit_beside_writer_resets_clean_close.md), and the next read went to the kernel.

**Fix.** The read that takes the ring's last byte puts the options back before it or any other read reaches the kernel.

**Test.** `tests/bugs/sockets/urgent_byte_enters_stream_beside_writer.py`.
