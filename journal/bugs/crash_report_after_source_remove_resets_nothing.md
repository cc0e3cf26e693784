# A crash reported after the source's `vm remove` reset nothing

A model found it, as an independent tester. A VM with no `--pid` departed, was removed from its host, and died before `vm arrive`. `vm remove --crashed` succeeded on
both hosts, and its partner waited for ever.

**Cause.** The source still answered for the VM's addresses, but had forgotten its name.

**Fix.** It keeps the name for as long. The report then makes the VM missing, as the end of its process would, so one that lives elsewhere can answer for itself.
A worker that is replaced in between still forgets the name.

**Test.** `tests/bugs/crashes/crash_report_after_source_remove_resets_nothing.py`
