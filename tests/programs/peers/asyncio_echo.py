"""Usage: asyncio_echo.py PORT. Returns what it receives."""

import asyncio
import sys


async def echo(reader, writer):
    while data := await reader.read(1 << 18):
        writer.write(data)
        await writer.drain()
    writer.close()


async def main():
    server = await asyncio.start_server(echo, port=int(sys.argv[1]))
    await server.serve_forever()


asyncio.run(main())
