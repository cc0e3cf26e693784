# Other projects' tests, after the rewriter's changes

The rewriter is in every program, so we ran three suites on plain TCP and under Nearwire, with `NEARWIRE_EAGER=1`. Each ran once, as `nobody` in a lab VM
on Linux 7.3. The build was a8fa779's front end. **No result differed.**

| Suite | Plain TCP | Under Nearwire | On rings |
|---|---|---|---|
| libuv 6179e7a, without the tests that name outside hosts | 479 pass, 7 are skipped, and the two of `fs_copyfile` fail | The same, by the library and by the loader | 0.1 GB each |
| Redis 7.0.15's, on Debian's server | All pass: 2,778, and the random rounds of `PSYNC2` | The same | 1.8 GB |
| nginx-tests fd399c8, on Debian's nginx 1.22.1 | Of 5,108 checks in 445 files, 10 fail | The same 10 | 21 MB |

## The cases that 0.2.0 failed

We also ran the 42 older cases on results, limits and roll-outs. Release 0.3.0 passes all but `frozen_agent_crash_news`, which is [still open](bugs/frozen_agent_hides_crash.md).
This release passed the same 41 before the last changes, and 40 at a8fa779.

The one more was `ordinary-calls`, at a load average of 60. It counts rounds in which three signals are not handled in order within 2 ms, and wants the same count as on plain TCP.
Plain TCP was itself late in up to 12 rounds of 200, and 0.3.0 differed from it too. With no time limit, none of 2,400 rounds was out of order.
