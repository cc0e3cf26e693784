# A killed writer's lost reset hung the next holder

**Found by.** A model, as tester. It is what the agent's probes left of that fault.

**How it showed.** A client was killed while its link lost packets. The server passed the socket on, left it to a child or called `setuid`, and the next read waited for ever.

**Cause.** The agent draws a lost reset again only while the socket has its slot and the process its session.

**Fix.** A guest that finds its peer's socket gone and its own still open turns keepalives on, and those go with the socket. The first comes after 4 s, so the agent's probe is earlier as a rule. A reset that a keepalive draws stays an error, where TCP gives an end of file.
We did not let the guest wait for the reset, since a close must wait for nobody. Nor does it reset the socket at once, since the peer's own reset is usually a moment away.

**Test.** `tests/bugs/passing/lost_reset_of_killed_writer_hangs_next_holder.py`
