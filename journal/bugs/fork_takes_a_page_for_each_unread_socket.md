# A fork took a page for each socket with unread bytes

**Found by.** A model, as an independent tester.

**How it showed.** A server with 10 bytes unread on each of 12,000 connections took 47 MiB in `fork`, and was OOM-killed.

**Cause.** Each socket's saved bytes had a mapping of their own.

**Fix.** Those under 2 KiB share pages, and a page goes with its last socket. Ten bytes now take 133. Where marks are refused each still has a page, since a
fork may have to share it.

**Test.** `tests/bugs/memory/fork_takes_a_page_for_each_unread_socket.py`
