// Stands in for the library, and passes itself to the next program as an open file.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <fcntl.h>
#include <spawn.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

static const char* library(void) {
  const char* path = getenv("LIBRARY");
  return path != NULL ? path : "";
}

static void name_library(void) {
  char name[32];
  const int file = open(library(), O_RDONLY);
  snprintf(name, sizeof name, "/proc/self/fd/%d", file);
  setenv("LD_PRELOAD", file < 0 ? "" : access(name, R_OK) == 0 ? name : library(), 1);
}

__attribute__((constructor)) static void close_library(void) {
  int file = 0;
  if (sscanf(getenv("LD_PRELOAD"), "/proc/self/fd/%d", &file) == 1) close(file);
  setenv("LD_PRELOAD", library(), 1);
}

int execv(const char* path, char* const words[]) {
  name_library();
  if (getenv("DELETE") != NULL) unlink(library());
  return execve(path, words, environ);
}

int posix_spawn(pid_t* child, const char* path, const posix_spawn_file_actions_t* actions,
                const posix_spawnattr_t* attributes, char* const words[], char* const variables[]) {
  (void)variables;
  name_library();
  return ((typeof(&posix_spawn))dlsym(RTLD_NEXT, "posix_spawn"))(child, path, actions, attributes, words,
                                                                 environ);
}
