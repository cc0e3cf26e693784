# A plug-in ran another's stubs

**Found by.** A model, as an independent tester of release 0.3.0.

**How it showed.** With threads that loaded plug-ins and others that mapped files, a plug-in gave another's answer, or the program died.

**Cause.** `forget_redirections_in` found an arena unused before it took the lock. Meanwhile a `dlopen` had filled that arena, which was
then emptied and given out again.

**Fix.** The test is made under the lock.

**Test.** `tests/bugs/loader/reloaded_plugin_runs_another_plugins_code.sh`
