# getsockopt showed Nearwire's own linger

**Found by.** A model, which read it in the code.

**How it showed.** One thread asked for `SO_LINGER` while another read the last unread byte, and 10 answers for 40 sockets were `{1, 0}`.

**Cause.** The guest hid its value only while bytes were unread. The options are put back a moment after the last is read.

**Fix.** The answer comes from one function under the process's lock, which asks the kernel only once the program's values are back.

**Test.** `tests/bugs/sockets/getsockopt_shows_nearwires_linger.py`.
