# Many ends of file were reported out of order

It was what remained of [a wider bug](end_of_file_is_reported_out_of_order.md).

**Found by.** A model, as an independent tester.

**How it showed.** 200 clients closed, and then 200 others wrote. One wait reported most of the ends behind the writers. No event was lost.

**Cause.** A wait sorted its array by insertion, and stopped after 16,384 steps.

**Fix.** [An end takes its place on the ready list](../ends-on-the-ready-list.md), which has a merge sort.

**Test.** `tests/bugs/epoll/many_ends_are_reported_out_of_order.py`
