# `MADV_DONTNEED` left old data

**Found by.** A model, as an independent tester of release 0.3.0.

**How it showed.** After `setuid` and a `dlclose`, pages at the library's former addresses kept their contents.

**Cause.** A site that could not be read counted as still patched if `/proc/self/mem` could not be opened, so its pages were spared.

**Fix.** `has_jump` first asks `msync` whether the pages are mapped at all.

**Test.** `tests/bugs/loader/madvise_leaves_old_data_after_dlclose.sh`. As the tester wrote it, it showed only where the kernel happened
to reuse the addresses. It now also maps each of the library's former pages alone, and so always fails on 0.3.0.
