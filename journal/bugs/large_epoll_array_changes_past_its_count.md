# A large epoll array changes past its count

**Found by.** A model, while fixing [the same fault in a small array](epoll_wait_writes_past_its_count.md).

**How it showed.** A bell lay behind 150 events.

**Cause and fix.** They are those of the other fault. This script also checks what that fix could have cost: an array that is partly read-only, or that becomes so during the sleep, loses no edge.

**Test.** `tests/bugs/epoll/large_epoll_array_changes_past_its_count.py`.
