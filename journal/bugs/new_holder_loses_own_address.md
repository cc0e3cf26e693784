# A dead socket lost its own address when it changed hands

**Found by.** A model, as an independent tester, with a case that release 0.3.0 passes.

**How it showed.** A peer was killed on unread ring bytes, and the survivor then executed a program. That program's `getsockname` gave
0.0.0.0, where TCP gives the address that the connection had.

**Cause.** The guest resets a connection by disconnecting it, which clears the address, so it remembers the address. In 0.3.0 a parcel
carried that through `exec`. Since f864ccf a socket [gets a parcel](../changing-hands.md) only if a hand-back fails.

**Fix.** The guest also leaves the address in marks on the socket, and a guest that adopts a closed socket reads them. A wrapper would have
carried it too, but a program outside Nearwire would then get a Unix socket for the sake of a name.

**What is left.** The wildcard still goes to code outside Nearwire, to a holder that had the socket before another process reset it, and
to a new holder where a security module refuses marks.

**Test.** `tests/bugs/passing/new_holder_loses_own_address.py`, for `exec` and for passing.
