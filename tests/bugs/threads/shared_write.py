"""A client whose long write meets a reset, while a program outside Nearwire holds the socket too."""

from rig import TRACER, run

SOURCE = r"""
static int s, gate[2], reader;
static void start_reader(void) {
  if ((reader = fork())) return;
  dup2(s, 0), dup2(gate[0], 1), close(gate[1]);
  if (EXECUTES_LATE) read(0, (char[6]){0}, 6), read(1, (char[1]){0}, 1);
  execve("/bin/sh", (char*[]){"sh", "-c", "read go <&1; exec cat >/dev/null 2>&1", 0}, 0);
}
static void* writer(void* unused) { be_traced(), write_for_long(s); return 0; }
static int test(void) {
  pthread_t thread;
  int status;
  start_tracer(SYS_sendmsg, 100);
  s = warm(dial()), pipe(gate);
  if (trigger) write(s, "unread", 6), poll(&(struct pollfd){s, POLLIN}, 1, 5000);
  if (!DURING) start_reader(), usleep(500000);
  write(s, "DRAIN", 5), pthread_create(&thread, 0, writer, 0);
  if (DURING) usleep(100000), start_reader();
  is_stopped_within(DURING ? 15 : 8), write(dial(), "RESET", 5);
  if (poll(&(struct pollfd){s}, 1, 5000) != 1) return puts("SETUP: no reset");
  if (READS_AT_ONCE) finish_stopped_call();
  else tracer->go = 1, pthread_join(thread, 0);
  close(gate[1]), waitpid(reader, &status, 0), tracer->go = 1;
  return puts(status ? "the reader gets an error" : "the reader gets an end of file"), 0;
}
"""


def reset_in_a_step(reader_starts_in_write, executes_late=False, reads_at_once=False):
    source = SOURCE
    for name, value in {"DURING": reader_starts_in_write, "EXECUTES_LATE": executes_late, "READS_AT_ONCE": reads_at_once}.items():
        source = source.replace(name, str(int(value)))
    run(TRACER + source, lambda said: said == "the reader gets an error", seconds=40)
