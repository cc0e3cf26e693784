# A killed vfork child left a socket in its channel's list

**Found by.** A model read it in the code, after a tester's random kills had reset connections. Another showed it.

**How it showed.** After a child was killed, another connection of its parent's was reset as a third took a slot.

**Cause.** The socket forgot its slot before the channel forgot the socket. The parent saw no slot, and so did not finish that step. The slot's next tenant
then looked like a forgery, which resets the listed socket.

**Fix.** A socket leaves the channel's list first.

**Test.** `tests/bugs/fork_and_exec/killed_spawn_leaves_stale_slot.py`. With the fix taken out it failed 3 times in 3.
