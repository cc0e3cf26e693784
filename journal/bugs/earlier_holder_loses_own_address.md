# A holder outside Nearwire loses the socket's own address

This was fixed by [the recall](../recall.md), and the rest of this entry is older. The recalled bytes draw a real reset, so the guest does not disconnect the socket.

**Found by.** A model, while writing the manual of an earlier release.

**How it showed.** After a peer's death on unread ring bytes, `getsockname` gives the wildcard.

**Cause.** Only a disconnect puts a reset into the kernel's socket without the agent, and it clears an address that was not bound.

**Fix.** A guest answers from marks, and now looks for them if it held the socket before the reset too. For any other program the bug is
open. Binding the socket again would hold its port, fails where a listener or another connection has that, and would change a later
`connect`. Without the disconnect, such a holder would read a false end of file.

**Test.** `tests/bugs/passing/earlier_holder_loses_own_address.py` shows what is open. The earlier guest was only read:
`Death.LeavesAnEarlierChildTheSurvivorsAddress` passes without the change too, since a fork has the peer send a real reset.
