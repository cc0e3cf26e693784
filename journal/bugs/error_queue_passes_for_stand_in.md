# The error queue passed for a stand-in error

**Found by.** A model, as an independent tester.

**How it showed.** A step of a long write took a reset, on a socket with an uncollected `MSG_ZEROCOPY` completion. The next program, outside Nearwire, read a clean end of file.

**Cause.** The guest took the completion's `POLLERR` for the error that it leaves in a reset's place.

**Fix.** On a socket that uses its error queue, that proves nothing, and the agent hands the reset back.

**Test.** `tests/bugs/sockets/error_queue_passes_for_stand_in.py`
