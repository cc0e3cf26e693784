# Pipes took a waiting accept's number

**Found by.** A model, which read it in the code and then showed it.

**How it showed.** A thread waited in `accept` while another made pipes until none was left. The next client gave `EMFILE`.

**Cause.** The guest took the result of `pipe` and `socketpair` for the new descriptor, so it did not see the program come near its limit.

**Fix.** It takes their second descriptor. It also counts the files that were open before the first socket.

**Test.** `tests/bugs/descriptors/pipes_take_waiting_accepts_number.py`
