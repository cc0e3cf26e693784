# The witness cut the last bytes of a reader that was cut off

A model found it as what was left of [a fix](witness_cuts_tail_of_vm_it_cannot_ping.md), before any release had the witness. Release 0.5.0 passes the script.

**How it showed.** A server on a macvlan link exited cleanly while its reader, outside Nearwire, was cut off for 1.6 s. The reader got `ECONNRESET` in place of the last bytes.

**Cause.** The VM got no packet for 1.1 s, from its host or its partner. That is just how a crashed VM with a carrier looks.

**Fix.** While a VM has a carrier, its host sends no reset that a partner could take before it has every byte.

**Cost.** If such a VM has really crashed, that partner gets its error only from its own agent, and one outside Nearwire gets none. Both were so in 0.5.0. We prefer that to a lost byte.

**Test.** `tests/bugs/crashes/witness_cuts_tail_in_outsiders_cut.py`
