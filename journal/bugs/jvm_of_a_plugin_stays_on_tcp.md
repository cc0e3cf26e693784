# A plugin's JVM stayed on TCP

**Found by.** A model, as an independent tester of the front end's fixes.

**How it showed.** A JVM that came in as a plugin's dependency never got rings. [Judging code by who maps it](../generated-code.md) had brought this.

**Cause.** Only a `dlopen` of `libjvm.so` by name pulled the trigger before the JVM mapped its code.

**Fix.** The JVM's own `dlopen` of `libjimage.so` or `libjava.so` pulls it.

**Test.** `tests/bugs/fork_and_exec/jvm_of_a_plugin_stays_on_tcp.py`
