# A slow reader with the largest buffer, or with saved bytes, opened no window

**Found by.** A model.

**How it showed.** The writer's `TCP_USER_TIMEOUT` of 3 s ended a connection whose reader took 128 to 320 KB/s.

**Cause.** The reader grew its buffer only by `SO_RCVLOWAT`, and only while it read a ring.

**Fix.** See [showing progress](../showing-progress.md). A holder that is killed while the mark is raised would leave it to the others, so the read of the last saved byte puts it back.

**Test.** `tests/bugs/sockets/slow_reader_cannot_open_its_window.py`.
