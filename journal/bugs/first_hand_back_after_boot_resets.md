# The first hand-back after a boot reset its connection

**Found by.** A model tester of release 0.4.0, which traced chance failures of `kernel.debian` on busy cores.

**How it showed.** Whichever case made the first hand-back failed, in 10 of 11 boots beside busy loops.

**Cause.** The guard's `notrack` rule makes Debian's kernel load `nft_ct`. A guest waits about 10 s for a hand-back that has begun, and then resets the connection.

**Fix.** Each worker begins by having the kernel check a guard's rules, in a batch that is never committed, as `nft --check` does. That loads their modules and changes no firewall.
No offer is examined before it has ended, so connections wait on TCP. It runs off the agent's loop, so commands and crash detection do not wait. A kernel without modules is not asked.

A module that an operator unloads afterwards is loaded by the next hand-back, as before.

**Test.** `tests/bugs/hand_back/first_hand_back_after_boot_resets.py` fails if a hand-back asks for any module at all.
