# The bugs' scripts: filing, headers, one rig, and tests that could not fail

## The problem

625 scripts lay in twelve folders, some named for how their bugs were found. Each folder had a rig of its own, with its own way to run a command, wait and
exit. The runner searched a script's text for `Systemd(` or `needs_old=True`. An open script passed if it exited with 1, which is also what Python gives for a failed import.
No control was ever run. Thirteen scripts passed whatever happened, and two tests turned a missed bar into an expected failure as they ran.

## Filing and headers

The scripts are in 19 folders by subject, under their old names. A header says what each needs, and [the README](../tests/bugs/README.md) has the keys.

- **ctest reads the headers when it starts,** by `TEST_INCLUDE_FILES`. Reading them in CMake would have reconfigured the build at each edit of a script.
- **Times are not in the headers.** They are in one file, `tests/suite/times.txt`, with the other tests', so that recording them again changes one file and not 625.
- **The runner boots the emulator,** so any rig runs on Debian's kernel. The two MPTCP scripts moved there by one line each. Against 0.3.0 they still show their bugs, one with an error after 61 s.
- **The list of known faults is generated** from the open scripts' headers. The ranks are a model's judgement.

The move broke one script, which imported a module from inside a string. Of 36 fixed scripts from all the rigs, run against 0.3.0 or 0.2.0, 26 showed their bugs.
Eight of the other ten were also run in their old form against the same build. Seven gave the same result, so their bugs probably came after that release. The eighth is a race.

## The rig

`verdict`, `commands`, `lab` and `agent` now hold what each rig had a copy of. Three rigs that ran a script's functions in VMs became one.

Nine ways to write a script remain on those parts, and four classes are still called `Host`. Three of them share `Agent`. We did not merge them further. Their networks differ on purpose
(a bridge for each host, one switch, a veth pair, a container engine), and so does what `agent.kill()` kills. A merge would have changed the set-up of 280 fault scripts while the agent and the fleet were being rebuilt against them.

## Tests that could not fail

| Test | Now | Evidence |
|---|---|---|
| Ten scripts that showed "now and then" | Must show in one of 8 runs | Each showed in 9 of 9 runs on busy cores |
| `poll_reports_room_in_hand_back` | In one of 30 | It showed in 5 of 9 |
| `keepalive_stalls_deferred_accept` | Must show on Linux 6.15 or later, and not before | The kernel decides, and no race |
| `uwsgi_reload_on_busy_cores_truncates_downloads` | The suite runs only its control | A try takes 150 s, and none of three met its bar of twice plain TCP's cuts. They had 51 against 34, 51 against 43, and 24 against 13. It is an experiment, and no gate |
| The open scripts' controls | Run, and must pass | One script had none. One [kept its trigger](bugs/keepalive_stalls_deferred_accept.md) |
| The programs' share after 2 s | A file fails if over a quarter of its shares, and more than one, are late | None was late in 58 tests at a load average of 90. A strict bar for each would still measure the wait for a core |
| The short soak's first bursts | More than five ends that spill fail it | Five is the most that [was ever seen](overhearing.md) |
