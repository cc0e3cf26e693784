# The guest overran a coroutine's stack

**Found by.** A model, reading the code of release 0.3.0.

**How it showed.** A `syscall` takes no stack, but a socket call took up to 16 KiB of the program's, and overwrote whatever lay below a
small one.

**Cause.** Only Go's threads had spare stacks.

**Fix.** All have. See [the entry on spare stacks](../spare-stacks.md).

**Test.** `test_a_coroutine_with_a_small_stack_has_nothing_below_it_overwritten` in `tests/raw/test_surroundings.py`
