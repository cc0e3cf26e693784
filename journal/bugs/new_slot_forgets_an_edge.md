# A socket that took a new slot forgot an edge of its old one

**Found by.** `differential.sequences`, in two of the six sequences that failed it about one run in eight.

**How it showed.** An edge-triggered watch gave no event for bytes that had come by ring. A program that waits for that edge hangs.
With the sequence replayed on two busy cores, it failed within the first 30 tries.

**Cause.** A watch compares its own count of arrivals with the tail of its socket's ring. One write could leave a sealed slot and claim another, before the watches had been told of either.
They then saw a tail of 0, and took the kernel's edge for the recalled bytes as the echo of one that they had already given. My first guess, a recall that was still in flight, was wrong: a trace showed the second slot.

**Fix.** A socket seeks no slot until its watches have heard that it left the last one. Making the count run on across slots would also do, but would touch one more cache line in each wait.

**Test.** Two of `rare_sequences` in `tests/differential/sequences/generate.cpp`, which each shard runs first. Each then passed 1,000 replays by `NEARWIRE_REPLAY`.
