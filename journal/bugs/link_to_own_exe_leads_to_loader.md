# A link to `/proc/self/exe` started the loader

**Found by.** A model, as a tester.

**How it showed.** A static program executed a symbolic link to `/proc/self/exe`, to start itself under another name. It exited with 126 and "nearwire-loader is not run by hand".

**Cause.** The loader put the program's file in its own place only for a path that ends in `exe`.

**Fix.** An exec that would reach the loader's file under any other name than its own gets the program's. That costs two `stat` calls for each exec. [Other calls](own_exe_opens_loader_by_other_ways.md) still reach the loader.

**Test.** `tests/bugs/loader/link_to_own_exe_leads_to_loader.sh`
