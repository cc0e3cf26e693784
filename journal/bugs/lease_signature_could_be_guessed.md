# A lease's signature could be guessed

**Found by.** A model, by reading release 0.4.0's trust model. Nobody made the guess.

**Cause.** A new agent believes a slot's record if its signature is right, and that had 32 bits. The other end of a channel got one guess for each slot at each restart. A right one would make the `close` of another socket send a reset.

**Fix.** The signature has 64 bits.

**Cost.** A slot takes 16 more bytes, and a full channel two more pages.

**Test.** `Adoption.AllOfALeases64BitsOfProofCount`, in `tests/agent/adoption_test.cpp`.
