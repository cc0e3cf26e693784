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
| Exempt a process in which a known generator is loaded | Right for the large runtimes. Too wide for PCRE, which comes with libselinux, and for libffi: Python with `ctypes` and `mmap` is the usual way to run a hand-made `syscall` |
| **Exempt those two only when they ask for the memory themselves** | Chosen, beside the rule for runtimes |

The caller is the first of twelve words on the stack that points into the generator. It must follow a direct call, since libffi calls `mmap`
for any script too, through a register.

Memory that becomes executable and is not writable is searched then. Some compilers protect their whole area again after each change, so a
stretch of over 4 MiB means TCP.

Generators are known by a symbol that they export, and that is saved in their site lists. That they emit no `syscall`
rests on what we know of their assemblers, and for the JVM, Node and Python on `test_no_call_of_a_runtime_is_missed`.

## What it costs

The first trigger reads `/proc/self/maps`. Runtimes that are not listed and keep writable code, such as .NET and PyPy, stay on TCP. So does
a program with text relocations.

Our first rule spared only the first thread's executable stack, and an existing test with threads failed. A mapping with `MAP_STACK`, and the
`mprotect` that follows it, are spared too.

## What remains

- A program that brings its own `syscall` into a process with one of the four runtimes.
- Writable code that was mapped before the first thread or socket is known only by its contents. It is excused if PCRE or libffi is loaded, and
  it begins with their allocators' header. A program's own mapping escapes if the kernel has merged it with one of theirs. Closing that would need
  `mmap` as a trigger, which allocators and sanitizers call before libc is ready.
