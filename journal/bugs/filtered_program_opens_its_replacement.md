# A program with a filter opens its replacement

**Found by.** A model had read it in the code, and another showed it.

**How it showed.** A static program that was not root's installed a filter, and its file was replaced. `/proc/self/exe` then opened the new file.

**Cause.** The guest gives up its descriptors before a filter, and only root may follow `/proc/self/map_files`. So the loader falls back on the path.

**Not fixed.** A descriptor that stayed could be closed or reused unseen, and would open a file to a sandbox that has closed all of its own. The first could be caught by a `stat`,
where the filter allows that. But the descriptor would then show in `/proc/self/fd` of every static program with a filter, since the listing is no longer
edited. That fault would be far commoner, so it was not built.

**Attempt.** [Executing the real file](N123_others_see_the_loader.md#executing-the-real-file) passed the script, but cost gdb its stacks.

**Test.** `tests/bugs/sandboxes/filtered_program_opens_its_replacement.sh` is expected to fail.
