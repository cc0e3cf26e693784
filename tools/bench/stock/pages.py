"""The stock shop's Flask service. It takes half of each page from Redis and half from PostgreSQL."""

import psycopg2
import redis
from flask import Flask


def create(redis_endpoint: str, postgres_endpoint: str) -> Flask:
    cache = redis.from_url(f"redis://{redis_endpoint}")
    database = psycopg2.connect(f"postgres://postgres@{postgres_endpoint}/postgres")
    database.autocommit = True

    def page(number: int) -> bytes:
        cached: bytes = cache[f"/{number}"]
        with database.cursor() as cursor:
            cursor.execute("SELECT page FROM pages WHERE name = %s", (f"/{number}",))
            stored = bytes(cursor.fetchall()[0][0])
        half = len(stored) // 2
        return cached[:half] + stored[half:]

    application = Flask(__name__)
    application.add_url_rule("/<int:number>", view_func=page)
    return application
