// What /proc shows of a process. One that has ended shows nothing.
#pragma once

#include <sys/types.h>

#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

namespace nearwire::lab {

struct Mapping {
  uint64_t start = 0;
  uint64_t end = 0;
  uint64_t offset = 0;
  int protection = 0;
  bool shared = false;
  ino_t inode = 0;
  std::string path;
  std::vector<int> advice;  // what madvise must be told to make another mapping like it; see add_advice
};

struct OpenFile {
  int descriptor = 0;
  std::string path;
};

// 0 if the process has ended.
pid_t parent_of(pid_t process);
std::vector<pid_t> threads_of(pid_t process);
// These two take a thread: once a process's first thread has ended, only the others show anything.
std::vector<Mapping> mappings_of(pid_t thread);
std::vector<OpenFile> open_files_of(pid_t thread);
// Fills in the advice of some of a process's mappings, which are in order of address.
// It takes time for each page that the process has.
void add_advice(pid_t thread, std::vector<Mapping>& mappings);
// A file in /proc/PID, or nothing.
std::string read_proc(pid_t thread, std::string_view file);

// The name that a memfd was given, from its path in /proc; empty for any other file.
std::string_view memfd_name(std::string_view path);
bool is_channel(std::string_view path);

}  // namespace nearwire::lab
