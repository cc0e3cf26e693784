#!/usr/bin/env python3
"""Counts the cache lines and pages that the guest touches in each turn of an event loop.

It single-steps a thread, which makes every turn look like one after a long sleep. A turn runs from the end of
one epoll wait to the start of the next. Prefetches are counted apart.
"""

import argparse
import ctypes
import os
import re
import signal
import subprocess
from collections import Counter
from collections.abc import Iterator
from dataclasses import dataclass, field
from pathlib import Path

from functions_run import DETACH, INTERRUPT, SEIZE, SINGLESTEP, WAIT_FOR_ALL, ptrace

GETREGS = 12
REGISTERS = "r15 r14 r13 r12 rbp rbx r11 r10 r9 r8 rax rcx rdx rsi rdi call rip cs flags rsp ss fs gs".split()
GUESTS = ("/libnearwire.so", "/nearwire-loader")
WAITS = (232, 281, 441)
OPERAND = re.compile(r"%(fs|gs):(-?0x\w+)(?![\w(])|(?:%(\w+):)?(-?0x\w+)?\((?:%(\w+))?(?:,%(\w+),(\d))?\)")
LINE, PAGE = 64, 4096


@dataclass
class Turn:
    """Each dictionary says which function first touched a line."""

    instructions: int = 0
    calls: list[int] = field(default_factory=list)
    code: dict[int, str] = field(default_factory=dict)
    data: dict[int, str] = field(default_factory=dict)
    prefetched: dict[int, str] = field(default_factory=dict)


def disassemble(path: str, base: int) -> dict[int, tuple[str, str]]:
    """Returns each instruction's function and text, by address."""
    listing = subprocess.check_output(["objdump", "-dC", "--no-show-raw-insn", path], text=True)
    instructions, function = {}, ""
    for line in listing.splitlines():
        if line.endswith(">:"):
            function = re.sub(r"nearwire::\w+::|\(anonymous namespace\)::", "", line[18:-2]).split("(")[0]
        elif found := re.match(r" +(\w+):\t(.*)", line):
            instructions[base + int(found[1], 16)] = function, found[2]
    return instructions


def operands(text: str, registers: dict[str, int], base: int) -> Iterator[int]:
    if text.startswith(("push", "call", "pop", "ret")):
        yield registers["rsp"] - 8 * text.startswith(("push", "call"))
    if text.startswith("lea") or "nop" in text:
        return
    if "(%rip)" in text:
        yield base + int(text.split("# ")[1].split()[0], 16)
        return
    for segment, absolute, other_segment, offset, start, index, scale in OPERAND.findall(text):
        parts = [registers.get(name, 0) for name in (segment or other_segment, start)]
        parts += [int(absolute or offset or "0", 16), registers.get(index, 0) * int(scale or 0)]
        yield sum(parts) % 2**64


def turns(thread: int, path: str, base: int) -> Iterator[Turn]:
    instructions = disassemble(path, base)
    values = (ctypes.c_ulong * 27)()
    turn = None
    ptrace(SEIZE, thread)
    ptrace(INTERRUPT, thread)
    while os.WIFSTOPPED(status := os.waitpid(thread, WAIT_FOR_ALL)[1]):
        ptrace(GETREGS, thread, 0, ctypes.addressof(values))
        registers = dict(zip(REGISTERS, values))
        if turn and registers["call"] < 1024:
            turn.calls.append(registers["call"])
        if registers["call"] in WAITS and registers["r10"] % 2**32 != 0:
            if turn:
                yield turn
            turn = Turn()
        if turn and registers["rip"] in instructions:
            function, text = instructions[registers["rip"]]
            turn.instructions += 1
            turn.code.setdefault(registers["rip"] // LINE, function)
            for address in operands(text, registers, base):
                (turn.prefetched if "prefetch" in text else turn.data).setdefault(address // LINE, function)
        ptrace(SINGLESTEP, thread, 0, 0 if os.WSTOPSIG(status) == signal.SIGTRAP else os.WSTOPSIG(status))


def describe(name: str, lines: dict[int, str], with_pages: bool) -> None:
    pages: dict[int, list[str]] = {}
    for line, function in lines.items():
        pages.setdefault(line * LINE // PAGE, []).append(function)
    print(f"  {name}: {len(lines)} lines on {len(pages)} pages")
    for page, functions in sorted(pages.items()) if with_pages else ():
        print(f"    {page * PAGE:x}", *(f"{each}*{count}" for each, count in Counter(functions).items()))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("thread", type=int, help="the id of a process or thread")
    parser.add_argument("--turns", type=int, default=5)
    parser.add_argument("--pages", action="store_true", help="list each page and its functions")
    options = parser.parse_args()
    maps = Path(f"/proc/{options.thread}/maps").read_text().splitlines()
    mapping = next((line.split() for line in maps if line.endswith(GUESTS)), None)
    if mapping is None:
        parser.error(f"{options.thread} does not run under Nearwire")
    base = int(mapping[0].split("-")[0], 16)
    for _, turn in zip(range(options.turns), turns(options.thread, mapping[5], base)):
        print(f"{turn.instructions} instructions, and the system calls", *turn.calls)
        for name in ("code", "data", "prefetched"):
            describe(name, getattr(turn, name), options.pages)
    ptrace(DETACH, options.thread)


if __name__ == "__main__":
    main()
