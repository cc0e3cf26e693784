# AppArmor kept containers on TCP

**Found by.** A model, as an independent tester of release 0.3.0.

**How it showed.** On Debian 12 as it is installed, the README's two Redis containers never used shared memory.

**Cause.** Podman's default profile refuses locks on sockets, and every socket needed a holder's mark before it got a slot.

**Fix.** A socket that was never shared needs no mark: see [the design](../changing-hands.md). Under that profile, one that a forked child
has held stays on TCP, and the kernel still logs some refused locks.

**Test.** `tests/bugs/sandboxes/apparmor_keeps_containers_on_tcp.py`.
