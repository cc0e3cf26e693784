"""The report in a real browser, and the metrics, alerts and dashboard in Prometheus's own tool."""

import json
import re
import subprocess
from pathlib import Path
from urllib.parse import unquote

import pytest
import yaml
from fleets import Fleet, messages_in, scattered_cells
from harness import PYTHON, wait_until
from prometheus_client.parser import text_string_to_metric_families

ROOT = Path(__file__).resolve().parents[2]
FILES = ROOT / "packaging/kubernetes/chart/files"
ODD = "<img src=x onerror=\"document.title='run'\">&amp;\\ é"

# It shows the report in a frame, and then prints what a reader would see.
READER = """<script>
function read(page) {
  const all = (within, selector, get) => [...within.querySelectorAll(selector)].map(get);
  const width = (within, selector) => within.querySelector(selector).getBoundingClientRect().width;
  const service = (item) => [item.innerText.trim(), width(item, '.rings') / width(item, '.bar')];
  const host = (box) => [box.querySelector('h3').innerText, Object.fromEntries(all(box, 'li', service))];
  document.body.textContent = 'seen=' + encodeURIComponent(JSON.stringify({
    text: page.body.innerText,
    map: Object.fromEntries(all(page, '.host', host)),
    moves: all(page, '#moves tr', (row) => all(row, 'td', (cell) => cell.innerText)),
    foreign: page.querySelectorAll('[src], [href], script').length,
  }));
}
</script>
<iframe src="report.html" width="1200" height="900" onload="read(contentDocument)"></iframe>"""

TALKER = """
import socket, time
listener = socket.create_server(("127.0.0.1", 0))
client, server = socket.create_connection(listener.getsockname()), listener.accept()[0]
print("talking", flush=True)
while client.send(b"x") and server.recv(1):
    time.sleep(0.05)
"""


def promtool(*words, text=None):
    done = subprocess.run(["promtool", *words], input=text, capture_output=True, text=True)
    assert done.returncode == 0, done.stdout + done.stderr


def test_a_browser_shows_the_map_the_shares_and_the_advice(tmp_path):
    fleet = Fleet(2).add("web", 0).add("cache", 0).add(ODD, 1).call("web", "cache", 3000).call("web", ODD)
    assert fleet.run(tmp_path, "advise", "--html", tmp_path / "report.html").returncode == 0
    (tmp_path / "reader.html").write_text(READER)
    options = ["--headless", "--no-sandbox", "--disable-gpu", "--allow-file-access-from-files", "--dump-dom"]
    browser = ["unshare", "--net", "chromium", *options, f"--user-data-dir={tmp_path}/profile"]
    shown = subprocess.check_output([*browser, (tmp_path / "reader.html").as_uri()], text=True)
    seen = json.loads(unquote(re.search(r"<body>seen=([^<]*)", shown)[1]))
    shares = {"h0": pytest.approx({"web": 0.75, "cache": 1}, abs=0.01), "h1": {ODD: 0}}
    assert seen["map"] == shares and seen["foreign"] == 0
    assert seen["moves"] == [[], [ODD, "h1", "h0", ""]]
    assert "1 move would take the local share of messages from 75.0% to 100.0%" in seen["text"]


def test_the_series_are_bounded_and_still_add_up(tmp_path):
    fleet = scattered_cells(4, 20, 20, seed=2).add(f"shop/{ODD}", 0).call("v0", f"shop/{ODD}", 1e6)
    text = fleet.run(tmp_path, "traffic", "--prometheus", "--most", 10).stdout
    promtool("check", "metrics", text=text)
    samples = {family.name: family.samples for family in text_string_to_metric_families(text)}
    pairs = samples["nearwire_pair_messages_per_second"]
    assert len(pairs) == 10 + len(["on rings", "remote"])
    assert len(samples["nearwire_service_cores"]) == len(samples["nearwire_service_kernel_cores"]) == 11
    assert sum(each.value for each in samples["nearwire_service_cores"]) == len(fleet.vms)
    assert sum(each.value for each in pairs) == pytest.approx(messages_in(fleet.flows))
    busiest = max(pairs, key=lambda each: each.value).labels
    assert (busiest["server_namespace"], busiest["server_workload"]) == ("shop", ODD)


def test_each_alert_fires_for_its_trouble_alone():
    promtool("check", "rules", FILES / "alerts.yaml")
    promtool("test", "rules", Path(__file__).with_name("troubles.yaml"))


def test_the_dashboard_and_the_alerts_ask_for_metrics_that_exist(tmp_path, make_lab):
    panels = json.loads((FILES / "dashboard.json").read_text())["panels"]
    rules = [{"record": f"panel:{each['id']}", "expr": each["targets"][0]["expr"]} for each in panels]
    (tmp_path / "panels.yaml").write_text(yaml.safe_dump({"groups": [{"name": "panels", "rules": rules}]}))
    promtool("check", "rules", tmp_path / "panels.yaml")

    lab = make_lab(1, 1)
    talker = lab.start("vm0", PYTHON, "-c", TALKER, plain=True)
    talker.wait_for_output("talking")
    fleet = Fleet(1).add("a", 0).add("b", 0).call("a", "b", connections_per_second=1)
    of_pairs = fleet.run(tmp_path, "traffic", "--prometheus").stdout
    wanted = set(re.findall(r"nearwire_\w+", str(rules) + (FILES / "alerts.yaml").read_text()))

    def offered():
        return set(re.findall(r"^\w+", lab.cli("status", "--prometheus").stdout + of_pairs, re.MULTILINE))

    wait_until(lambda: "nearwire_local_tcp_bytes_total" in offered(), "local TCP to be counted", 60)
    assert wanted <= offered()
