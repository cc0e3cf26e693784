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

## Again, after the search of constants and changed pages

Each suite ran once more in the same way, on 3 cores of a busy machine. We left out the tests that name any address but loopback, and libuv's of UDP.

| Suite | Build | Plain TCP | Under Nearwire | On rings |
|---|---|---|---|---|
| libuv 6179e7a | 1d42743 | Of 444 tests 434 pass, 7 are skipped and 3 fail | The same, by the library and by the loader | 0.1 and 0.05 GB |
| Redis 7.0.15's | 1d42743 | All pass | **One fails** | 1.9 GB |
| nginx-tests 76bb761, which is newer than Debian's nginx | 911030e | 3,264 checks run in 389 files, and 49 files fail. Most of those want a newer nginx | The same 49, with the same counts | 14 MB |

Redis's failure is "Diskless load swapdb (async_loading): new database is exposed after swapping". The test closes a replica's link, and asks the replica at once whether the link is up.
Redis's commit 5f69ce0d8 quotes the same failure, and mends it as a race in the test. But Nearwire can widen that race, as 0.3.0 can: [an end of file is reported after later bytes](bugs/end_of_file_is_reported_out_of_order.md).

After three more changes to the rewriter, all three ran again at 0ac126b. Each gave the same results as plain TCP, and Redis had no failure that time.

The 42 older cases ran at 4fa5591, accfc1b and 1d31be2, and 40 passed each time, **`ordinary-calls` among them**. `frozen_agent_crash_news` fails as under 0.3.0.

The other was `host_crash_many_connections`, which wants 120,000 errors within 2 s. On those cores 0.3.0 misses that too. In six alternating runs at a load average of 70,
it took 1.98 to 2.36 s (median 2.22), and accfc1b took 2.13 to 2.44 s (median 2.28). Later, one run of 0fde94f on a quiet machine took 1.40 s.
