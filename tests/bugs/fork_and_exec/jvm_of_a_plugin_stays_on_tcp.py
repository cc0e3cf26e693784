#!/usr/bin/python3
# Status: fixed
"""A program loads a plugin that is linked with libjvm.so (as rJava, libhdfs and collectd's and uWSGI's Java plugins are), and the plugin starts
the JVM. No trigger is pulled before the JVM maps its code cache, so the whole process stays on TCP. Speed only.

Control: the program loads libjvm.so by name first.
"""
import glob
import subprocess
import sys
import tempfile

from rig.c_client import run

homes = [path[:-len("/include/jni.h")] for path in glob.glob("/usr/lib/jvm/*/include/jni.h")] or sys.exit(2)
home = homes[0]
with tempfile.TemporaryDirectory() as work:
    source = "#include <jni.h>\nint start(void) { JavaVM* vm; void* env; return JNI_CreateJavaVM(&vm, &env, &(JavaVMInitArgs){JNI_VERSION_1_8}); }"
    if subprocess.run(["cc", "-shared", "-fPIC", "-xc", "-", f"-I{home}/include", f"-I{home}/include/linux", f"-L{home}/lib/server", "-ljvm",
                       f"-Wl,-rpath,{home}/lib/server", "-o", f"{work}/plugin.so"], input=source, text=True).returncode:
        sys.exit(2)
    run(r"""
#include <dlfcn.h>
static int test(void) {
  if (!trigger) dlopen(JVM, RTLD_NOW);
  if (((int (*)(void))dlsym(dlopen(PLUGIN, RTLD_NOW), "start"))()) return puts("SETUP: no JVM");
  int s = dial();
  for (int i = 0; i < 10000; ++i) { char c = 'x'; write(s, &c, 1); read(s, &c, 1); }
  puts(getenv("LD_PRELOAD") && segments(s) > 9000 ? "stays on TCP" : "ok");
  _exit(0);
}
""", lambda said: said == "ok", flags=(f'-DJVM="{home}/lib/server/libjvm.so"', f'-DPLUGIN="{work}/plugin.so"'))
