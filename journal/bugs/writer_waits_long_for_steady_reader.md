# A writer waited too long for a steady reader

**Found by.** A model.

**How it showed.** nginx's `send_timeout` cut off clients that read at 400 kB/s, which TCP served.

**Cause.** Rings had grown the send buffer, and the kernel wakes a writer only when a third of that is free.

**Fix.** See [showing progress](../showing-progress.md).

**With the recall.** [The recall](../recall.md) dropped that fix, and the longest waits rose to between 3.2 and 5 s. Early room and the reader's sign are back, in 60 lines of the 300. The waits are 0.4 to 0.8 s in seven runs.
The reader lends no room, since no ring bytes lie before the kernel's queue any more.

**Test.** `tests/bugs/sockets/writer_waits_long_for_steady_reader.py`.
