# A repeated probe turned a clean close into an error

**Found by.** A model tester, before release 0.5.0. No release had it.

**How it showed.** A server whose VM had a routing rule passed a socket on. Its client closed at once, and was cut off until its kernel had forgotten the connection. The server's socket then showed `EPIPE`, where TCP shows no error.

**Cause.** With such a rule the agent prompts the socket, and so takes nothing in the first 0.3 s for an answer. It went on probing after the FIN, and drew a reset.

**Fix.** The repeats end once the socket has its peer's FIN and nothing to send. Such a socket gets no first probe either.

**Test.** `tests/bugs/hand_back/repeated_probe_turns_clean_close_into_error.py`
