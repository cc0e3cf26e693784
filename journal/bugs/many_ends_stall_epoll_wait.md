# Many ends of file stalled an epoll wait

A tester of the fixes, a model, found it. With 4,000 closed connections and 4,000 that were written to later, each wait took 250 ms of CPU in place of 4 to 7 ms.

**Cause.** [Putting ends of file in order](end_of_file_is_reported_out_of_order.md) is an insertion sort, with a lookup at each step.

**Fix.** One wait stops sorting after 16,384 steps. Further ends follow the events of the rings, as they used to. [A merge sort](../ends-on-the-ready-list.md) has since replaced both.

**Test.** It has none, since only a timing shows it.
