// The programs and libraries that the dynamic linker has loaded.
//
// libnearwire.so is linked with no libc, so that it loads beside any. It imports a few symbols, all weak and
// with no version, and finds the functions that it hides in the objects' own symbol tables. It may start
// before any other code has been set up, so it never calls a sanitizer's or a program's replacement for a
// function of libc's.
#pragma once

#include <link.h>
#include <sys/auxv.h>
#include <unistd.h>

#include <cerrno>
#include <span>
#include <string_view>

// A program may have a dynamic linker and no libc.
#pragma weak dl_iterate_phdr
#pragma weak environ
#pragma weak getauxval
#pragma weak __errno_location
// Only glibc has this one.
#pragma weak _r_debug
// Only musl has this one.
// NOLINTNEXTLINE(bugprone-reserved-identifier,readability-identifier-naming,cert-dcl37-c,cert-dcl51-cpp)
extern "C" [[gnu::weak, gnu::visibility("default")]] r_debug* _dl_debug_addr;

namespace nearwire::front {

// The C library's own definitions of the functions that this library calls.
struct Libc {
  decltype(&::dl_iterate_phdr) dl_iterate_phdr;
  decltype(&::getauxval) getauxval;  // null before glibc 2.16, whose programs stay on TCP
};
[[gnu::visibility("hidden")]] extern Libc libc;

// Fills in `libc`, which `for_each_object` needs. False if the program has none.
bool find_libc();

inline bool is_glibc() {
  return &_r_debug != nullptr;
}

// Calls `visit` with each object, in the order of the search for symbols, until it returns false.
template <typename Visit>
void for_each_object(Visit visit) {
  libc.dl_iterate_phdr([](dl_phdr_info* object, size_t /*size*/,
                          void* context) { return (*static_cast<Visit*>(context))(*object) ? 0 : 1; },
                       &visit);
}

inline std::span<const Elf64_Phdr> segments_of(const dl_phdr_info& object) {
  return {object.dlpi_phdr, object.dlpi_phnum};
}

bool holds(const dl_phdr_info& object, uintptr_t address);
bool is_this_library(const dl_phdr_info& object);

// The definition of a function that this library's own definition hides.
struct Hidden {
  consteval explicit Hidden(const char* function) : name(function) {
    for (const char letter : name) hash = hash * 33 + letter;
  }

  std::string_view name;
  uint32_t hash = 5381;     // as in a GNU hash table
  void* address = nullptr;  // until it has been found

  // If no object has the function, gives one that fails with ENOSYS.
  void* get();
};

// Whether an object that lacks the function has its name, or a longer one, among its symbols.
bool is_imported(const Hidden& function);

// Looks up every Hidden in the section below. Looking takes the dynamic linker's lock, which is not safe in a
// signal handler or in the child of a process with threads.
void find_hidden_functions();

#define NEARWIRE_HIDDEN \
  [[gnu::section("nearwire_hidden"), gnu::used, gnu::aligned(alignof(Hidden))]] constinit static Hidden

}  // namespace nearwire::front
