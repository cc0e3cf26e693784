#!/bin/sh
# It builds with the source of release 0.2.0.
# Builds and times each way of catching a system call, three times in turn.
set -eu
here=$(dirname "$(realpath "$0")")
src=$here/../../../src
out=$(mktemp -d)
trap 'rm -r "$out"' EXIT
compile() { g++ -std=c++20 -O2 -I"$src" "$@"; }

compile "$here/ways.cpp" -o "$out/ways"
compile -shared -fPIC -DINTERPOSE "$here/idle_guest.cpp" -o "$out/interpose.so"
compile -static-pie -nostdlib -fPIC -fno-stack-protector -fno-exceptions -fno-tree-loop-distribute-patterns \
  -ffunction-sections -Wl,--gc-sections "$src"/raw/*.cpp "$src/raw/entry.S" "$src/guest/machine.S" \
  "$here/idle_guest.cpp" -lgcc -o "$out/loader"

for _ in 1 2 3; do
  echo "kernel:    $("$out/ways")"
  echo "symbols:   $(LD_PRELOAD=$out/interpose.so "$out/ways")"
  echo "redirect:  $(NEARWIRE_PROGRAM=$out/ways "$out/loader")"
  for way in dispatch trap notify; do
    printf '%-10s %s\n' "$way:" "$("$out/ways" $way)"
  done
done
