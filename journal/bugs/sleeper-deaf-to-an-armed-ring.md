# A sleeper could miss a ring that it had failed to shut

A model, working as an independent tester of release 0.3.0, found it.

**How it showed.** It was found by reading, and has not been seen. A wait that hears only the kernel first disarms the
ring, and its callers ignored a failure.

**Cause.** The attempt fails if a record arrives just then, or if another thread keeps the turn for 20 ms. The ring then
stayed armed, and later bytes woke nobody.

**Fix.** The guest tries a few times, and then seals the rings, which needs no turn and cannot fail.

**Test.** None: the window is a few instructions wide.
