# True reasons for TCP, and services that keep reconnecting

## The problem

`ss` said "not under Nearwire" of a server that accepts through io_uring, and of a forked child with a quiet connection. Neither had called
the agent. `system_calls` stood for five different causes. Nothing pointed at nginx's default upstream, whose connections end too soon for rings.

## What is done

| Case | Chosen | Not chosen |
|---|---|---|
| io_uring | A process that gives it a socket calls the agent, and says that it may hold sockets that it never saw | Looking for an io_uring among its descriptors: Node and MariaDB have one for files alone |
| A quiet forked child | `ss` itself searches `/proc`, for the rows that the agent could not explain | A session for each child, or for its parent, would slow a server that forks for each connection. A search in the agent would hold up pairing |
| The causes of `system_calls` and `shared` | More words after the reason | New codes, which would break queries on the old ones |
| Reconnecting | `doctor` counts each VM's sockets in `TIME_WAIT`, which are the last minute's connections | Sampling, as `assess` does, misses connections that last a millisecond |

## What is left

- The metrics still count the bytes of the first two under `not_under_nearwire`. Only `ss` takes the second look.
- A closed connection has no process. `doctor` names nginx if it listens in the client's VM, and a server by the name of its process. So
  `python3 -m gunicorn` gets the general advice.
- `doctor` misses connections that end with a reset, and those that the client closes first behind a service's translated address.
