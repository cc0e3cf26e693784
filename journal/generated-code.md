# System calls in generated code

## The problem

Code that a program writes at run time is never patched, so its `read` goes straight to the kernel, past the ring. That was a documented
limit, and it loses bytes with no error.

## Options

| Option | Verdict |
|---|---|
| Syscall User Dispatch | It adds about 50 ns to every call, is not inherited by threads, and kills a thread that has SIGSYS blocked. It exempts one range of addresses, while libraries and generated code lie mixed |
| A seccomp filter that traps by address | It needs `no_new_privs`, and outlives `exec` |
| TCP for all executable memory that is no file's | It takes the JVM, Node, PHP, nginx with `pcre_jit` and PostgreSQL's LLVM off rings |
| Exempt a process in which a known generator is loaded | Our first rule for the large runtimes, where any plugin could then lose bytes. It was always too wide for PCRE, which comes with libselinux, and for libffi: Python with `ctypes` and `mmap` is the usual way to run a hand-made `syscall` |
| **Exempt a generator only when it asks for the memory itself** | Chosen |

The caller is found by reading the rest of libc's wrapper, up to its `ret`, and following what that does to the stack. The same passes through any
other library that defines `mmap`, such as tcmalloc. The return address must follow a direct call, since libffi calls `mmap` for any script too,
through a register. We first took the first of twelve words on the stack that points into a generator. That would not do for a runtime, whose
old return addresses lie in any plugin's unset variables.

Memory that becomes executable and is not writable is searched then. Some compilers protect their whole area again after each change, so a
stretch of over 4 MiB means TCP.

Generators are known by a symbol that they export, and that is saved in their site lists. A model searched their source for the instruction's
name and bytes, and those of `sysenter` and `int 0x80`. It was a search, and no proof about bytes that a compiler copies from elsewhere.

| Generator | Source | Found |
|---|---|---|
| HotSpot | OpenJDK 17.0.19, `cpu/x86` and `os_cpu` | Its assembler has no such instruction. JVMCI installs any bytes that Java code gives it |
| V8 | Node 18.20.4: the x64 assembler, builtins, back end, regular expressions and WebAssembly | None. Later releases of V8 were not read |
| Erlang | OTP 25.2.3, `beam/jit` | AsmJit has the instruction, and Erlang never asks for it |
| PHP | 8.2.32's `opcache/jit`, and the IR library of later releases | Only in the disassembler's table |
| Ruby | 3.1.2's YJIT, and YJIT and ZJIT of Ruby 4 | None |
| LuaJIT | 2.1 and OpenResty's, the x64 emitter, callbacks and interpreter | None |
| PCRE | 8.39, 10.42 and a later SLJIT | None |
| libffi | 3.4.4 | Its trampoline is a `lea` and a `jmp` |

## Before the first trigger

Nobody has seen who mapped such code. PHP's compiler therefore pulls the trigger as it is loaded, and a JVM by the first library that it loads. Node and Erlang make a thread or an
epoll set first. PCRE's and libffi's memory is known by its allocator's chain of blocks, which must cover the whole mapping.

We rejected `mmap` as a trigger. Allocators and sanitizers call it before libc is ready, newer musl has no `mmap64` to pass the call to, and
some libraries patch its first bytes.

## What it costs

The first trigger reads `/proc/self/maps`. Runtimes that are not listed and keep writable code, such as .NET and PyPy, stay on TCP. So does
a program with text relocations. A runtime now goes to TCP if a plugin maps writable code or needs executable stacks.

Our first rule spared only the first thread's executable stack, and an existing test with threads failed. A mapping with `MAP_STACK`, and the
`mprotect` that follows it, are spared too.

## What remains

[The backstop](backstop.md) covers these where it is attached.

- A program that writes a `syscall` into a generator's memory or an executable stack. Nothing sees a store, short of the first two options above.
- [A call that is written into code through `/proc`](bugs/call_outside_the_searched_code_skips_ring_bytes.md).

## .NET

It had rings for a while, in the following way, and [lost them again](bugs/pypys_own_call_skips_ring_bytes.md).

It maps its code twice, once to write and once to run. Only the second view is executable, and libcoreclr asks for that itself, so the rule above needed only its name. It may do so before its
first thread, so loading it pulls the trigger.

A model read the runtime's own emitters in one version of the source: all of `stublinkerx86.cpp` and `thunktemplates.S`, the emitting functions of `cgenamd64.cpp`, and most of the stubs in
`virtualcallstubcpu.hpp`. Their only two-byte opcodes are moves and a conditional jump. For 8.0.15 and 10.0.0 it also searched the binaries. No `mov` in libcoreclr has a constant that holds
`syscall`, `sysenter` or `int 0x80`, and the compiler's table of instructions names neither of the first two. ReadyToRun images come from that same compiler, and are trusted unsearched.

A single-file program has the runtime inside it, and exports `g_dacTable` as libcoreclr does. We did not use that name. The same file holds the wrapper through which managed code calls `mmap`, which would
then pass for the runtime's. Such programs depend on [the backstop](backstop.md).

## Reference: generated code

These are the present rules in full. The manual has the common cases.

Such code is never redirected, so Nearwire keeps its process on TCP unless it can tell that there is no `syscall` in it.
Under [the backstop](backstop.md#reference-attaching-the-backstop), the memory that Ruby's YJIT maps at its start costs no rings.

| Executable memory | The process keeps its rings |
|---|---|
| What HotSpot, V8, Erlang, PHP, Ruby, LuaJIT, PCRE, libffi or JNA maps for itself | Yes, since they emit no `syscall`. That does not cover their plugins, a file that takes memory from libffi and makes no closure (except under the backstop), nor Ruby 3.1 with `--yjit` unless `NEARWIRE_FRONT_END` is `raw` |
| Threads' stacks | Yes, unless a library that is loaded later makes them executable |
| Other memory that is also writable, or shared, and all memory under `READ_IMPLIES_EXEC` | No |
| A file that is no program, or a program's pages that are changed after its first thread or socket | No |
| Those that were changed earlier | Unless the change has made a `syscall`, or lies just beside one |
| Constants that a linker has put in a file's executable segment | Unless instructions lead to a `syscall` from an address that the file names or stores, or from one that sets its number. Pages that may hold one are not executable until the program runs them, which moves it to TCP. So does such a page that also has code |
| Other memory, as it becomes executable | If it is at most 4 MiB, and a search finds no `syscall` |

A process with such a generator's code asks the kernel whether a descriptor still names its socket, at each read, write and event on rings. That takes about 0.3 µs.
Before it closes a socket on unread ring bytes, it looks for a copy among 1,024 other descriptors. A copy beyond those gets a reset.

A copy of redirected code gets its own instructions back when it first runs, and its process moves to TCP.
