// Chooses the front end for a program that is about to be executed.
//
// A program is under Nearwire while LD_PRELOAD names libnearwire.so, which is all that an ordinary dynamic
// program needs. A Go or static program is started through the loader beside that library instead, with
// the same arguments and one more variable, which names the program. The loader removes the variable again. A
// script that such a program interprets is named by another variable.
//
// Nothing here uses libc or allocates, so it is safe after vfork.
#pragma once

#include <cstddef>
#include <string_view>

namespace nearwire::front {

inline constexpr std::string_view kLibraryName = "libnearwire.so";
inline constexpr std::string_view kLoaderName = "nearwire-loader";
inline constexpr std::string_view kProgramVariable = "NEARWIRE_PROGRAM=";
inline constexpr std::string_view kScriptVariable = "NEARWIRE_SCRIPT=";
// The loader sets this in the program's AT_FLAGS, so that libnearwire.so does not start a second guest.
inline constexpr unsigned long kLoaderFlag = 1UL << 46;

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

// Whether executing exactly this is sure to start a guest, by the library or because it is the loader.
bool starts_guest(const char* path, char* const* environment);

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

}  // namespace nearwire::front
