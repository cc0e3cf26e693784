"""Real agents that follow addresses, as those of a large fleet do. Each address has eight homes."""

from harness import wait_until
from partners import Partner, act, fleets, serve

HOSTS = 12


def following_lab(make_lab):
    lab = make_lab(HOSTS, 1, up_args=["--set", "fleet.directory_hosts=1"])
    wait_until(lambda: all(fleet["reachable_hosts"] == HOSTS for fleet in fleets(lab)), "the fleet to form")
    return lab


def test_a_hosts_crash_gives_its_errors_and_keeps_the_other_connections(make_lab):
    lab = following_lab(make_lab)
    serve(lab, "vm0"), serve(lab, "vm1")
    kept = Partner(lab, "vm2", "vm1", "again")
    partners = [Partner(lab, f"vm{vm}", "vm0") for vm in range(1, 6)]
    crashed = act(lab, "crash", "host0")
    for partner in partners:
        partner.assert_failed(crashed)
    kept.assert_intact()


def test_no_host_retires_one_that_answers_and_has_a_vm(make_lab):
    lab = following_lab(make_lab)
    for host in lab.hosts[1:]:
        refusal = lab.cli("fleet", "retire", "10.2.0.1", "--state-dir", lab.state_folder(host), check=False)
        assert "has a VM" in refusal.stderr
