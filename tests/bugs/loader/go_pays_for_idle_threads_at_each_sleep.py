#!/usr/bin/python3
# Status: fixed
# Ringless: The work was done with or without a connection.
"""Go keeps every thread that it has made. The loader must not visit all their records whenever one thread goes to sleep.
Two goroutines take turns here, and one is locked to its thread. The measure is the memory that is touched meanwhile.

`control` makes no threads first.
"""

import ctypes
import os
import re
import subprocess
import tempfile
from pathlib import Path

from rig.lab import conclude_in_lab, in_vm
from rig.verdict import CONTROL

THREADS = 0 if CONTROL else 3000
PR_SET_THP_DISABLE = 41
SOURCE = """package main
import ("os"; "runtime"; "strconv"; "sync"; "syscall")
func main() {
  count, _ := strconv.Atoi(os.Args[1])
  var pipe [2]int
  syscall.Pipe(pipe[:])
  var started, ended sync.WaitGroup
  for i := 0; i < count; i++ {
    started.Add(1); ended.Add(1)
    go func() { started.Done(); syscall.Read(pipe[0], make([]byte, 1)); ended.Done() }()
  }
  started.Wait(); syscall.Close(pipe[1]); ended.Wait()
  there, back := make(chan int), make(chan int)
  go func() { runtime.LockOSThread(); for { back <- <-there } }()
  for round := 0; round < 10; round++ {
    os.WriteFile("/proc/self/clear_refs", []byte("1"), 0)
    for i := 0; i < 50; i++ { there <- 1; <-back }
    use, _ := os.ReadFile("/proc/self/smaps_rollup")
    os.Stdout.Write(use)
  }
}
"""


def case():
    ctypes.CDLL(None).prctl(PR_SET_THP_DISABLE, 1, 0, 0, 0)
    with tempfile.TemporaryDirectory() as work:
        Path(work, "turns.go").write_text(SOURCE)
        variables = os.environ | {"GOCACHE": f"{work}/cache", "CGO_ENABLED": "0", "GOMAXPROCS": "4", "GOGC": "off"}
        subprocess.run(["go", "build", "turns.go"], cwd=work, env=variables, check=True)

        def measure(plain):
            use = subprocess.check_output([*in_vm("vm0", plain), f"{work}/turns", str(THREADS)], env=variables, text=True)
            return [int(size) for size in re.findall(r"Referenced: *(\d+)", use)]

        expected, came = measure(True), measure(False)
    print(f"kB touched in each round\nexpected (plain): {expected}\ncame (Nearwire):  {came}")
    return min(came) > min(expected) + 1500


conclude_in_lab(case, 1, 2)
