"""Usage: register.py BUILD PREFIX

Prints the commands that make a ctest test of each script, and of each open script's control.
PREFIX is the start of each test's command.
"""

import sys

import headers


def placement(script):
    """A quiet script's is that of set_quiet or set_quiet_links in tests/support/pytest.cmake."""
    subject = script.path.parent.name
    if "quiet" in script.needs:
        lock = "RESOURCE_LOCK links" * ("links" in script.needs)
        return f'PROCESSORS 4 PROCESSOR_AFFINITY ON LABELS "{subject};own_cores" {lock}'
    if "debian-kernel" in script.needs:
        return f'PROCESSORS {script.cores} PROCESSOR_AFFINITY ON LABELS "{subject};own_cores"'
    return f"PROCESSORS {script.cores} LABELS {subject}"


for path in headers.paths():
    try:
        script = headers.read(path)
    except ValueError:  # The runner says what is wrong, and only this test fails.
        script = headers.Script(path, "fixed")
    for arguments in [[]] * (script.tries > 0) + [["control"]] * script.is_open:
        test = ".".join(["bug", script.name, *arguments])
        tries = script.tries if script.is_open and not arguments else script.runs
        limit = script.seconds * tries + 900  # An earlier release may have to be built first.
        print(f'add_test({test} {sys.argv[2]} "{headers.HERE}/run.py" {script.name} {" ".join(arguments)})')
        print(f'set_tests_properties({test} PROPERTIES TIMEOUT {limit} {placement(script)}')
        print(f'  ENVIRONMENT "NEARWIRE_BUILD={sys.argv[1]}")')
