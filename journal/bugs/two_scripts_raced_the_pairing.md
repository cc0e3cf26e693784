# Two scripts ended their warm-up before a slow agent had paired

**Found by** running the scripts that were added since b0b93e15 against a build whose agent waits 1 s before each round of offers, as in [an earlier search](../late-pairing-in-tests.md).
Neither had failed with the true agent. Of about 60 scripts and controls, only these two failed with the slow one.

**Cause.** The tests were wrong. Each made a fixed number of exchanges and then counted on rings. So `large_mapping_keeps_program_on_tcp` showed its fixed bug, and `unseen_read_skips_bytes_without_backstop` did not show its open one.

**Fix.** Their last 30 exchanges come slowly while they still go by TCP, as in other scripts. The numbers of exchanges and the verdicts are the same, and a program that never gets rings still fails the first.

**Test.** With the slow agent each failed 2 runs of 2 before, and none of 20 after. With the true agent on busy cores each passed 20 of 20.
