"""fill.py FOLDER REDIS POSTGRES: puts the pages of a folder into both stores, each given as HOST:PORT."""

import sys
from pathlib import Path

import psycopg2
import redis

cache = redis.from_url(f"redis://{sys.argv[2]}")
with psycopg2.connect(f"postgres://postgres@{sys.argv[3]}/postgres") as database, database.cursor() as cursor:
    cursor.execute("CREATE TABLE pages (name text PRIMARY KEY, page bytea)")
    for file in Path(sys.argv[1]).iterdir():
        name, page = f"/{file.name}", file.read_bytes()
        cache.set(name, page)
        cursor.execute("INSERT INTO pages VALUES (%s, %s)", (name, page))
