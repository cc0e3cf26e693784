# A crash dropped a request that its reader had peeked at

**Found by.** A model, as tester of the record.

**How it showed.** A reader's VM was paused, and the writer's crashed meanwhile. The reader got `ECONNRESET` and never the request. One crash of a VM with 24 workers did the same with no pause, on up to 8 connections.

**Cause.** The agent recalled the ring into a link that carried nothing, and the reader freed the bytes all the same.

**Fix.** [The reader keeps them until its own kernel has them](../keeping-recalled-bytes.md).

**Options that failed.** The agent waited 400 ms for an ended VM's processes to die before it recalled their rings. That covers neither a slow death nor a pause.

**Test.** `tests/bugs/crashes/crash_drops_recalled_bytes.py`.
