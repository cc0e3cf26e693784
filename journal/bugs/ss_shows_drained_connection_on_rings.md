# `ss` shows a drained connection on rings

This bug is open. A model that was testing the system found it.

**How it showed.** A client's pooled connection was idle on rings. After `agent drain`, `status` had no connection on rings and the server's end was
on TCP, but `ss` gave the path `shm` for the client's end until its next request. The same followed `agent tcp`, a budget of 0, and the peer's
departure or removal. An operator who checks a switch with `ss` is told that it has not worked.

**Promise.** `ss` gives each connection's path.

**Cause.** `Explainer::gather_accounts` repeats the record that the program keeps of each socket. A program that sleeps outside its socket calls does
not notice the seal.

**A possible cure.** Show `shm` only if the agent holds a live lease for that socket.

**Test.** `tests/bugs/operator/ss_shows_drained_connection_on_rings.py`, which is expected to fail.
