# Beside any socket map, a hand-back needed the first cgroup2 mount

**Found by.** A model, by chance: a command got a reset in 6 of 8 restored containers, while another test had a socket map.

**How it showed.** On a kernel that refuses BPF iterators, any socket map on the machine makes a hand-back look at the socket's cgroup.
If the agent's first cgroup2 mount was covered by another mount, or it had none, every hand-back failed. Release 0.4.0 did not look.

**Fix.** A mount counts only if `statfs` finds cgroup2 there. With none, the agent knows of no hook and goes on.
A hook that it so misses costs the connection with an error, as the refusal did.

**Test.** `tests/bugs/hand_back/hand_back_needs_cgroup2_beside_any_map.py`
