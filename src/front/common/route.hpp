// Chooses the front end for a program that is about to be executed.
//
// A program is under Nearwire while LD_PRELOAD names libnearwire.so, which is all that an ordinary dynamic
// program needs. A Go or static program is started through the loader beside that library instead, with
// the same arguments and two more variables: the program's path, and a descriptor of its file. The loader
// removes them again. A script that such a program interprets is named by a third.
//
// A dynamic linker complains of a library that it cannot load, on a descriptor that may be a connection. So
// the library is left out of LD_PRELOAD where it is out of reach, and for a program of another architecture.
// So it is for a static program that does not get the loader, which would pass it on to either. An uninstall
// gives the library the sticky bit a while before it goes, which counts as out of reach.
//
// Nothing here uses libc or allocates, so it is safe after vfork.
#pragma once

#include <cstddef>
#include <optional>
#include <string_view>

#include "front/common/elf_file.hpp"
#include "front/common/text.hpp"

namespace nearwire::front {

inline constexpr std::string_view kLibraryName = "libnearwire.so";
inline constexpr std::string_view kLoaderName = "nearwire-loader";
inline constexpr std::string_view kPreload = "LD_PRELOAD=";
inline constexpr std::string_view kProgramVariable = "NEARWIRE_PROGRAM=";
inline constexpr std::string_view kDescriptorVariable = "NEARWIRE_PROGRAM_FD=";
inline constexpr std::string_view kScriptVariable = "NEARWIRE_SCRIPT=";
// The loader sets this in the program's AT_FLAGS, so that libnearwire.so does not start a second guest.
inline constexpr unsigned long kLoaderFlag = 1UL << 46;

// It must be made in the process that executes, just before it does so.
class Route {
 public:
  // `path` is null for a program that has none.
  Route(const char* path, char* const* environment);

  // For a process that may make no call of its own.
  static Route without_library(char* const* environment);

  // Whether the program can be executed just as its caller asked.
  [[nodiscard]] bool is_direct() const { return folder_.empty() && preloads_.empty(); }

  // If the program needs the loader, calls `execute(loader, environment)`, which returns only if it fails.
  template <typename Execute>
  void try_loader(Execute execute) const {
    if (folder_.empty()) return;
    const Detour detour = prepare_detour(__builtin_alloca(space_needed()));
    execute(detour.loader, detour.environment);
  }

  // Returns `execute(environment)`, for the program itself.
  template <typename Execute>
  auto without_loader(Execute execute) const {
    return execute(preloads_.empty() ? environment_ : leave_out_library(__builtin_alloca(space_needed())));
  }

 private:
  explicit Route(char* const* environment);

  struct Detour {
    const char* loader;
    char* const* environment;
  };

  [[nodiscard]] size_t space_needed() const;
  Detour prepare_detour(void* space) const;
  char* const* leave_out_library(void* space) const;

  const char* path_;
  char* const* environment_;
  std::optional<OpenFile> file_;
  bool is_script_ = false;
  size_t variables_ = 0;
  std::string_view folder_;    // of the loader, with its last slash; empty if the program does not need it
  std::string_view preloads_;  // the value of LD_PRELOAD, if the library must be left out of it
};

// Puts spaces in the library's place in a value of LD_PRELOAD, where there is no room for a copy.
void blank_library_in(char* preloads, bool (*can_write)(void*) = nullptr);

// Whether the environment names a library that the dynamic linker could not open.
bool library_is_out_of_reach(char* const* environment);

// Whether executing exactly this is sure to start a guest, by the library or because it is the loader.
bool starts_guest(const char* path, char* const* environment);

// A path for a program that is executed by its descriptor. Its Route never leads to the loader.
class PathOfFile {
 public:
  explicit PathOfFile(int descriptor) { path_ << "/proc/self/fd/" << descriptor; }

  // Null if there is none.
  [[nodiscard]] const char* path() const;

 private:
  Text<32> path_;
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

}  // namespace nearwire::front
