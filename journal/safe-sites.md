# Patching only what is shown to be safe

## The problem

The rewriter assumed that flags are dead after a `syscall`, that only direct jumps land beside one, and that nobody else patches a
function's first byte. Testers broke each assumption, twice with lost bytes.

## The rule

A site is patched only if its file shows all three. Otherwise it is left, and if its call matters the process stays on TCP. Saving the flags
instead would need a stack on paths that have none, and a new case at each instruction that a signal can interrupt.

## What we tried

We compared the old search with the new on 3,701 programs and libraries, which have 8,604 sites.

| Attempt | Result |
|---|---|
| Every aligned word of every loaded segment is an address | **It took a static glibc program off rings.** A table of Unicode's mathematical letters, U+1D400 to U+1D7FF, covered a `futex` call of a position-independent file byte by byte |
| In such a file, only relocations and symbols, and writable sections if it has RELR | Chosen. No site that matters lost its room in any of the files |
| One group of flags, with `inc` and `dec` as writers | Wrong on paper: they keep the carry. There are two groups, and both sides of a branch are followed |
| A limit of 96 instructions on that walk | An existing test with 300 `nop`s failed it. Only branches count now |
| Keep a function's first instruction, and move the `syscall` instead | Right, but glibc 2.36's `read` would then block in a stub, where gdb and perf have no unwind table |
| A short jump in a room of two bytes, to a long one in the padding after a `ret` | Chosen for such sites. It adds one jump to `read` in a process with one thread |

`rt_sigreturn`, Go's `sched_yield` and a few calls like `getuid` lost their rooms. The guest needs none of them.

## What it costs

A first search takes 6 ms for glibc, against 2.3, and 29 ms for Caddy, against 3.8. Later starts read the saved list.
About 40 short calls of glibc 2.36, such as `shutdown` and `listen`, are now made in a stub, so a profiler does not see their callers. A
libc that begins functions with `endbr64` has no such cost.

These now stay on TCP: a program with live flags at a call that matters, as Rust's rustix can have; one with a `syscall` in a file that is
unreadable, replaced since its start, or without section headers; and one with `wrfsbase`, or `wrgsbase` under the loader.

## What is still unseen

A jump to an address that code has searched for or has [computed far from the jump](bugs/summed_jump_to_a_call_skips_ring_bytes.md), and probes in the middle of a function.

## Tests that changed

- `first_socket_in_handler` in `tests/raw/surroundings.c` took the address of an instruction that it wants moved. That now keeps it in place, so the test adds an offset at run time instead.
- `tests/raw/missed_calls.cpp` recognises the short jump to padding as a redirection.
- `test_an_inherited_connection_is_taken_up_only_once_it_is_busy` expects TCP, since a socket that has changed hands stays there.
- `madvise_leaves_old_data_after_dlclose.sh` gained a loop that makes it fail every time on 0.3.0.

## Reference: which instructions are redirected

These are the present rules in full. The manual has the common cases.

A `syscall` is redirected only if all of these hold.

- Its file can be read and has section headers, and the code in memory is the same, with no breakpoint.
- The code after it sets the arithmetic flags before it reads them, since the jump's way does not keep them.
- There is room for a jump in which nothing lands: no branch, case of a switch, symbol or stored address. The room may be the `syscall` alone, if its routine has padding or other instructions to spare nearby.
- Each indirect jump of its function uses a plain pointer, or a table of cases that the search reads. A computed `goto` does neither, nor
  does a position-independent switch that reaches its table by a 64-bit distance, as in the larger code models.
- No other code adds to an address in that function and jumps there.
- The room leaves each function's first instruction in place, so uprobes on functions work.

No search can foresee an address that distant code computes. So a site in a program's own code is *exposed*: its `syscall` moves too,
and any jump into its room faults and is sent on to the right instruction. That covers every file except a shared libc, a linker and a Go program.
In a static program it covers each function whose address the file names. Calls that the search knows for `futex`, `munmap`, an exit or
a signal's return are left as they are. An exposed site that cannot be made safe in that way is left too, and keeps its process on TCP.
