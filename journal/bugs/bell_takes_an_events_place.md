# A bell took an event's place

**Found by.** The differential case `LowWater.HidesBytesInASetWithOtherEvents`, which failed in 28 runs of 900.

**How it showed.** Two descriptors were ready, and `epoll_wait` had room for two. It gave one, and the next wait gave the other.

**Cause.** The agent rings a bell after its recall. The kernel filled the array with that bell and one event, and the guest did not ask again once the program had an event, lest it come twice.

**A wrong guess.** We first blamed events of watches that were listed already. Asking again for those left 24 failures in 900.

**Fix.** The guest asks once more for as many events as there were bells, and merges any that comes twice. It does not in a shared set, or beside registrations with the same `data`. The case then passed 900 times of 900.

**Test.** That case.
