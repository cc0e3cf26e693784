# The child of a program that closed an inherited epoll set heard nothing

**Found by.** A model, while fixing [the grandchild's case](grandchild_on_inherited_epoll_set_hears_nothing.md).

**How it showed.** A program got a set through `exec`, started a child, closed the set and lived on. The child waited on it, and missed
ring bytes of sockets that it did not hold.

**Cause.** A program that was seen alive with no epoll descriptor counted as done with the set.

**Fix.** It now counts as a user while any of its descendants has an epoll descriptor, or cannot be examined. [Other
holders](epoll_set_passed_on_by_heir_hears_nothing.md) are still missed.

**Test.** `tests/bugs/epoll/child_of_an_heir_that_closed_its_set_hears_nothing.py`.
