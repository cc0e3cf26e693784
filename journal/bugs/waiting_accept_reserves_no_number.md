# A waiting accept reserves no number

**Found by.** A model, while fixing [a related fault](emfile_elsewhere_fails_blocked_accept.md).

**How it showed.** A thread took the last descriptors while another was blocked in `accept`, which gave `EMFILE` for the next client.

**Cause.** The kernel takes the number before it waits. The guest waits in `poll`, so that it hears the agent.

**Fix.** A thread that has waited for 10 ms claims a number. That costs nothing until the program comes within 32 of its limit. The guest then keeps one of the highest numbers
for each claim, and frees it just before the `accept`.

**What remains.** Another thread can take the number in the few microseconds between the two.

**Test.** `tests/bugs/descriptors/waiting_accept_reserves_no_number.py`.
