"""A crash behind an IPVS service address. The kernel must have IPVS, so ctest runs this in the emulator."""

import pytest
from partners import PORT, Partner, act, serve


@pytest.mark.parametrize("tells_the_firewall", [0, 1])
def test_a_partner_behind_an_ipvs_address_gets_its_error(make_lab, tells_the_firewall):
    lab = make_lab(1, 3)
    script = "ip route add 10.96.0.0/24 dev eth0"
    for service, backend in ("10.96.0.1", "vm0"), ("10.96.0.2", "vm1"):
        serve(lab, backend)
        script += f"; ipvsadm -A -t {service}:{PORT} -s rr"
        script += f"; ipvsadm -a -t {service}:{PORT} -r {lab.addr(backend)} -m"
    script += f"; echo {tells_the_firewall} > /proc/sys/net/ipv4/vs/conntrack"
    lab.run("vm2", "sh", "-ec", script, plain=True)
    partner, bystander = Partner(lab, "vm2", "10.96.0.1"), Partner(lab, "vm2", "10.96.0.2", "again")
    act(lab, "crash", "vm0")
    assert partner.report()["ending"] == "ECONNRESET"
    bystander.assert_intact()
