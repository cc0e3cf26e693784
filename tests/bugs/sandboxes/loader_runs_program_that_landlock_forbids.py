#!/usr/bin/python3
# Status: fixed
# Ringless: It checks how a program starts and runs under Nearwire, which needs no ring.
"""A program allows itself to execute only the system's files and Nearwire's, as a sandbox does that allows /usr. It then
executes a static program in a data folder. That must fail, although the loader could map the file.

`control` makes that program dynamic.
"""

import os
import subprocess
import tempfile
from pathlib import Path

from rig.commands import NEARWIRE
from rig.lab import conclude_in_lab, in_vm
from rig.verdict import CONTROL, need

SANDBOX = r"""
#define _GNU_SOURCE
#include <errno.h>
#include <fcntl.h>
#include <linux/landlock.h>
#include <stdio.h>
#include <string.h>
#include <sys/prctl.h>
#include <sys/syscall.h>
#include <unistd.h>
int main(int count, char** words) {
  struct landlock_ruleset_attr handled = {LANDLOCK_ACCESS_FS_EXECUTE};
  int rules = syscall(SYS_landlock_create_ruleset, &handled, sizeof handled.handled_access_fs, 0);
  for (int at = 2; at < count; ++at) {
    struct landlock_path_beneath_attr rule = {LANDLOCK_ACCESS_FS_EXECUTE, open(words[at], O_PATH | O_CLOEXEC)};
    syscall(SYS_landlock_add_rule, rules, LANDLOCK_RULE_PATH_BENEATH, &rule, 0);
  }
  prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0);
  if (syscall(SYS_landlock_restrict_self, rules, 0)) return puts("no Landlock");
  execl(words[1], words[1], NULL);
  puts(strerrorname_np(errno));
}
"""


def build(path, source, *flags):
    subprocess.run(["cc", "-w", *flags, "-xc", "-", "-o", path], input=source, text=True, check=True)
    return path


def case():
    # An installed Nearwire lies in /usr. One that others cannot reach is copied to its cache.
    allowed = ["/usr", Path(NEARWIRE).resolve().parent.parent, *filter(os.path.exists, ["/var/cache/nearwire"])]
    with tempfile.TemporaryDirectory() as work:
        sandbox = build(f"{work}/sandbox", SANDBOX)
        program = build(f"{work}/upload", 'int main(void) { puts("it ran"); }', *["-static"] * (not CONTROL))
        expected, came = (
            subprocess.run([*in_vm("vm0", plain), sandbox, program, *allowed], capture_output=True, text=True).stdout.strip()
            for plain in (True, False)
        )
    print(f"expected (plain TCP): {expected}\ncame (Nearwire):      {came}")
    need(expected == "EACCES", "the sandbox does not refuse it without Nearwire")
    return came != expected


conclude_in_lab(case, 1, 2)
