# A low descriptor limit reset a connection at a seccomp filter

**Found by.** A model, as an independent tester of release 0.3.0.

**How it showed.** A server with unread ring bytes set `RLIMIT_NOFILE` to 1 and installed a filter. It stalled for 5 s and read
`ECONNRESET`.

**Cause.** A hand-back needs two descriptors, and the guest did not see the limit fall.

**Fix.** The process leaves its rings and hands its unread bytes back before it lowers that limit below 4.

**Test.** `tests/bugs/sandboxes/low_descriptor_limit_resets_at_seccomp.py`.
