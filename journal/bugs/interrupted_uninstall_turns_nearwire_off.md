# An interrupted uninstall left every new program on TCP

**Found by.** A model, as an independent tester of [the fix](uninstall_under_load_puts_linker_error_in_streams.md) that brought it.

**How it showed.** `make uninstall` was stopped with Ctrl-C in its pause of 3 s. Or dpkg was killed in that pause, and `dpkg --configure`
then called the package installed. All files were there, but `nearwire run` left the library out, with no message.

**Cause.** The library kept the mark that says that it is going. Only the package's `abort-remove` took it off, and a dpkg that is killed
never calls that.

**Fix.** `make uninstall` takes the mark off if it ends and the library is still there. The package's `postinst` does so in every call.
After a `SIGKILL` of `make uninstall` the mark stays until the next `make install`.

**Cost.** None.

**Test.** `tests/bugs/upgrades/interrupted_uninstall_turns_nearwire_off.py`
