#pragma once

#include <fcntl.h>
#include <linux/magic.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <sys/vfs.h>

#include <memory>

namespace nearwire::agent {

template <typename T>
struct Unmap {
  void operator()(T* memory) const { munmap(memory, sizeof(T)); }
};

template <typename T>
using MappedFile = std::unique_ptr<T, Unmap<T>>;

// Maps the start of a file as a T, shared and writable. Null if that fails.
template <typename T>
MappedFile<T> map_file(int file) {
  void* memory = mmap(nullptr, sizeof(T), PROT_READ | PROT_WRITE, MAP_SHARED, file, 0);
  // The budget counts small pages.
  if (memory != MAP_FAILED) madvise(memory, sizeof(T), MADV_NOHUGEPAGE);
  return MappedFile<T>(memory == MAP_FAILED ? nullptr : static_cast<T*>(memory));
}

// The same for a file that a guest could have made. Null unless touching it can never raise SIGBUS.
template <typename T>
MappedFile<T> map_foreign_memfd(int memfd) {
  const int seals = fcntl(memfd, F_GET_SEALS);
  struct statfs system {};
  struct stat file {};
  const bool safe = seals >= 0 && (seals & F_SEAL_SHRINK) != 0 && fstatfs(memfd, &system) == 0 &&
                    system.f_type == TMPFS_MAGIC && fstat(memfd, &file) == 0 &&
                    static_cast<size_t>(file.st_size) >= sizeof(T);
  return safe ? map_file<T>(memfd) : nullptr;
}

}  // namespace nearwire::agent
