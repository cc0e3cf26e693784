# A stricter second soak

| Before | Now |
|---|---|
| Every socket had a keepalive | Half have none. The control on plain TCP keeps them, since it would wait for ever after a lost reset |
| An error's delay counted from the end of the command that crashed the VM | From its start |
| Only a conversation that never finished counted as a hang | So does any wait of over 5 s, apart from the two ends' own rests and an agent's pauses |
| A run could pass with no worker killed in a hand-back | It goes on for up to a minute more, and then fails |
| With `--late`, a twentieth of the ends had to change hands on ring bytes | So must a fifth of the connections' first hand-overs. No later one can have any |
| Only the tests set `NEARWIRE_EAGER` | The soak sets it |

The last row came from the first two runs. The manual's command had tested almost nothing, since a service with such short connections learns not to offer them.

Each run had 24 pairs for 240 s, on 4 busy cores with Linux 7.3. None had a wrong byte, a false end of file or a late error.

| Seed | Commit | Mode | Ends | Those that used rings | First hand-overs on ring bytes | Kills in a hand-back | Breaches |
|---|---|---|---|---|---|---|---|
| 41001 | e9b9e2f | late, not eager | 18,508 | 294 | 209 of 13,008 | 6 | Rings were hardly used, and few hand-overs had ring bytes |
| 41002 | e9b9e2f | not eager | 10,684 | 122 | | 0 | Rings were hardly used, and no kill hit |
| 41003 | f81bdb9 | late | 17,570 | 10,974 | 5,506 of 12,404 | 12 | None |
| 41004 | f81bdb9 | | 8,545 | 2,229 | | 14 | None |
| 41005 | f81bdb9 | late | 17,025 | 10,068 | 5,041 of 12,055 | 15 | None |
| 41007 | 82ee761 | late | 15,704 | 9,553 | 4,829 of 11,059 | 17 | None |
| 41008 | 82ee761 | | 7,919 | 2,069 | | 13 | None |
| 41009 | 82ee761 | late | 15,978 | 9,146 | 4,528 of 11,223 | 13 | None |

The longest wait was 2.8 s. A tester's own soak of hand-overs ran for 90 s on e9b9e2f and on 82ee761, with no failure in 73,563 of them. That says little about rings,
since only 11 of the 12,553 that it sampled had unread ring bytes.

Its programs have one thread each, so it cannot find [what goes wrong beside a spawn](bugs/spawn_beside_close_leaks_connection.md).
