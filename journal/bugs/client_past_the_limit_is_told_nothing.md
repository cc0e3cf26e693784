# A client past the limit was told nothing

A model saw it, as an independent tester.

**How it showed.** With 256 idle clients on the control socket, a command said after 5 s that no agent answers. A program that sent over 64 KiB read only an end of file.

**Cause.** The agent closed such a connection without a word.

**Fix.** It answers with the limit, and then closes. A refused client is kept for up to a second, until it has sent its request, since it would otherwise
get `EPIPE` and never read. The refusal has `"busy": true`, on which the commands try again for as long as they did before. The metrics' server answers 503 or 431.
Past 16 refused clients at once, the agent still closes without a word, so that they cannot use up its files.

**Test.** `tests/bugs/agent/client_past_the_limit_is_told_nothing.py`
