# A holder can use a hand-back's repair mode

**Found by.** A model, by reading. [The trust model](../../docs/tenants.md#trust-model) admits it.

**How it shows.** While the agent rebuilds a socket, another holder's `TCP_REPAIR_QUEUE` succeeds. At any other time it gives `EPERM`.

**Cause.** Repair mode belongs to the socket, and only that mode can put bytes in front of its queue.

**Attempts.** None was built. The agent would have to stop every holder, and it cannot find a descriptor that is in flight. `TakeOver.AHolderGainsNothingFromRepairMode` checks what limits the harm:
no packet gets out, and a socket that has been moved to another port is made deaf.

**Test.** None. The fault and its script [went with the hand-back](../recall-tests-of-hands.md).
