# Each reload put a kept port on rings for a moment

**Found by.** A model, as an independent tester.

**How it showed.** About half of the reloads hid 1 to 43 answers from the network, on a port that `agent tcp --port` kept on TCP. `tcp.first_exchange` lapsed likewise.

**Cause.** A new worker adopted the running programs before it had applied its policy. Adoption wrote the built-in list of ports over each mailbox's.

**Fix.** The policy is applied before the recovery.

**Test.** `tests/bugs/networks/reload_puts_kept_port_on_rings.py`
