"""Plays the host's other software: loads foreign_map.bpf.c, and puts sockets in its map."""

import ctypes
import os
import socket
import struct
import subprocess

from harness import BUILD

LIBBPF = ctypes.CDLL("libbpf.so.1", use_errno=True)
SYS_PIDFD_GETFD = 438


def call(name, *arguments):
    result = getattr(LIBBPF, name)(*arguments)
    assert result >= 0, f"{name}: {os.strerror(ctypes.get_errno())}"
    return result


def pointer_from(name, *arguments):
    function = getattr(LIBBPF, name)
    function.restype = ctypes.c_void_p
    result = function(*arguments)
    assert result, f"{name}: {os.strerror(ctypes.get_errno())}"
    return ctypes.c_void_p(result)


class ForeignMap:
    """`program` handles the bytes of its sockets."""

    def __init__(self, program=None):
        self._object = pointer_from("bpf_object__open_file", bytes(BUILD / "bpf/foreign_map.bpf.o"), None)
        self._links = []
        call("bpf_object__load", self._object)
        self._map = call("bpf_object__find_map_fd_by_name", self._object, b"foreign_map")
        if program:
            kind = call("bpf_program__expected_attach_type", self._program(program))
            call("bpf_prog_attach", call("bpf_program__fd", self._program(program)), self._map, kind, 0)

    def _program(self, name):
        return pointer_from("bpf_object__find_program_by_name", self._object, name.encode())

    def hook(self, end, program="enrol"):
        """Attaches a sockops program to the cgroup of the end's VM, which is the lab's own."""
        root = subprocess.check_output(["findmnt", "-nft", "cgroup2", "-o", "TARGET"], text=True).strip()
        group = open(f"/proc/{end.pid}/cgroup").read().split("0::")[1].strip()
        assert end.vm in group
        folder = os.open(root + group, os.O_RDONLY)
        self._links.append(pointer_from("bpf_program__attach_cgroup", self._program(program), folder))
        os.close(folder)

    def add(self, end, key=None):
        """Puts the end's open connection in the map, from outside, as a tracer does when it starts."""
        process = os.pidfd_open(end.pid)
        copy = ctypes.CDLL(None).syscall(SYS_PIDFD_GETFD, process, end("c.fileno()"), 0)
        with socket.socket(fileno=copy):
            call("bpf_map_update_elem", self._map, key or self._key(end), struct.pack("I", copy), 0)
        os.close(process)

    def remove(self, end, key=None):
        call("bpf_map_delete_elem", self._map, key or self._key(end))

    def freeze(self):
        """Only its own programs can change it from now on."""
        call("bpf_map_freeze", self._map)

    def is_empty(self):
        return LIBBPF.bpf_map_get_next_key(self._map, None, ctypes.create_string_buffer(8)) < 0

    def close(self):
        for link in self._links:
            LIBBPF.bpf_link__destroy(link)
        LIBBPF.bpf_object__close(self._object)

    @staticmethod
    def _key(end):
        return struct.pack("2I", *end("c.getsockname()[1], c.getpeername()[1]"))
