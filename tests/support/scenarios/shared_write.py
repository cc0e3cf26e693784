"""A client whose long write meets a reset, while a program outside Nearwire holds the socket too."""

from rig.c_client import TRACER, run

SOURCE = r"""
static int s, gate[2], reader;
static void start_reader(void) {
  if ((reader = fork())) return;
  dup2(s, 0), dup2(gate[0], 1), close(gate[1]);
  if (EXECUTES_LATE) read(0, (char[6]){0}, 6), read(1, (char[1]){0}, 1);
  execve("/bin/sh", (char*[]){"sh", "-c", "read go <&1; exec cat >/dev/null 2>&1", 0}, 0);
}
static void* writer(void* unused) {
  for (be_traced(); write_for_long(s) > 0 && WRITES_ON;) continue;
  return (void*)(long)errno;
}
static int test(void) {
  pthread_t thread;
  int status;
  void* error = 0;
  start_tracer(SYS_sendmsg, 100);
  s = warm(dial()), pipe(gate);
  if (trigger) write(s, "unread", 6), poll(&(struct pollfd){s, POLLIN}, 1, 5000);
  if (!DURING) start_reader(), usleep(500000);
  write(s, "DRAIN", 5), pthread_create(&thread, 0, writer, 0);
  if (DURING) usleep(100000), start_reader();
  is_stopped_within(DURING ? 15 : 8), write(dial(), "RESET", 5);
  if (poll(&(struct pollfd){s}, 1, 5000) != 1) return puts("SETUP: no reset");
  int is_in_step = READS_IN_STEP && tracer->stopped;
  if (is_in_step) finish_stopped_call();
  else tracer->go = 1, pthread_join(thread, &error);
  close(gate[1]), waitpid(reader, &status, 0), tracer->go = 1;
  if (is_in_step) pthread_join(thread, &error);
  if (WRITES_ON) printf("the writer gets %s\n", strerrorname_np((long)error));
  return puts(status ? "the reader gets an error" : "the reader gets an end of file"), 0;
}
"""


def reset_in_a_step(reader_starts_in_write, executes_late=False, reads_in_step=False, writes_on=False):
    """With `reads_in_step` the reader reads in the step that took the reset. With `writes_on` the writer calls again after a short count."""
    source = SOURCE
    switches = {"DURING": reader_starts_in_write, "EXECUTES_LATE": executes_late, "READS_IN_STEP": reads_in_step, "WRITES_ON": writes_on}
    for name, value in switches.items():
        source = source.replace(name, str(int(value)))
    right = "the writer gets ECONNRESET; the reader gets an end of file" if writes_on else "the reader gets an error"
    run(TRACER + source, lambda said: said == right, seconds=40)
