# A handed-back client connection keeps its port from other destinations

This was fixed by [the recall](../recall.md), and the rest of this entry is older. No socket is rebuilt or bound.

**Found by.** A model, as an independent tester.

**How it shows.** In a VM with few ports, `connect` gives `EADDRNOTAVAIL` after as many hand-backs of dialled connections within a minute.

**Cause.** A rebuild binds the socket to its port, and `connect` shares a bound port with no other destination, even in TIME_WAIT.

**Why it stays.** Only `IP_LOCAL_PORT_RANGE` could have `connect` choose that port by itself. It needs Linux 6.3, and nothing could then
[keep the port](hand_back_loses_its_port.md) in between. The default range needs some 470 such hand-backs a second to run out.

**Test.** `tests/bugs/passing/passed_connections_use_up_ports.py`.
