# A reload's cost outgrew its connections

It cost CPU time, and no connection. A model found it, as an independent tester.

**How it showed.** A reload took 0.5 to 0.7 s of CPU time with 12,000 idle connections, and 11.8 to 14.0 s with 120,000, in three runs on a busy machine.

**Wrong guess.** [Slower repeats and a longer queue](../asking-the-peers-agent.md#a-review-of-120000-connections) had halved it, and we took the rest to be cache misses in the kernel's search for each socket.

**Cause.** A log of each sweep showed that eight clients each sent their 15,000 queries up to seven times. The server's check was busy with its own review, and then answered every repeat that had queued meanwhile, which put it further behind.

**Fix.** A VM answers only the latest of a socket's queries that wait together. A review's wait before a repeat doubles each time, up to eight times the first. Its findings are in a hash table, since the tree took an eighth of the time. We made the three changes together.

The reloads then took 0.63, 0.60 and 0.63 s, and 8.3, 7.6 and 7.7 s, which is 12 to 13 times as much. The first repeat still comes before the server has answered.

**Cost.** A review's query that is lost twice is repeated later than before. A socket in doubt is asked as often as before.

**Test.** `Review.RepeatsNoQueryBeforeAllCouldHaveBeenAnswered` in `tests/fleet/sweeper_test.cpp` counts the repeats. The script judges CPU time, so it is now the measurement `tests/fleet/measure_reloads.py`.
