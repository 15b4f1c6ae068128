#!/usr/bin/env python3
"""Serves ports of 127.0.0.1 at ::1 too, with the delay of a distant machine: delay.py ROUND_TRIP_MS PORT..."""
import asyncio
import contextlib
import functools
import sys


async def copy(reader, writer, seconds):
    loop = asyncio.get_running_loop()
    under_way = asyncio.Queue(256)

    async def deliver():
        with contextlib.suppress(OSError), contextlib.closing(writer):
            while (piece := await under_way.get())[1]:
                await asyncio.sleep(piece[0] - loop.time())
                writer.write(piece[1])
                await writer.drain()

    delivery = asyncio.create_task(deliver())
    with contextlib.suppress(OSError):
        while data := await reader.read(1 << 18):
            await under_way.put((loop.time() + seconds, data))
    await under_way.put((0, b""))
    await delivery


async def serve(port, round_trip, near_reader, near_writer):
    # A real connection takes a round trip to open.
    await asyncio.sleep(round_trip)
    try:
        far_reader, far_writer = await asyncio.open_connection("127.0.0.1", port)
    except OSError:
        near_writer.close()
        return
    await asyncio.gather(copy(near_reader, far_writer, round_trip / 2), copy(far_reader, near_writer, round_trip / 2))


async def main(round_trip, *ports):
    for port in map(int, ports):
        await asyncio.start_server(functools.partial(serve, port, float(round_trip) / 1000), "::1", port)
    await asyncio.Event().wait()


if __name__ == "__main__":
    asyncio.run(main(*sys.argv[1:]))
