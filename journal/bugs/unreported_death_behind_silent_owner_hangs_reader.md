# An unreported death gives no error if the next owner answers nothing

A model showed it, as what is left of [the same with a firewall](unreported_death_behind_firewalled_owner_hangs_reader.md). It is open, and release 0.3.0 has it too.

**Cause.** No host has reported a death, and nothing comes from the address. All that is known is that the new VM's agent misses the socket.

**Why it stays.** [A miss alone](query_resets_sandboxed_peer.md) has reset sound connections, and a living peer that is paused is as silent. `--pid` or `vm remove --crashed` avoids it.

**Test.** `tests/bugs/crashes/unreported_death_behind_silent_owner_hangs_reader.py` shows it, and is marked as open.
