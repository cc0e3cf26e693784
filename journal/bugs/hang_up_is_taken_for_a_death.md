# A hang-up was taken for a death

**Found by.** A model, as tester. Release 0.5.0 does not have it.

**How it showed.** A reader that called `setuid` after its writer's kill read 455 bytes of 440, and then a clean end. One that came near its limit on descriptors and half-closed never got its bytes.

**Cause.** Both make the guest end its session, which the agent took for a death. It then found the living reader as its own heir and refilled its socket, or took the half-close for the dead reader's FIN.

**Fix.** A death needs the kernel's word, and a run is recalled even behind a FIN. [The decision](../proof-of-a-death.md) has the options.

**Test.** `tests/bugs/sockets/hang_up_is_taken_for_a_death.py`
