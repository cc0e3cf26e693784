# The witness could cut a clean exit's tail

A model wrote this script for [the witness](../the-witness.md). It has never been seen to go wrong.

**The risk.** A VM that has only exited looks crashed to its host if it drops pings while its reader is silent. A reset would then overtake the last bytes or the FIN.
So the host counts the packets that reach the VM's links, before any firewall sees them.

**Test.** `tests/bugs/crashes/witness_cuts_paused_readers_tail.py`.
