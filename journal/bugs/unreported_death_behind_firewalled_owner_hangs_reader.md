# An unreported death gives no error if the next owner has a firewall

A model found it, by checking a test that had been changed. Release 0.3.0 has it too.

**Cause.** The old VM's agent never reports the death, so the new VM may be the same one, registered anew. Its firewall drops
the challenges.

**Fix.** Its agent does miss the socket. [A miss alone](query_resets_sandboxed_peer.md) has reset sound connections, so three more things must hold for 1.1 s:
the socket is older than the new owner, it answers no keepalive or plea, and the address answers pings or other connections. A pause or a cut fails the last.
The same now ends a socket whose peer was reset in a partition. An owner that drops pings too still gives no error.

**Test.** `tests/bugs/networks/unreported_death_behind_firewalled_owner_hangs_reader.py`

**A later delay.** On a machine that was making many namespaces, this error took up to 2.5 s. Each reply that reported a miss listed the VM's links three times, which waits for a lock of the whole machine's. It also read conntrack's whole table, which took 30 to 400 ms, and the pings began only after the first reply. They now begin with the first query, a repeated query needs no new reading, and one look serves for 2 s while the VM goes on sending. No script forces that delay.
