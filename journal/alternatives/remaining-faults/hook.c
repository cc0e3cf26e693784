// Makes a page of libc's writable, as a library that hooks functions does, while another thread starts
// commands.
#include <pthread.h>
#include <spawn.h>
#include <sys/mman.h>
#include <sys/wait.h>
#include <unistd.h>
static void* start_commands(__attribute__((unused)) void* unused) {
  for (pid_t child;; waitpid(child, 0, 0)) posix_spawn(&child, "/bin/true", 0, 0, (char*[]){"true", 0}, 0);
}
int main(void) {
  pthread_t thread;
  pthread_create(&thread, 0, start_commands, 0), usleep(20000);
  mprotect((void*)((long)read & -4096), 4096, PROT_READ | PROT_WRITE | PROT_EXEC), usleep(50000);
}
