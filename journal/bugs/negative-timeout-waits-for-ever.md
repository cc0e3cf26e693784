# A negative timeout waited for ever

A model, working as an independent tester of release 0.3.0, found it.

**How it showed.** With a negative `SO_RCVTIMEO`, `recv` blocked, where Linux gives `EAGAIN` at once. `SO_SNDTIMEO` had
the same fault.

**Cause.** The guest read the option back, and the kernel shows it as 0, which means no timeout.

**Fix.** The guest notes the sign when the option is set, and an accepted socket takes that from its listener. A
negative timeout that another process sets on a shared socket is still unseen.

**Test.** `tests/bugs/epoll/negative-timeout-waits-for-ever.py`. Also
`Reading.ANegativeTimeoutMeansNoWaitUntilItIsChanged`.
