# A taker was suspected of misreading where 0.3.0 keeps saved bytes

**Found by.** A model, from the code. It is refuted.

**The suspicion.** A holder notes the address of its saved bytes in a mark. Release 0.3.0 counts pages there, and this one counts 128 bytes. A process that takes the socket
with `pidfd_getfd` would then copy from the wrong address.

**Finding.** The two releases use different fields, so neither sees the other's mark. The taker sees that bytes are unread and that it cannot get them, and its call
gives `EBUSY`. The holder keeps them. So after an upgrade a socket cannot be taken from a program of 0.3.0 until that has read its saved bytes.

**Test.** `tests/bugs/upgrades/taker_misreads_earlier_releases_copy.py`
