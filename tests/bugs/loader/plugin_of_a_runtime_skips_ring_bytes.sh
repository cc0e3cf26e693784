#!/bin/bash
# Status: fixed
#
# A plugin of the JVM, Node, Erlang or PHP maps code with a `syscall`. Its read goes past the bytes in the ring and
# reports a clean end of file, since those runtimes excuse all generated code in their process.
#
# `control` reads through libc.
# shellcheck source=tests/support/scenarios/tail.sh
. "$(dirname "$0")/scenarios/tail.sh"

cat >plugin.c <<'END'
#include "tail.h"
void JNI_OnLoad(void) {
  int s = warm_connection();
  void *code = mmap(0, 4096, PROT_READ | PROT_WRITE | (SEALS ? 0 : PROT_EXEC), MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  memcpy(code, OWN_READ, 5);
  if (SEALS) mprotect(code, 4096, PROT_READ | PROT_EXEC);
  read_tail_and_exit(s, CONTROL ? read : code);
}
__attribute__((alias("JNI_OnLoad"))) void napi_register_module_v1(void), nif_init(void), get_module(void);
END
echo 'class Load { public static void main(String[] words) { System.load(words[0]); } }' >Load.java
echo '-module(load). -export([plugin/1]). plugin([Path]) -> erlang:load_nif(Path, 0).' >load.erl
javac Load.java && erlc load.erl || exit 2
for seals in 0 1; do
  gcc -w -O2 -shared -fPIC -DCONTROL=$control -DSEALS=$seals plugin.c -o plugin.so || exit 2
  compare_tails java Load "$work/plugin.so"
  compare_tails node -e "process.dlopen(module, '$work/plugin.so')"
  compare_tails erl +S 1 -noshell -run load plugin "$work/plugin"
  compare_tails php -n -d "extension=$work/plugin.so" -r ''
done
exit $result
