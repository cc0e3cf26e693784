"""Runs each libFuzzer target briefly, or for NEARWIRE_FUZZ_SECONDS."""

import os
import re
import subprocess
from pathlib import Path

import pytest
from harness import BUILD, TEST_BIN

SECONDS = os.environ.get("NEARWIRE_FUZZ_SECONDS", "5")


@pytest.fixture(scope="module", autouse=True)
def fuzzers():
    subprocess.run(["cmake", "--build", BUILD, "--target", "fuzzers"], check=True)


@pytest.mark.parametrize("target", ["ring", "guest_messages", "fleet_messages", "control_messages"])
def test_no_input_breaks_it(tmp_path, target):
    corpus = tmp_path / "corpus"
    corpus.mkdir()
    for seeds in Path(__file__).parent.glob(f"{target}.seeds"):
        for number, line in enumerate(seeds.read_text().splitlines()):
            (corpus / str(number)).write_text(line)
    options = [f"-max_total_time={SECONDS}", "-timeout=20", "-max_len=2048", "-len_control=0"]
    done = subprocess.run(
        [TEST_BIN / f"fuzz_{target}", corpus, *options], cwd=tmp_path, capture_output=True, errors="replace"
    )
    assert done.returncode == 0, done.stderr[-6000:]
    first, last = (re.search(rf"#\d+\s+{stage} +cov: (\d+).*", done.stderr) for stage in ("INITED", "DONE"))
    print(target, last[0])
    assert int(last[1]) > int(first[1]), "the inputs reached no new code"
