// Chooses the front end for a program that is about to be executed.
//
// A program is under Nearwire while LD_PRELOAD names libnearwire.so, which is all that an ordinary dynamic
// program needs. A Go, static or musl program is started through the loader beside that library instead, with
// the same arguments and one more variable, which names the program. The loader removes the variable again. A
// script that such a program interprets is named by another variable.
//
// Nothing here uses libc or allocates, so it is safe after vfork.
#pragma once

#include <cstddef>
#include <string_view>

#include "guest/guest.hpp"

namespace nearwire::raw {

inline constexpr std::string_view kLibraryName = "libnearwire.so";
inline constexpr std::string_view kLoaderName = "nearwire-loader";
inline constexpr std::string_view kProgramVariable = "NEARWIRE_PROGRAM=";
inline constexpr std::string_view kScriptVariable = "NEARWIRE_SCRIPT=";

class Route {
 public:
  Route(const char* path, char* const* environment);

  // If the program needs the loader, calls `execute(loader, environment)`, which returns 0 if it has started
  // a child. After false, the caller executes the program itself.
  template <typename Execute>
  bool try_loader(Execute execute) const {
    if (folder_.empty()) return false;
    const Detour detour = write_detour(__builtin_alloca(detour_size()));
    return execute(detour.loader, detour.environment) == 0;
  }

 private:
  struct Detour {
    const char* loader;
    char* const* environment;
  };

  [[nodiscard]] size_t detour_size() const;
  Detour write_detour(void* space) const;

  const char* path_;
  char* const* environment_;
  std::string_view added_variable_;
  size_t variables_ = 0;
  std::string_view folder_;  // of the loader, with its last slash; empty if the program does not need it
};

// The file that execvp would choose for `name`. `folders` is the value of PATH, or null.
class FoundInPath {
 public:
  FoundInPath(const char* name, const char* folders);

  // Empty if there is none, or its path is very long.
  [[nodiscard]] const char* path() const { return path_; }

 private:
  const char* path_ = "";
  char buffer_[512];
};

// A seccomp filter may kill the process for any call that the program would not have made itself, such as
// those of a Route or of the loader.
bool sandboxed();

// Passes an execve or execveat to the guest, by way of the loader if need be.
long dispatch_exec(const guest::Call& call);

}  // namespace nearwire::raw
