# On busy cores a reload of uWSGI cuts off more downloads than on TCP

This bug is open. A model found it, by checking why the script of [an earlier bug](uwsgi_reload_truncates_downloads.md) had been made to run alone.

**How it shows.** Three to six copies of that script shared two cores with six or eight busy loops. In 53 runs, plain TCP had 13 responses cut off and 9,589 whole.
Nearwire had 85 cut off and 8,402 whole. In 12 of those runs half of the copies began with Nearwire, so that both met the same load, and the counts were 4 and 19.
The client sees each cut, since the body is shorter than its `Content-Length`.

**Cause.** It is not traced. uWSGI gives up a response if a signal interrupts its wait for room, so it probably waits more often or for longer under Nearwire.

**Fix.** None was tried.

**Test.** `tests/bugs/sockets/uwsgi_reload_on_busy_cores_truncates_downloads.sh` is marked as open.

**A later look.** The earlier bug's script once failed beside this one's busy loops. It had one cut in 524 responses, and uWSGI logged one interrupted `poll`, so uWSGI gave that response up.
A small server then sent 3 MB twelve times on each of 25 connections, on two cores with three busy loops. On TCP it waited in 25 first responses, 18 second ones and 2 later ones, for 86 ms in all.
Under Nearwire the figures were 24, 15 and 1, and 157 ms. A run of an earlier build had 124 ms on TCP and 77 ms under Nearwire. So both wait while a new connection's buffer grows, and a reload can cut either.
