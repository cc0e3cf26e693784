# A grandchild on an inherited epoll set hears nothing

A model found it while reviewing release 0.3.0.

**How it showed.** A set goes through `exec` to a program outside Nearwire, which leaves a child behind and exits. That
child waits on the set, and hears nothing of ring bytes on a socket that it does not hold.

**Cause.** The guest knows only the process that it gave the set to. Once that has gone or has closed the set, the
sockets return to rings.

**Fix.** At first such a set stayed on TCP for good. Now the guest [looks for its heirs](../finding-a-sets-heirs.md).

**Test.** `tests/bugs/sockets/grandchild_on_inherited_epoll_set_hears_nothing.py`.
It uses a connection that is made after the `exec`. A first version used an older one, and passed once a change
to hand-overs kept that connection from the fault. The bug itself had not gone.
