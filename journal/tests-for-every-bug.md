# A test for every bug, open or fixed

Independent testers, all models, broke 0.3.0 in 176 ways while its 105 tests passed. Each find came with a script that
drives the unchanged product and exits with 0, 1 or 2. Every open bug needs a test that is expected to fail, and every fix a
test that fails without it.

## Options

- **Rewrite each script as a pytest case on `harness.Lab`.** That gives the least code. But a rewrite can lose the trigger, and
  half of the scripts need hosts that the lab does not make. It was not tried.
- **Copy them as they are.** They had 20,900 lines, much of it the same preamble many times over.
- **Keep each script's body, and move the preambles into one module for each folder.** This was chosen, and left 12,100
  lines after formatting. A program did the move, by deleting the statements whose syntax trees equalled the module's.

The mark for an open bug is a line in its own script, and not an entry in a list, so that fixes made side by side do not conflict.
Only an exit of 1 counts as the expected failure. A failed set-up, a time-out, or a pass of an open script fails the test.

## What the move showed

On 113b47f, 169 of the 176 showed their bug at the first try. They took 2,700 s in all, 13 at a time.

- The three for the systemd drop-in need an installation, not a build folder.
- Two for Debian's kernel leaned on another emulator's layout. podman cannot keep containers on the overlay that is our emulator's root.
- `make_install_crashes_starting_programs.py` is a race, and missed once.
- `madvise_leaves_old_data_after_dlclose.sh` did not show in seven runs, nor did its original. It depends on where the kernel puts a mapping.

flake8 lets these scripts have long lines and unread variables, since they hold other programs in strings and keep sockets open that way.

## The second soak

Once a socket that has changed hands stays on TCP, a conversation of up to 30 rounds makes only its first hand-over on rings.
`soak_hands.py --late` keeps a connection plain until its last round, and counts the hand-overs that found unread ring bytes.
On 113b47f, 112 did among 228 ends. The test asks for one in twenty.

## A hang that was bash's

`test_a_program_under_nearwire_needs_no_agent[exec-through-a-shell]` hung once in about a hundred runs. We suspected a race in the wrapper, and
read that code in vain. Fourteen copies side by side then all hung, and a backtrace showed bash still in `~/.bashrc`. With a socket for its input,
bash takes itself for a remote shell and reads that file, where a version manager waited a minute for its own lock. The test now passes `--norc`,
and 110 runs, ten at a time, passed.
