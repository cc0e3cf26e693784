# Ruby 3.1 stays on TCP with `--yjit`

**Found by.** A model, as an independent tester. [An earlier entry](yjit_is_slowed_by_code_search.md) knew of it, but the manual said that Ruby keeps its rings.

**How it showed.** Under the library, Debian 12's `ruby --yjit` never came to rings, and `ss` said "system calls that cannot be redirected". Only speed is lost.

**Cause.** That Ruby maps 256 MiB of executable memory before its first thread or socket. The library cannot tell whose that is, and searches no more than 4 MiB.

**Fix.** Such memory is trusted where [the backstop](../backstop.md) is attached. Elsewhere a `syscall` in it could skip ring bytes, so Ruby stays on TCP there.
Under the loader, with `NEARWIRE_FRONT_END=raw`,
the mapping is seen and Ruby keeps its rings.

**Test.** `tests/bugs/loader/ruby_with_yjit_stays_on_tcp.py`.
