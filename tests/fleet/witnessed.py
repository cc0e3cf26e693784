"""One VM's program for record_faults.py. It keeps connections to other VMs, and logs how each ends.

witnessed.py LOG RUN ADDRESS...
"""

import asyncio
import errno
import json
import random
import sys
import time

PORT = 7000
log, RUN, ADDRESSES = open(sys.argv[1], "a", buffering=1), sys.argv[2], sys.argv[3:]


def note(event, **more):
    print(json.dumps({"at": time.monotonic(), "run": RUN, "event": event, **more}), file=log)


async def attend(reader, writer, talk):
    """Each end first names its run."""
    name = f"{RUN} {writer.get_extra_info('sockname')} {writer.get_extra_info('peername')} {random.random()}"
    try:
        writer.write(RUN.encode() + b"\n")
        peer = (await reader.readline()).decode().strip()
        if peer:
            note("open", name=name, peer=peer, kind=talk.__name__)
            note("end", name=name, how=await talk(reader, writer))
    except asyncio.IncompleteReadError:
        note("end", name=name, how="EOF")
    except OSError as error:
        note("end", name=name, how=errno.errorcode.get(error.errno, "timeout"))
    writer.close()


async def echo(reader, writer):
    while (line := await reader.readline()) not in (b"bye\n", b""):
        writer.write(line)
    return "bye" if line else "EOF"


async def idle(reader, _):
    return "stray bytes" if await reader.read(1) else "EOF"


async def busy(reader, writer, count=10**9):
    for _ in range(count):
        writer.write(line := random.randbytes(200).hex().encode() + b"\n")
        if await reader.readexactly(len(line)) != line:
            return "wrong bytes"
        await asyncio.sleep(0.1)
    writer.write(b"bye\n")
    return "bye"


async def brief(reader, writer):
    return await busy(reader, writer, random.randint(1, 20))


async def keep(talk, address=None):
    while True:
        try:
            dialling = asyncio.open_connection(address or random.choice(ADDRESSES), PORT)
            ends = await asyncio.wait_for(dialling, 0.5)
        except OSError:
            await asyncio.sleep(0.1)
            continue
        await attend(*ends, talk)


async def watch_stalls():
    while True:
        before = time.monotonic()
        await asyncio.sleep(0.1)
        if (late := time.monotonic() - before - 0.1) > 0.2:
            note("stall", seconds=late)


async def main():
    await asyncio.start_server(lambda *ends: attend(*ends, echo), port=PORT, reuse_address=True)
    lasting = [keep(talk, random.choice(ADDRESSES)) for talk in (idle, idle, busy)]
    await asyncio.gather(watch_stalls(), keep(brief), *lasting)


asyncio.run(main())
