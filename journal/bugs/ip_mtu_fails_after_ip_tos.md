# IP_MTU gave ENOTCONN after IP_TOS

**Found by.** A model, as an independent tester of release 0.3.0, left it as a lead.

**How it showed.** The option failed for as long as the connection was on rings.

**Cause.** `IP_TOS` drops the socket's route, and only a packet finds it again.

**Fix.** The guest answers from `TCP_INFO`.

**Test.** `KernelsSocket.ThePathsSizeIsKnownAgainAfterTheRouteWasDropped`.
