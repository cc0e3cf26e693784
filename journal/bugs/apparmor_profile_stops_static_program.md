# `aa-exec` could not start a static program

**Found by.** A model, as an independent tester of release 0.3.0.

**How it showed.** The program's profile was applied to the loader, which it does not allow.

**Cause.** The label was tried in the loader, after the exec had used it up.

**Fix.** The `Route` tries it before the exec. The trial's child inherits the pending profile, so the label differs and the program is
executed plainly.

**Test.** `tests/bugs/sandboxes/apparmor_profile_stops_static_program.py`
