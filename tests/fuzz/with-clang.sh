#!/bin/sh
# A compiler launcher that runs clang++ in place of the compiler it is given.
shift
exec clang++ "$@"
