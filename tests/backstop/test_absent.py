"""A machine without the hook."""

import json

from harness import TEST_BIN, skip_for_want_of


def test_doctor_warns_and_unsearchable_code_stays_on_tcp(lab):
    if json.loads(lab.cli("backstop", "status", "--json").stdout)["attached"]:
        skip_for_want_of("a machine without the backstop")
    report = json.loads(lab.cli("doctor", "--json").stdout)
    [finding] = [each for each in report["checks"] if each["check"] == "backstop"]
    assert finding["outcome"] == "warning" and "backstop attach" in finding["fix"]
    lab.serve("vm0", 7000, TEST_BIN / "unseen", "serve")
    client = lab.run("vm1", TEST_BIN / "unseen", "own_memory", lab.addr("vm0"), check=False)
    assert "failed: get onto rings" in client.stdout
    assert lab.totals()["shm_bytes"] == 0
