# assess took busy connections for short ones

**Found by.** A model, as an independent tester of release 0.3.0.

**How it showed.** For a client that makes 300 requests on each connection, `assess` foretold 10% of the bytes on rings. The real share was 98%.

**Cause.** It reads the sockets ten times a second, and called all traffic short whose connection had closed before the next reading.

**Fix.** The namespace also counts the connections that it opens. Four segments for each count as short, and the rest is shared among the closed
connections that a reading did catch, which tell where it went. A mix of very many short connections with a few busy ones is still taken for somewhat
shorter than it is.

**Test.** `tests/bugs/monitoring/assess_takes_busy_connections_for_short.py`
