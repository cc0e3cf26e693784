# A seed beside a block with unread bytes corrupted them

**Found by.** A model, as an independent tester.

**How it showed.** On a host with a small budget or hundreds of channels, a reader paused for 25 s on unread bytes. It then got zeros, or another
connection's bytes, and a clean end of file.

**Cause.** An idle pool gives up its free blocks and gets a seed, the first page of block 0. The rest of the code takes a seed for all that its
pool has, but it was also given to a pool that had kept a block for its unread bytes. A block with just its first page free then counted as an
empty seed, and was punched out. Or growth forgot the seed, and later granted block 0 whole while its first chunks were in use.

**Fix.** Only a pool with no block gets a seed.

**Test.** `tests/bugs/memory/seed_beside_unread_block_corrupts_bytes.py` shows both.
