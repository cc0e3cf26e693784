# `ss` said that a closing pool was outside Nearwire

A model found it before release, with clients that closed 600 connections at a time.

**How it showed.** In 12 s of calls, 176 of 310,000 rows said "process is not under Nearwire", and all their processes were. Before reports became quicker, 3,980 of 230,000 did.

**Cause.** A socket that closes after the kernel has listed it has no record. The agent asks the kernel again about such a socket, but did so for only 256 in each VM.

**Fix.** Only a look that finds the socket still open counts towards that bound. The same load then gave none in 700,000 rows.
A socket that is just inside `accept` or `close` can still be misnamed, once the agent has spent its time for reading `/proc`.

**Test.** `tests/bugs/monitoring/closed_pool_is_said_to_lack_nearwire.py`. It showed the fault in two runs of three.
