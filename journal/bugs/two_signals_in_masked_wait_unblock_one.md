# Two signals in a masked wait leave one unblocked

**Found by.** A model, as a tester of the fixes for held signals. The build before those fixes has it too.

**How it shows.** A program blocks some signals, and lets them in only during `ppoll`, `pselect` or `epoll_pwait`. Three threads each sent it
one of them again and again. Within seconds a call returned with one missing from the mask, so its handler could run anywhere.

**Cause.** `on_signal` in `src/guest/sys/signals.cpp` knows that it has interrupted itself only at its first instruction, or while `is_sorting` is set.
If the second signal comes anywhere else in that handler, `hold` takes the wait's mask for the program's own. It puts the signal in `to_unblock`.

**Fix.** The handler's first instruction puts a mark in a vector register. The kernel takes that away in the same step in which it restores the mask, so a second signal's context shows the nesting exactly.
Blocking all signals in the handler would have lost the wait's own mask, under which the program's handler must run.

**Test.** `tests/bugs/signals/two_signals_in_masked_wait_unblock_one.py`
