# `ss` shows a drained connection on rings

A model that was testing the system found it.

**How it showed.** A client's pooled connection was idle on rings. After `agent drain`, `status` had no connection on rings and the server's end was
on TCP, but `ss` gave the path `shm` for the client's end until its next request. The same followed `agent tcp`, a budget of 0, and the peer's
departure or removal. An operator who checks a switch with `ss` is told that it has not worked.

**Promise.** `ss` gives each connection's path.

**Cause.** `ss` repeated the record that the program keeps of each socket. A program that sleeps outside its socket calls does not notice the seal.

**Fix.** `ss` gives `shm` only if the agent also holds a live lease for the socket. Otherwise the reason is the operator's switch or the peer's
departure where one applies, and `little_traffic` where none does.

**Cost.** Each listing walks the host's channels and the VM's leases. After a budget of 0, an idle end says `little_traffic` until it is offered again.
An end whose slot was sealed by the peer's program, in a channel that stays open, still says `shm` until its next call. The running totals are
counted as before.

**Test.** `tests/bugs/monitoring/ss_shows_drained_connection_on_rings.py`.
