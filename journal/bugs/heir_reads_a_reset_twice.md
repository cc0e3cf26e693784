# An heir read a reset twice, or lost its socket's name

It was the price of [a cure for a false end of file](taken_reset_hides_killed_writers_bytes.md), and release 0.5.0 does not have it.

**Found by.** The generated sequences. The second form failed 2 of 48 runs of `differential.sequences` on busy cores.

**How it showed.** A parent exits or is killed with ring bytes unread, and its child reads them once they are recalled. A reset later fails the child's write.

- Its next read failed too, where TCP gives 0.
- If it then passed the socket on, or set a low-water mark, its guest disconnected the socket. Reads then gave `ENOTCONN`.

**Cause.** The mark that says that a ring may have bytes stayed on the socket, since nobody that had the socket saw that recall end.

**Fix.** The mark is now a range with one byte for each position in the kernel's count of received bytes. It is set whole, by the same one call as before. Whoever leaves it behind on a sealed ring unlocks the part behind the ring's last byte. A holder with no slot asks whether the next position is still locked.
A new slot locks the whole range again, so no old position can be believed. A restore or a disconnect only lowers the count, which keeps the mark.

| What we did not do | Why not |
|---|---|
| Let any call that has failed count as the report | We built it. An heir's write took the reset, and its read gave a clean end in place of 13 stranded bytes |
| Remove the mark once the heir sees any recalled byte | A recall with no room sends only a part, and its writer may then be killed |
| Keep the position in a second mark | A later slot would have to remove it, which is a call for each connection |
| Have the agent come back once the recall is over | The heir may have a slot of its own by then, with the same marks |

**Test.** `tests/bugs/fork_and_exec/heir_reads_a_reset_twice.py`, and two fixed sequences of `differential.sequences`.
