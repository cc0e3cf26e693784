# An unreported death gives no error if the next owner has a firewall

A model found it, by checking a test that had been changed. It is open, and release 0.3.0 has it too.

**Cause.** The old VM's agent never reports the death, so the new VM may be the same one, registered anew. Its firewall drops
the challenges.

**Why it stays.** Its agent does miss the socket, but [a miss with no death on record](query_resets_sandboxed_peer.md) has reset
sound connections. The error comes once the death is reported.

**Test.** `tests/bugs/fleet/unreported_death_behind_firewalled_owner_hangs_reader.py` shows it, and is marked as open.
