# A clean EOF on a socket that had been handed back and forked

**Found by.** A model, as an independent tester of release 0.3.0.

**How it showed.** The peer died on unread bytes, and a reset came in behind its FIN. With over a page in its queue, the client read a clean
EOF.

**Cause.** The probe for an error that a FIN hides cannot tell with a page or more unread. For a shared socket that had been rebuilt, the
guest guessed that there was none.

**Fix.** The guess is gone: when the probe cannot tell, the guest reports the reset itself. A socket that was passed also no longer returns
to rings.

**Test.** `tests/bugs/hand_back/false_eof_on_rebuilt_shared_socket.py`. It now demands unread ring bytes at the pass, and no longer a return to
rings after it.
