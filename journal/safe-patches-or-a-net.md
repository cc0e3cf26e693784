# Safe patches, or a net behind them

## The problem

Six scripts lost bytes or made a wrong call, because a patch was not safe or a call went round every patch. Two had a [computed jump](bugs/distant_sum_in_large_program_goes_astray.md) into a patch, and two a
[copy](bugs/copy_without_its_padding_goes_astray.md) of one. In the others a program [borrowed a `syscall`](bugs/close_by_jump_behind_mask_is_missed.md) of libc's, or [wrote its own](bugs/unseen_read_skips_bytes_without_backstop.md).
There are two general cures. The kernel can catch what is not patched, or what cannot be patched safely can stay on TCP. We built both, and kept the one that costs ordinary users less.

## The net

With Syscall User Dispatch the kernel takes calls only from one range of addresses, and sends `SIGSYS` for any other. [The trial](alternatives/user-dispatch/README.md) patches only libc and the linker, and puts their stubs inside the library.
For a static program at a fixed address, the range reaches from the stubs up to the loader. These results are from Linux 7.3, and from 6.1 for CRIU and the borrowed call.

| Check | With the net | Without |
|---|---|---|
| The five scripts other than the early copy | All pass | All fail on 0.5.0 |
| Twelve builds of Go, two of them under migration, and three tests of the JVM | Pass, on rings. Only the static builds at a fixed address had the net | Pass |
| The lab's migration of a stream and of sleeping programs, and a move by CRIU | Pass, but only because a departure lifts the net for good | Pass |
| gdb finds the caller of a blocked `read`, in six settings | **None** | All |
| perf finds the caller of a sample in the guest | **0 of 958** | Over 90% |
| gdb runs a program that uses OpenMP | **Stops with `SIGSYS`** at libgomp's first `futex` | Runs |
| strace of that program | Ten lines of `SIGSYS` | None |
| The test of signals and cancellation with glibc 2.17 and 2.41 | **Fails with one, and hung with the other** until we ended it | Passes |

One static program also had only 84% of its bytes on rings, where the test asks for 90%. The machine was overloaded and that build had no net, so we count it against neither.

The failures are not the trial's roughness. The kernel allows one range, so every `syscall` of libc's must be made in a stub, where no unwind table names its caller. glibc 2.41 also cancels a thread only at its own `syscall`.
If the range takes in libc, a borrowed call passes again. And whatever the net catches is a signal, at which gdb stops. After the first migration there would be no net at all, unless each thread were made to put it back.

## Safe patches

We ran each search over 4,440 programs and libraries, of which 181 have a site.

| Rule for an exposed site | Who loses rings |
|---|---|
| Every byte of the distance is a trap, or else TCP. Tried before | Static programs, and any that maps 1 GB beside libgomp |
| No jump covers the start of a second instruction, or else TCP | tcmalloc, liburing, Chromium, Scudo and every Free Pascal program |
| The search picks the room with the fewest starts, and only those bytes are traps, or else TCP. With gates only below the code and no trap of two bytes | Every static glibc program at a fixed address. Its thread's exit has a start at the jump's last byte |
| The same, with that trap, and with gates beside the stubs or 1.8 GB up as last resorts. **Chosen** | The two shared builds of LLVM 14's Scudo, by the rule on padding below |

Our wrong guess was that compiled code nearly always has an instruction of five bytes before its `syscall`. In a loop that retries, the number waits in a register, and a branch lands on the two-byte move.

A trap in a low byte of the distance leaves a gate almost any place. So a site that needs one finds it beside its stub, however the program has filled the space below. A fixed mapping or a growing heap moves the gates in its way.

A short jump now stays within its routine, so a copy of the routine has the long one too. That leaves one conflict. With two bytes of room and only padding behind the routine, a short jump fails a copy, and a long one
[fails a breakpoint](bugs/breakpoint_after_exposed_call_crashes.md) that worked before. Such a site is left alone. It also made a few calls move into their stubs: four in musl 1.2.3, and `_exit` in glibc 2.41.

## What it comes to

| Script | Outcome |
|---|---|
| The two distant sums | Cured by construction: a landing finds a trap, or the site is not patched |
| A copy without its padding | Cured for short jumps. [A long jump that ends in padding](bugs/copy_that_ends_inside_a_jump_goes_astray.md) remains |
| An early copy of libc's code | Open under both. The net patches libc too, since a caught call costs a dozen ring writes |
| A borrowed call behind a mask, and a call in a generator's memory | Open. The net is the only cure that we know within the process, and it costs every user their debugger's and profiler's stacks |

Nothing was deleted. The gates stay, and the lists of generators and the backstop could have gone only with the net.
