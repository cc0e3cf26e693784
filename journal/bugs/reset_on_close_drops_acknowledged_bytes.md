# A close with a reset dropped bytes that counted as acknowledged

**Found by.** A model, as an independent tester of [the recall](../recall.md). It is in no release.

**How it showed.** A server saw `SIOCOUTQ` at 0 and closed with a reset. On a link of 100 Mbit/s its client read 130,320 of 200,000 bytes, where TCP gives them all.

**Cause.** The close recalled the ring, and the reset dropped what the kernel had not yet transmitted.

**Fix.** A close that will send a reset recalls nothing. The reader takes the bytes from the ring, as after its writer's death, and then the error. Up to 1 KiB is still recalled, since that leaves at once and then reaches any holder.

**Test.** `tests/bugs/sockets/reset_on_close_drops_acknowledged_bytes.py`
