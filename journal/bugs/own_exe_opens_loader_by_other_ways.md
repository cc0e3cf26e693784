# A link to `/proc/self/exe`, or `openat2`, opens the loader

This bug is open.

**Found by.** A model, as a tester.

**How it shows.** A static program that opens its own file in either way gets the loader's. By the code, so it does by `linkat`, `mount`, `open_tree`, `access` and `getxattr`.

**Cause.** The loader looks only at a path that ends in `exe`, and only in `open`, `stat`, `readlink` and their kin.

**What is left to try.** [The cure for an exec](link_to_own_exe_leads_to_loader.md) would add a `stat` to every `open` of every Go program, so we did not extend it. The other calls could join the list, but each has flags of its own that forbid following a link.

**Test.** `tests/bugs/loader/own_exe_opens_loader_by_other_ways.sh` is expected to fail.
