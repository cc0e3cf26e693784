# A manual that a newcomer can use

## The problem

The manual of 0.2.0 had 18,600 words by `wc -w`, and its first rewrite had 14,200. The aim was half of the first figure. The test
was that someone who has read only the README and the operator's pages can install the package, put two containers on rings, and
explain why a third is not.

## The trial

A model that had not read the product's source followed those pages, in a fresh Debian 12 under systemd-nspawn. It had read the test
that boots such a machine, and used that test's stand-in for the Redis image. The two containers reached rings at once. These were
its stumbles.

| Stumble | Change |
|---|---|
| The README said that the package is in `build`, and then installed it from `.` | Its first block now runs as printed, from `make deb` to `status`. `first_use` runs that block |
| For a third container without the runtime, `ss` said "peer is on another host, or is not registered". The manual's cure was to check its addresses, and never named the runtime | Operations walks through this case, and Containers lists why one is not registered. `first_use` now starts a third container |
| `nearwire ss third` said only that no such VM is registered | It says how a VM gets registered |
| `status` counted the third container's bytes as REMOTE. Of its columns, only SHARE was explained | The table of totals is now by column, and says what REMOTE includes |
| `ss` prints the path `shm`, and the manual says "rings" | The manual gives both words. The value stays, since it is in 0.2.0's JSON |
| `top` showed 19.7 MiB/s for the client and 0 B/s for its pair | The example's `redis-benchmark -l` reconnected several times a second, and a pair's rate covers only connections that last the interval. The example keeps its connections, and the manual states the rule again |
| With the service stopped, the error advised starting an agent by hand, or a lab | It names `systemctl start nearwire` first |
| Two pages and `doctor` said Linux 5.14, and the README 5.15 | `SO_BUF_LOCK` was reviewed in August 2021, after 5.14's merge window, so 5.15 is right. `doctor` had passed a kernel that is too old |
| `nearwire/enabled=maybe` kept a container on TCP, and `podman run` showed no warning | The warning is in `podman logs`. The manual lists the case, and points to the log |

## The cut

| Way to get shorter | Outcome |
|---|---|
| Shorter sentences | Rejected. That is how 0.2.0 got sentences that only their author could decode |
| Stating each fact once | Taken. The first commands stood twice, and so did four differences from the kernel. Go's gains stood twice with different values |
| Leaving lists of options to the manual pages | Taken. The lab's commands and the CNI plugin's options were in both places, and the pages' command lists are made from the code |
| Moving reference that few readers need to the manual pages | Taken for the JSON formats and the chaos rules. That is about 300 words which are moved, not saved |
| Leaving reasons to the top of the source file that has the mechanism | Taken for crash detection and redirecting |
| Dropping the tables of reasons, limits or differences | Rejected. They are what an operator looks up |

The pages other than Performance and Scale went from 11,400 words to 8,100. `wc -w` counts each `|` of a table as a word, here and in the
figures above.

## The second cut

By release 0.5.0 and the work after it, the manual had grown to 35,600 words in 31 pages. Faults were listed on seven of them, and all but one of the commits behind its figures were missing from the history.
Most of the growth was rules for rare cases, each true and each needed by few readers.

| Way to get shorter | Outcome |
|---|---|
| One page for each task, with its reference folded in | Taken. Containers, migration, QEMU and the advice each had a walk-through and a reference |
| Moving the rules for rare cases to the journal | Taken. Each is in the entry of its subject, word for word, under a heading that starts with "Reference". The price is that the package, which has only `docs`, lacks them |
| Keeping only figures of commits in the history | Taken. That leaves few, and most are single rounds. The rest are with [the figures of 0.5.0](figures-of-0.5.0.md#the-manuals-figures) |
| Listing faults only on the generated page | Taken. The README still names the ways to lose bytes, and [the faults without a script](faults-without-a-script.md) have an entry |

It now has 15 pages beside the README and the generated one, and about 13,500 words. No newcomer has tried it yet, and it has no picture of gain against load, which needs a fresh run.
