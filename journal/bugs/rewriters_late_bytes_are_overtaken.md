# A ring overtook a rewriter's bytes that had arrived unnoticed

**Found by.** A model, while fixing [the first form of this bug](rewriters_bytes_are_overtaken.md).

**How it showed.** `neck` arrived after the reader had opened its ring, and while it made no call. The writer then sent `body`, and the reader got `bodyneck`.

**Cause.** An acknowledgement shows that bytes have arrived, and not that they were read.

**Fix.** The second and third checks of that entry.

**Test.** `tests/bugs/networks/rewriters_late_bytes_are_overtaken.py`
