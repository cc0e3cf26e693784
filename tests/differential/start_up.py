"""start_up.py LIBRARY PROGRAM [ARGUMENT...]: times a program with and without the library, alternately."""

import os
import statistics
import sys
import time

RUNS = 1000


def microseconds(command, environment):
    start = time.perf_counter()
    os.waitpid(os.posix_spawn(command[0], command, environment), 0)
    return (time.perf_counter() - start) * 1e6


def main(library, *command):
    pairs = [(microseconds(command, {}), microseconds(command, {"LD_PRELOAD": library})) for _ in range(RUNS)]
    plain, preloaded = map(statistics.median, zip(*pairs))
    print(f"median of {RUNS}: {plain:.0f} us plain, {preloaded:.0f} us preloaded,",
          f"{preloaded - plain:+.0f} us")


if __name__ == "__main__":
    main(*sys.argv[1:])
