# A stream that a ring had put out of order ended cleanly

**Found by.** A model, by reading [what stayed silent](../unannounced-bytes.md).

**How it showed.** A program outside Nearwire took a server's socket and wrote B. The server wrote C to its ring, and the client read C before B had come.
If the run then ended before the client's next call, the client read CB and an end of file. That was so after a close, a shutdown, a write to TCP, a child's first call and a migration.

**Cause.** A recall compared the kernel's count with the run's only if the ring had unread bytes. The writer had a second check for empty rings, but only at a seal or a close, and only for a socket in a BPF map.

**Fix.** Every run ends by `channel::recall`, which now compares the counts for an empty ring too, and the second check is gone. Nobody else may send during a run, so a difference is always a third party's.
The model then showed two more ways, both behind that party's FIN, where no reader sees a reset. So the recall says in the slot that the FIN stands for one, and a reader goes on refusing the kernel's bytes after a seal, until the run is over.

**What it costs.** One `getsockopt` as a run ends with an empty ring. At a close it takes the place of a `recvmsg`. An outside write that nothing has overtaken now resets the connection in these cases too, as it did for a reader that was waiting.

**What is left.** The reader still [gets C before the error](outside_write_overtakes_busy_reader.md). It gets no error if the writer is killed while B is still in its kernel, since the reset drops B and nobody is left who can count it.

**Test.** `tests/bugs/passing/overtaken_bytes_end_cleanly.py`, and `tests/model/recall.pml` with `INTRUDER`.
