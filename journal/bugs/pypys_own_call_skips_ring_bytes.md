# PyPy's and .NET's own calls skipped ring bytes

**Found by.** A model, which asked whether the programs that 0.4.0 kept on TCP were still as safe.

**How it showed.** Under the backstop, a PyPy program passed a socket by a `syscall` in its own memory. Without it, a .NET program wrote a `read` over one of its methods.
Each time the reader got a clean end of file in place of 1,000 bytes.

**Cause.** Both runtimes had been given rings since 0.4.0. The backstop sees no passing of descriptors, and nothing sees a store into a compiler's memory.

**Fix.** Both stay on TCP again. Ruby is excused only for private memory that is too large to search and is not writable at its first thread or socket, as YJIT's is.

**Cost.** .NET and PyPy gain nothing from Nearwire, as in 0.4.0.

**Tests.** `tests/bugs/loader/pypys_own_call_skips_ring_bytes.sh` and `tests/programs/test_dotnet.py`
