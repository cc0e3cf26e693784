#!/usr/bin/python3
# Status: fixed
"""Plain Python: an asyncio program with an open connection starts a multiprocessing worker. The worker closes that connection, and makes
one with a reader thread and a time-out, as client libraries do. The reader sleeps in poll to its time-out, with the answer in its ring.
Same cause as forked_worker_misses_one_shot_event.py. (B4, D4, D13)

Control: the parent's connection is not in the event loop.
"""
from rig.c_client import run

run(r"""
import asyncio, multiprocessing, queue, socket, sys, threading, time
from rig.warming import rounds_onto_rings
def read(s, answers):
    try:
        while data := s.recv(1): answers.put(data)
    except TimeoutError: answers.put(None)
def worker(inherited):
    inherited.close()
    for connection in range(20):
        s, answers = socket.create_connection((sys.argv[1], 7000), timeout=5), queue.Queue()
        reader = threading.Thread(target=read, args=(s, answers), daemon=True)
        reader.start()
        for index in range(60) if connection else rounds_onto_rings(s, 60):
            time.sleep(0.003)
            began = time.time()
            s.send(b"x"), answers.get()
            if (took := time.time() - began) > 3: return print(f"request {index} of connection {connection} took {took:.1f} s")
        s.shutdown(socket.SHUT_WR), reader.join(), s.close()
    print("1200 answers")
async def main():
    s = socket.create_connection((sys.argv[1], 7000))
    if sys.argv[2] == "1": streams = await asyncio.open_connection(sock=s)
    await asyncio.sleep(0.1)
    child = multiprocessing.Process(target=worker, args=(s,))
    child.start(), child.join()
asyncio.run(main())
""", lambda said: said == "1200 answers", ".py", ["/usr/bin/python3"])
