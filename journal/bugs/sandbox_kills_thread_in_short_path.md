# A filter killed a thread on a short path

**Found by.** A model, as an independent tester of the front end's fixes.

**How it showed.** About one busy process in 150 died of `SIGSYS` as a filter for all threads went in.

**Cause.** A note with a descriptor was taken for a direct call, which is not waited for. Short paths have such notes too, and make calls of their own.

**Fix.** The note now says whether its call has come to C++, for one more instruction on the short paths.

**Test.** `tests/bugs/sandboxes/sandbox_kills_thread_in_short_path.py`
