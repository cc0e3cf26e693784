# The crash of a run whose name has been taken gives no error

A model found it, by testing release 0.5.0. It is fixed.

**Cause.** `vm add` removed the earlier run of that name as if it had stopped cleanly. Its records then said that nobody watched it, and the end of its `--pid` meant nothing.

**Fix.** A replaced run that has a namespace and a process of its own keeps its records. They name that process, so this worker and any later one watch it as before.
The host only stops defending them, so that a next owner of the address meets no rival. A run without `--pid` cannot be watched, and needs `vm remove --crashed` before its name is given away.

**Test.** `tests/bugs/crashes/replaced_runs_crash_gives_no_error.py`.
