"""Usage: amqp_client.py HOST PORT

Publishes random messages on one connection and checks that they all arrive on another, in order, until
standard input closes. It never reconnects.
"""

import random
import select
import sys

import pika

BATCH = 20


def main(host, port):
    where = pika.ConnectionParameters(host, int(port), heartbeat=0)
    publisher, consumer = (pika.BlockingConnection(where).channel() for _ in range(2))
    publisher.queue_declare("checked")
    deliveries = consumer.consume("checked", auto_ack=True, inactivity_timeout=60)
    checked = 0
    while not select.select([sys.stdin], [], [], 0)[0]:
        bodies = [random.randbytes(int(2 ** random.uniform(0, 17))) for _ in range(BATCH)]
        for body in bodies:
            publisher.basic_publish("", "checked", body)
        for body in bodies:
            assert next(deliveries)[2] == body, f"wrong message after {checked}"
            checked += 1
    assert checked > 0
    print(checked, "messages checked")


if __name__ == "__main__":
    main(*sys.argv[1:])
