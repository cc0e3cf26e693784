# A grandchild on an inherited epoll set hears nothing

A model found it while reviewing release 0.3.0.

**How it showed.** A set goes through `exec` to a program outside Nearwire, which leaves a child behind and exits. That
child waits on the set, and hears nothing of ring bytes on a socket that it does not hold.

**Cause.** The guest knows only the process that it gave the set to. Once that has gone or has closed the set, the
sockets return to rings.

**Fix.** A program that ends before it is seen without the set leaves that set on TCP for good, since the kernel does not
say who holds one. That costs the rings of a server that calls `system` with an inheritable set. Erlang's helper closes
the set and lives on, so Erlang keeps its rings, and [one case](child_of_an_heir_that_closed_its_set_hears_nothing.md)
stays open. We also weighed a pipe that goes with the set, whose hang-up would tell that every heir has gone. Programs
would see that descriptor, and could close it alone.

**Test.** `tests/bugs/epoll/grandchild_on_inherited_epoll_set_hears_nothing.py`.
It uses a connection that is made after the `exec`. A first version used an older one, and passed once a change
to hand-overs kept that connection from the fault. The bug itself had not gone.
