# epoll reported a socket that had been emptied

**Found by.** A model, as an independent tester.

**How it showed.** More sockets were ready than the array held, and one that was left out had its bytes on TCP. The program emptied it, and the next wait reported it as readable.

**Cause.** A watch kept the kernel's event, and trusted it until the kernel gave another batch. A later wait that got nothing from the kernel began no batch.

**Fix.** A batch also ends with the wait that heard it. A later wait asks the socket again, as the kernel does.

**Test.** `tests/bugs/epoll/epoll_reports_event_that_is_over.py`
