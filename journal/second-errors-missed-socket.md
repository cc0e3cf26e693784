# Why `chaos.second_errors` failed now and then

Its keepalive case failed once in CI, and that log was lost. We looped the case on overloaded cores, and it failed once in 419 runs: a writer's socket was still in `CLOSE_WAIT` after 30 s.
That run recorded no list of sockets. A copy with random pauses, and with some bytes sent by TCP, passed 99 times.

The test destroys the dead readers' sockets with `ss --kill`, so that the writers' keepalives draw resets. The readers have died a few tens of milliseconds before, and their FINs are acknowledged after a delay of 40 ms.
The kernel then replaces each socket with a smaller object. If that happens while `ss` is destroying the socket, the replacement survives, `ss` reports no error, and the keepalives are answered for a minute.

We showed that with no Nearwire. A program closed 300 connections and ran `ss --kill` as the acknowledgements came due. In 7 of 375 rounds a socket was left in `FIN-WAIT-2`.
That gives exactly the failure that we saw, though we did not catch a survivor in the test itself.

The test now repeats `ss --kill` until the readers' VM lists no socket. Its limits and comparisons are unchanged. If it waits in vain for "the errors" again, a writer has lost its keepalive, and the fault is the product's.
