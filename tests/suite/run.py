#!/usr/bin/python3 -B
"""Runs the tests with ctest, longest first, in four phases, and counts the results.

The builds and downloads come first. Most tests then share the cores. In the third phase each has cores to
itself: emulators, and those that need quiet. The linters come last. journal/ci-time.md says why.
"""

import argparse
import collections
import json
import os
import re
import subprocess
import sys
import time
from pathlib import Path
from xml.etree import ElementTree

TIMES = Path(__file__).with_name("times.txt")
OPTIONAL = ["lint", "sanitizers"]
# A new test starts early, in case it is a long one.
UNRECORDED_SECONDS = 90
Result = collections.namedtuple("Result", "name outcome seconds output")
# So many lines at the end say why tests failed, for those who are shown only the end of a log.
CLOSING_LINES = 26
# The agent needs its folder in memory. Without systemd, /run may be on the disk that builds keep busy.
IN_MEMORY = 'mount --mkdir -t tmpfs -o mode=755 tmpfs /run/nearwire && exec "$@"'


def properties_of_tests(build, selection):
    listing = subprocess.check_output(["ctest", *selection, "--show-only=json-v1"], cwd=build)
    tests = json.loads(listing)["tests"]
    return {test["name"]: {each["name"]: each["value"] for each in test["properties"]} for test in tests}


def give_ctest_the_order(build, tests):
    """ctest starts the costliest test that fits. Those that take turns come first, and then those that need
    most cores, which would find no room once small tests have the machine."""
    recorded = dict(line.split() for line in TIMES.read_text().splitlines())
    record = build / "Testing/Temporary/CTestCostData.txt"
    record.parent.mkdir(parents=True, exist_ok=True)
    with record.open("w") as costs:
        for name, properties in tests.items():
            rank = 50 * ("RESOURCE_LOCK" in properties) + properties.get("PROCESSORS", 1) - 1
            print(name, 1, 10_000 * rank + 1 + int(recorded.get(name, UNRECORDED_SECONDS)), file=costs)


def outcome_of(case):
    """ctest also calls a test skipped if its program is missing."""
    if case.get("status") == "run":
        return "passed"
    skipped = case.find("skipped")
    return "skipped" if skipped is not None and "SKIP_RETURN_CODE" in skipped.get("message") else "failed"


def run_phase(build, selection, title, cores_for_each):
    """Returns the results, and whether ctest was content."""
    if not (tests := properties_of_tests(build, selection)):
        return [], True
    give_ctest_the_order(build, tests)
    report = build / "Testing" / f"{title.replace(' ', '-')}.xml"
    report.unlink(missing_ok=True)
    places, began = round(len(os.sched_getaffinity(0)) / cores_for_each), time.monotonic()
    options = [f"-j{places}", "--output-on-failure", "--no-label-summary", "--output-junit", report]
    options += ["--test-output-truncation", "head", "--test-output-size-failed", "4000000"]
    command = ["unshare", "--mount", "sh", "-c", IN_MEMORY, "-", "ctest", *selection, *options]
    status = subprocess.run(command, cwd=build).returncode
    print(f"== The phase on {title} took {time.monotonic() - began:.0f} s", flush=True)
    results = [
        Result(case.get("name"), outcome_of(case), float(case.get("time")), case.findtext("system-out", ""))
        for case in ElementTree.parse(report).iter("testcase")
    ]
    return results, status == 0


def telling_lines(output, most):
    """The first complaints of a sanitizer, sequences to replay, failed cases, and then the last lines."""
    output = re.sub(r"^(evidence: |--- .* -- ).*\n", "", output, flags=re.MULTILINE)
    complaints = [
        r"^SUMMARY: \w+Sanitizer.*",
        r"^.*\n.*\nNEARWIRE_REPLAY=.*",
        r"^\[  FAILED  \] \S+\.\S+|^FAILED \S+::.*",
        r"^_+ .*test_.* _+$|^\S+: in test_.*\n.*|^E (?! +\+ ).*",
        r"^\S+: Failure\n(?:.*\n){0,6}?\[  FAILED  \].*|^\S+: Failure\n(?:.*\n){0,4}",
    ]
    found = "\n".join(match for each in complaints for match in re.findall(each, output, re.MULTILINE))
    first, last = ([line for line in text.splitlines() if line.strip("E ")] for text in (found, output))
    first = first[: most - most // 4]
    last = [line for line in last if line not in first]
    return [*first, *collections.deque(last, most - len(first))]


def report(build, results):
    lines = [f"{result.name} {result.seconds:.0f}\n" for result in sorted(results)]
    (build / TIMES.name).write_text("".join(lines))
    failures = [result for result in results if result.outcome == "failed"]
    if not failures:
        print(f"== The slowest. {build / TIMES.name} has all the times")
        for result in sorted(results, key=lambda result: -result.seconds)[:15]:
            print(f"{result.seconds:6.0f} s  {result.name}")
    for result in results:
        if result.outcome == "skipped":
            print(f"SKIPPED {result.name}")
    for result in failures:
        print(f"FAILED {result.name}")
        for line in telling_lines(result.output, max(CLOSING_LINES // len(failures) - 1, 0)):
            print(f"  | {line[:2000]}")
    # A linter or a build is no test, but counts if it fails.
    counts = collections.Counter(
        outcome
        for name, outcome, *_ in results
        if outcome == "failed" or not re.match(r"lint$|fixture\.", name)
    )
    print(", ".join(f"{counts[outcome]} {outcome}" for outcome in ("passed", "failed", "skipped")))


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("build", type=lambda text: Path(text).resolve())
    parser.add_argument("--only", default=".", help="a regular expression for the tests' names")
    parser.add_argument("--also", action="append", default=[], choices=OPTIONAL)
    arguments = parser.parse_args()
    left_out = [f"^{label}$" for label in OPTIONAL if label not in arguments.also]
    # Each has a title, a label, and the cores that it sets aside for each that a test claims.
    phases = [
        ("fixtures", "^fixtures$", 1),
        ("shared cores", None, 1.5),
        ("own cores", "^own_cores$", 1),
        ("all cores", "^lint$", 1),
    ]
    results, is_content = [], True
    for title, label, cores_for_each in phases:
        labels = ["-L", label] if label else []
        others = [] if label else [each[1] for each in phases if each[1]]
        selection = ["-R", arguments.only, *labels, "-LE", "|".join([*left_out, *others, "^$"])]
        more, went_well = run_phase(arguments.build, selection, title, cores_for_each)
        results, is_content = results + more, is_content and went_well
    if not results:
        sys.exit(f"no test's name matches {arguments.only}")
    report(arguments.build, results)
    sys.exit(not is_content)


if __name__ == "__main__":
    main()
