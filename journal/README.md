# Journal

One file for each key decision: the problem, the options with their numbers, and what failed.
