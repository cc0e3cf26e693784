// Chooses the front end for a program that is about to be executed.
//
// A program is under Nearwire while LD_PRELOAD has libnearwire.so or its place (see preloads.hpp). A Go or
// static program is started through the loader beside that library, with
// the same arguments and two more variables: the program's path, and a descriptor of its file. The loader
// removes them again. A script that such a program interprets is named by a third.
//
// Any other program gets the library only if a dynamic linker is sure to load it, since nothing else would
// take the name out again. It gets the file open, so that no removal can come between the look and the load.
// An uninstall gives the library the sticky bit a while before it goes, for those that must name its path.
//
// Nothing here uses libc or allocates, so it is safe after vfork.
#pragma once

#include <cstddef>
#include <optional>
#include <string_view>

#include "front/common/elf_file.hpp"
#include "front/common/preloads.hpp"
#include "front/common/text.hpp"

namespace nearwire::front {

inline constexpr std::string_view kLoaderName = "nearwire-loader";
inline constexpr std::string_view kProgramVariable = "NEARWIRE_PROGRAM=";
inline constexpr std::string_view kDescriptorVariable = "NEARWIRE_PROGRAM_FD=";
inline constexpr std::string_view kScriptVariable = "NEARWIRE_SCRIPT=";
// The loader sets this in the program's AT_FLAGS, so that libnearwire.so does not start a second guest.
inline constexpr unsigned long kLoaderFlag = 1UL << 46;

// It must be made in the process that executes, just before it does so.
class Route {
 public:
  enum Option : unsigned {
    kTriesShell = 1,  // as execvp does, for a file of no known format
    kNoLoader = 2,    // the process may make only calls that a dynamic linker or kCallsBeforeTrial has
    kByPath = 4,      // the descriptors may yet be changed, as by posix_spawn
  };

  // `path` is null for a program that has none.
  Route(const char* path, char* const* environment, unsigned options = 0);

  // For a process that may make no call of its own.
  static Route without_library(char* const* environment) { return {nullptr, environment}; }

  // False if the program needs the loader, or cannot have the library that its environment asks for.
  [[nodiscard]] bool is_direct() const { return !needs_loader_ && (preloads_.empty() || !name_.empty()); }

  // If the program needs the loader, calls `execute(loader, environment)`, which returns only if it fails.
  template <typename Execute>
  void try_loader(Execute execute) const {
    if (!needs_loader_) return;
    const Detour detour = prepare_detour(__builtin_alloca(space_needed()));
    execute(detour.loader, detour.environment);
  }

  // Returns `execute(environment)`, for the program itself.
  template <typename Execute>
  auto without_loader(Execute execute) const {
    return execute(preloads_.empty() ? environment_ : prepare_start(__builtin_alloca(space_needed())));
  }

 private:
  struct Detour {
    const char* loader;
    char* const* environment;
  };

  [[nodiscard]] size_t space_needed() const;
  Detour prepare_detour(void* space) const;
  char* const* prepare_start(void* space) const;
  char** copy_variables(char** into, char* text, std::string_view library) const;
  void open_library(bool by_path);

  const char* path_;
  char* const* environment_;
  std::optional<OpenFile> file_;
  bool is_script_ = false;
  bool needs_loader_ = false;
  size_t variables_ = 0;
  std::string_view preloads_;  // the value of LD_PRELOAD, if it must be changed
  std::string_view library_;   // its path
  std::string_view name_;      // what the program's linker is given: that path, the next member or nothing
  DescriptorName descriptor_name_;
  std::optional<OpenFile> library_file_;
};

// The library may go between the look and the linker's, if it is named by its path. So it never is for a
// program whose standard error is a socket.
bool is_socket(int descriptor);

// Whether LD_PRELOAD has the library's path or its place.
bool asks_for_library(char* const* environment);

// What is left of a Route's checks on a stack of a few hundred bytes: the process's own library may be named,
// and this is a script or a dynamic x86-64 program.
bool seems_to_take_library(const char* path);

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
