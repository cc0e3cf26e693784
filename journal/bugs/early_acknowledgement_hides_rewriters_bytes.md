# A rewriter's own acknowledgement hides the bytes that it holds

**Found by.** A model, while fixing [the ring's overtaking of a rewriter's bytes](rewriters_bytes_are_overtaken.md).

**How it shows.** A relay adds four bytes to a stream. It holds the writer's last four back, and acknowledges them in the reader's name. The writer's next bytes go by ring, and are read first.

**Cause.** All that was written is acknowledged, and the reader's kernel has had exactly as many bytes. So no question to either socket shows the relay.

**Attempts.** That entry's three checks were built. They reset the connection if the held bytes arrive before the ring is read, and miss them otherwise.

**Fix.** The two ends [compare their last bytes](rewriters_late_bytes_follow_ended_run.md).

**Test.** `tests/bugs/networks/early_acknowledgement_hides_rewriters_bytes.py`
