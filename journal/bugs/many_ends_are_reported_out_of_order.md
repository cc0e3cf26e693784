# Many ends of file are reported out of order

This bug is open. It is what remains of [a wider bug](end_of_file_is_reported_out_of_order.md).

**Found by.** A model, as an independent tester.

**How it shows.** 200 clients close, and then 200 others write. One wait reports most of the ends behind the writers. No event is lost.

**Cause.** A wait stops sorting after 16,384 steps, since it holds the lock of its set.

**Why it stays.** No fix was built.

**Test.** `tests/bugs/epoll/many_ends_are_reported_out_of_order.py`
