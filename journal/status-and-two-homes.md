# A test of homes forgot the client's

In one run of the suite, `test_the_program_its_children_and_its_threads_never_meet_a_home` waited in vain for `status` to list the server's home and no other core.

The test was wrong. Its client is on the same host, and has a home too. The planner gives both one core while their turns take under 100 µs, and otherwise a core each. A busy machine makes turns slow.
With a little more work in each turn, the test failed in the same way.

It now demands exactly the cores of both homes, and passes with slow turns too. That is stricter, since the client must also have its home. Only the model that made this change has checked it.
