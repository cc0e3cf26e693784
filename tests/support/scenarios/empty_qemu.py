"""A QEMU with Nearwire's devices and no operating system, under software emulation."""

import json
import socket

from rig.commands import until


class Qemu:
    def __init__(self, rig, name, *more):
        self.monitor, self.own = rig.folder / f"{name}.qmp", rig.folder / f"{name}.own"
        words = f"""qemu-system-x86_64 -accel tcg -m 64 -smp 1,maxcpus=2 -nodefaults -display none -nic none
            -M q35,kernel-irqchip=split -device intel-iommu,intremap=on
            -qmp unix:{self.monitor},server=on,wait=off -qmp unix:{self.own},server=on,wait=off
            -device virtio-serial -chardev socket,id=port,path={rig.folder}/{name}.port,server=on,wait=off
            -device virtserialport,id=agent,chardev=port,name=org.nearwire.agent
            -device pcie-root-port,id=nearwire0,chassis=1,io-reserve=0
            -device pcie-root-port,id=nearwire1,chassis=2,io-reserve=0"""
        self.program = rig.start(*words.split(), *more)
        until(self.own.exists, 60, "QEMU")
        self.state()

    def ask(self, command, **arguments):
        with socket.socket(socket.AF_UNIX) as monitor:
            until(lambda: monitor.connect_ex(str(self.own)) == 0, 10, "QEMU's monitor")
            answers = (each for each in map(json.loads, monitor.makefile()) if "return" in each or "error" in each)
            for order in {"execute": "qmp_capabilities"}, {"execute": command, "arguments": arguments}:
                monitor.sendall(json.dumps(order).encode())
                answer = next(answers)
            return answer["return"]

    def state(self):
        return "ended" if self.program.process.poll() is not None else self.ask("query-status")["status"]
