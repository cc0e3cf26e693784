"""What an operator does to a fleet: pause a machine, retire one, and change the key."""

import json
import time

from agent_helpers import LoneAgent
from harness import NEARWIRE, wait_until
from partners import PROMISE, Partner, act, fleets, serve


def tell(lab, host, *words, check=True):
    return lab.cli("fleet", *words, "--state-dir", lab.state_folder(host), check=check)


def test_an_announced_pause_keeps_connections_and_hides_no_later_crash(make_lab):
    lab = make_lab(3, 1)
    serve(lab, "vm0"), serve(lab, "vm1")
    kept = [Partner(lab, "vm1", "vm0", "again"), Partner(lab, "vm0", "vm1", "again")]
    assert tell(lab, "host0", "pause", "300").stderr == ""
    for words in ("pause", "host0"), ("partition", "host0"):
        act(lab, *words)
    time.sleep(PROMISE)
    lab.cli("agent", "reload", "--state-dir", lab.state_folder("host1"))
    time.sleep(PROMISE)
    for words in ("heal", "host0"), ("resume", "host0"):
        act(lab, *words)
    tell(lab, "host0", "resume")
    for partner in kept:
        partner.assert_intact()
    partner = Partner(lab, "vm2", "vm0")
    partner.assert_failed(act(lab, "crash", "host0"))
    assert "600" in tell(lab, "host1", "pause", "601", check=False).stderr


def test_a_retired_host_stays_forgotten_though_the_settings_name_it(make_lab):
    lab = make_lab(3, 1)
    for address, refusal in ("10.2.0.3", "has a VM"), ("10.2.0.1", "another host"), ("10.2.0.9", "no host"):
        assert refusal in tell(lab, "host0", "retire", address, check=False).stderr
    act(lab, "crash", "host2")
    wait_until(lambda: fleets(lab)[0]["reachable_hosts"] == 2, "the verdict")
    tell(lab, "host0", "retire", "10.2.0.3")
    wait_until(lambda: [fleet["known_hosts"] for fleet in fleets(lab)] == [2, 2], "the host to be forgotten")
    for host in "host0", "host1":
        lab.cli("agent", "reload", "--state-dir", lab.state_folder(host))
    assert [fleet["known_hosts"] for fleet in fleets(lab)] == [2, 2]


def test_hosts_change_their_key_one_at_a_time_and_reject_nothing(folder):
    hosts = ["10.0.0.1", "10.0.0.2"]
    for key in "old", "new":
        (folder / key).write_text(key * 16)
        (folder / key).chmod(0o600)

    def configure(host, key, second):
        (folder / f"{host}.toml").write_text(
            f'[fleet]\nlisten = "{host}:7946"\npeers = ["{hosts[0]}:7946"]\n'
            f'key_file = "{folder / key}"\nsecond_key_file = "{second and folder / second}"\n'
        )

    with LoneAgent(folder) as place:

        def ask(host, *words, check=True):
            return place.cli(*words, "--state-dir", folder / host, check=check)

        def fleet(host):
            return json.loads(ask(host, "status", "--json").stdout)["hosts"][0]["fleet"]

        for host in hosts:
            place.run("ip", "address", "add", host, "dev", "lo")
            configure(host, "old", "")
            place.start(NEARWIRE, "agent", "--state-dir", folder / host, "--config", folder / f"{host}.toml")
            wait_until(lambda: ask(host, "status", check=False).returncode == 0, "the agent")
        for keys in ("old", "new"), ("new", "old"), ("new", ""):
            for host in hosts:
                configure(host, *keys)
                ask(host, "agent", "reload")
                wait_until(lambda: fleet(host)["reachable_hosts"] == 2, "the other host")
                assert ask(host, "fleet", "resume").stderr == ""
                assert [fleet(each)["datagrams_rejected"] for each in hosts] == [0, 0]
        configure(hosts[0], "new", "absent")
        assert "fleet.second_key_file" in ask(hosts[0], "agent", "reload", check=False).stderr
