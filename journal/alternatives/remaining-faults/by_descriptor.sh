#!/bin/bash
# Starts programs under by_descriptor.c. With DELETE, the library goes between the parent's look and the exec.
folder=$(mktemp -d)
trap 'rm -r "$folder"' EXIT
export LIBRARY=$folder/library.so
start='import os; os.execv("/bin/echo", ["echo", "hello"])'
under=(env "LD_PRELOAD=$LIBRARY" /usr/bin/python3 -c)

try() {
  echo "== $1"
  shift
  cc -shared -fPIC "$(dirname "$0")/by_descriptor.c" -o "$LIBRARY" && "$@"
}

DELETE=1 try deleted "${under[@]}" "$start"
DELETE=1 try "deleted, with no /proc" unshare --mount sh -c 'mount -t tmpfs none /proc; exec "$@"' - "${under[@]}" "$start"
try "not deleted, and the child gets a descriptor" "${under[@]}" \
  'import os; os.posix_spawn("/bin/echo", ["echo", "hello"], os.environ, file_actions=[(os.POSIX_SPAWN_OPEN, 3, "/dev/null", 0, 0)]); os.wait()'
try "not deleted, and the child's descriptors are closed" "${under[@]}" \
  'import os; os.posix_spawn("/bin/echo", ["echo", "hello"], os.environ, file_actions=[(os.POSIX_SPAWN_CLOSE, n) for n in range(3, 1024)]); os.wait()'
try "the name that a debugger gets" "${under[@]}" \
  'import os; os.execv("/bin/sh", ["sh", "-c", "pldd $$; true"])'
