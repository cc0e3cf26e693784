# A hand-back kept a server's next worker from binding

**Found by.** A model, as an independent tester of [the fix for a lost port](hand_back_loses_its_port.md). No release has it.

**How it showed.** While an accepted socket was handed back, a `bind` with `SO_REUSEPORT` to its listener's port gave `EADDRINUSE`.

**Cause.** The socket by which the agent keeps the port lacked that option.

**Fix.** It is now like the socket that it stands for.

**Test.** `tests/bugs/hand_back/hand_back_keeps_server_from_binding.py`.
