# A writer waited too long for a steady reader

**Found by.** A model.

**How it showed.** nginx's `send_timeout` cut off clients that read at 400 kB/s, which TCP served.

**Cause.** Rings had grown the send buffer, and the kernel wakes a writer only when a third of that is free.

**Fix.** See [showing progress](../showing-progress.md).

**Open again.** Since [the recall](../recall.md) a reader lends no room. The send buffer grows with the ring's bursts, and stays large when the reader slows down.

**Test.** `tests/bugs/sockets/writer_waits_long_for_steady_reader.py`.
