"""Code that is made at run time misses no byte, and the usual generators keep rings. See generated.c."""

import pytest
from harness import PYTHON, TEST_BIN

EAGER = {"NEARWIRE_EAGER": "wait"}
WAYS = ["writable", "protected", "in_variable", "in_file", "mapped_twice", "attached"]
WHEN = pytest.mark.parametrize("when", ["before", "after"])


@pytest.fixture
def ring_bytes(make_lab):
    """Gives a function that runs a program, which passes about 2,100 bytes."""
    lab = make_lab(1, 1)

    def run(*command):
        assert lab.run("vm0", *command, env=EAGER).stdout == "passed\n"
        return lab.totals()["shm_bytes"]

    return run


@WHEN
@pytest.mark.parametrize("how", WAYS)
def test_a_generated_call_moves_the_process_to_tcp(ring_bytes, how, when):
    used = ring_bytes(TEST_BIN / "raw_generated", how, "call", when)
    assert used == 0 if when == "before" else 50 < used <= 101


@WHEN
@pytest.mark.parametrize("how", ["protected", "in_file"])
def test_code_with_no_call_keeps_rings(ring_bytes, how, when):
    assert ring_bytes(TEST_BIN / "raw_generated", how, "libc", when) > 2000


SCRIPT = """import ctypes, mmap, socket, sys
def callback():
    return ctypes.CFUNCTYPE(ctypes.c_int)(lambda: 0)
def pattern():
    pcre = ctypes.CDLL("libpcre2-8.so.0")
    pcre.pcre2_compile_8.restype = ctypes.c_void_p
    code = pcre.pcre2_compile_8(b"a+b", ctypes.c_size_t(3), 0, bytes(8), bytes(9), None)
    assert pcre.pcre2_jit_compile_8(ctypes.c_void_p(code), 1) == 0
def own_memory():
    return mmap.mmap(-1, 4096, mmap.MAP_PRIVATE, 7)
def memory_through_libffi():
    return ctypes.CDLL(None).mmap(None, 4096, 7, mmap.MAP_PRIVATE | mmap.MAP_ANONYMOUS, -1, None)
make = globals()[sys.argv[1]]
kept = sys.argv[2] == "before" and make()
listener = socket.create_server(("127.0.0.1", 0))
client = socket.create_connection(listener.getsockname())
server = listener.accept()[0]
kept = kept or sys.argv[2] == "after" and make()
for _ in range(2100):
    client.send(b"x")
    assert server.recv(1) == b"x"
print("passed")"""


@WHEN
@pytest.mark.parametrize("use", ["callback", "pattern"])
def test_libffi_and_pcre_keep_rings(ring_bytes, use, when):
    assert ring_bytes(PYTHON, "-c", SCRIPT, use, when) > 2000


@WHEN
@pytest.mark.parametrize("use", ["own_memory", "memory_through_libffi"])
def test_libffi_excuses_only_its_own_memory(ring_bytes, use, when):
    assert ring_bytes(PYTHON, "-c", SCRIPT, use, when) == 0
