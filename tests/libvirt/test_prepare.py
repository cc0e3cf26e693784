"""`nearwire libvirt prepare`, on a real libvirtd. No domain is started."""

import pytest
from domains import HOOK


@pytest.fixture(scope="module")
def host(rig):
    return rig.add_host()


def definition(vm):
    return vm.host.virsh("dumpxml", "--security-info", vm.name)


def test_it_prints_the_changes_applies_them_once_and_takes_them_out(rig, host):
    vm = rig.define(host, devices="<graphics type='vnc' passwd='sesame'/>")
    words = "prepare", vm.name, "--address", f"{vm.address},fd00::1", "--tenant", "a'<&\"b", "--peers", 9
    before, changes = definition(vm), host.libvirt(*words)
    assert "+    <iommu model='intel'>" in changes and definition(vm) == before
    assert "sesame" not in changes + host.libvirt(*words, "--apply")
    assert definition(vm).count("hotplug='off'") == 10 and "a'&lt;&amp;&quot;b" in definition(vm)
    assert host.libvirt("prepare", vm.name) == host.libvirt("prepare", vm.name, "--apply") == ""
    host.libvirt("prepare", vm.name, "--undo", "--apply")
    assert "nearwire" not in definition(vm).replace("nearwire-libvirt-", "") and "sesame" in definition(vm)


@pytest.mark.parametrize(
    "machine, words, complaint",
    [("pc", ["--address", "::2"], "not q35"), ("q35", [], "--address"), ("q35", ["--address", "x"], "'x'")],
)
def test_it_refuses_what_cannot_work(rig, host, machine, words, complaint):
    before = definition(vm := rig.define(host, machine=machine))
    with pytest.raises(RuntimeError, match=complaint):
        host.libvirt("prepare", vm.name, "--apply", *words)
    assert definition(vm) == before


def test_a_clone_does_not_start_with_the_monitor_of_its_original(rig, host):
    vm = rig.define(host)
    host.libvirt("prepare", vm.name, "--address", vm.address, "--apply")
    lines = definition(vm).replace(f">{vm.name}<", ">clone<").splitlines()
    host.virsh("define", "/dev/stdin", input="".join(line for line in lines if "<uuid>" not in line))
    with pytest.raises(RuntimeError, match="clone is a copy"):
        host.virsh("start", "clone")
    with pytest.raises(RuntimeError, match="--address"):
        host.libvirt("prepare", "clone", "--apply")
    host.libvirt("prepare", "clone", "--address", "10.77.0.99", "--apply")
    assert host.virsh("domuuid", vm.name).strip() not in host.virsh("dumpxml", "clone")


def test_the_monitor_of_release_0_5_0_is_rewritten_or_taken_out(rig, host):
    vm = rig.define(host)
    host.libvirt("prepare", vm.name, "--address", vm.address, "--apply")
    new = definition(vm)
    old = new.replace("'-qmp'", "'-mon'")
    old = old.replace("chardev:nearwire-monitor", "id=nearwire-monitor,chardev=nearwire-monitor,mode=control")
    assert "'-mon'" in old and "'-mon'" not in new
    host.virsh("define", "/dev/stdin", input=old)
    assert "libvirt-domains" not in host.complaints()
    host.libvirt("prepare", vm.name, "--apply")
    assert definition(vm) == new
    host.virsh("define", "/dev/stdin", input=old)
    host.libvirt("prepare", vm.name, "--undo", "--apply")
    assert "qemu:arg" not in definition(vm)


def test_doctor_names_a_missing_hook(rig, host):
    host.libvirt("prepare", rig.define(host).name, "--address", "10.77.0.9", "--apply")
    host.call("mv", HOOK, "/etc/hook")
    complaints = host.complaints()
    host.call("mv", "/etc/hook", HOOK)
    assert "install -D" in complaints["libvirt-hook"]


def test_a_root_port_that_a_new_device_has_taken_is_replaced(rig, host):
    vm = rig.define(host)
    host.libvirt("prepare", vm.name, "--address", vm.address, "--peers", 2, "--apply")
    for _ in range(2):
        host.virsh("attach-interface", vm.name, "bridge", "br0", "--model", "virtio", "--config")
    assert f"prepare {vm.name} --apply" in host.complaints()["libvirt-domains"]
    host.libvirt("prepare", vm.name, "--apply")
    assert "libvirt-domains" not in host.complaints()
    assert definition(vm).count("hotplug='off'") == definition(vm).count("<interface ") == 3
