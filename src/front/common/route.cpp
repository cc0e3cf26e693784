#include "front/common/route.hpp"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <climits>

#include "front/common/elf_file.hpp"
#include "front/common/sandbox.hpp"
#include "front/common/script.hpp"
#include "front/common/system.hpp"
#include "front/common/text.hpp"

namespace nearwire::front {
namespace {

// The detour copies the list of variables to the stack.
constexpr size_t kMostVariables = 8192;

struct Settings {
  std::string_view folder;
  bool all_programs = false;
  bool no_programs = false;
  bool under_valgrind = false;  // its tools are static programs that load another program in their own way
  size_t variables = 0;
};

std::string_view folder_of_library(std::string_view preloads) {
  while (!preloads.empty()) {
    std::string_view library = take_until(preloads, " :");
    if (!library.ends_with(kLibraryName)) continue;
    library.remove_suffix(kLibraryName.size());
    if (library.ends_with('/')) return library;
  }
  return {};
}

Settings read_settings(char* const* environment) {
  constexpr std::string_view kPreload = "LD_PRELOAD=";
  Settings settings;
  for (; environment != nullptr && *environment != nullptr; ++environment, ++settings.variables) {
    std::string_view variable = *environment;
    settings.all_programs |= variable == "NEARWIRE_FRONT_END=raw";
    settings.no_programs |= variable == "NEARWIRE_FRONT_END=libc" || variable.starts_with(kProgramVariable);
    settings.under_valgrind |= variable.starts_with("VALGRIND_LAUNCHER=");
    if (!variable.starts_with(kPreload)) continue;
    variable.remove_prefix(kPreload.size());
    settings.folder = folder_of_library(variable);
  }
  return settings;
}

bool is_regular(const char* path, struct stat& status) {
  return sys(SYS_newfstatat, AT_FDCWD, path, &status, 0) == 0 && S_ISREG(status.st_mode);
}

// The loader cannot grant privileges, nor report an error to the caller of exec. So it gets only files that
// the kernel would run, and run as they are. Until here, a Route has made only calls that a dynamic linker
// makes too.
bool is_plain_executable(const char* path) {
  struct stat status = {};
  return filter_allows_guest() && is_regular(path, status) &&
         sys(SYS_faccessat2, AT_FDCWD, path, X_OK, AT_EACCESS) == 0 &&
         (status.st_mode & (S_ISUID | S_ISGID)) == 0 &&
         sys(SYS_getxattr, path, "security.capability", 0, 0) < 0;
}

// The loader opens the file after exec, when these name something else.
bool changes_with_exec(std::string_view path) {
  return path.starts_with("/proc/") || (path.starts_with("/dev/") && !path.starts_with("/dev/shm/"));
}

bool wants_loader(const char* path, const ElfFile& program, bool all_programs) {
  if (!program.valid()) return false;
  // A static file without sections has been packed, and unpacks code that the loader would never see.
  if (program.segment(PT_INTERP) == nullptr)
    return program.header().e_shnum != 0 && !std::string_view(path).ends_with(kLoaderName);
  char linker[256];
  if (!program.read_interpreter(linker)) return false;
  return (all_programs || program.is_go()) && is_plain_executable(linker);
}

bool interpreter_wants_loader(const char* script, bool all_programs) {
  const Script header(script);
  const char* path = header.interpreter();
  struct stat status = {};
  return path != nullptr && !changes_with_exec(path) && is_regular(path, status) &&
         wants_loader(path, ElfFile(OpenFile(path).descriptor()), all_programs) && is_plain_executable(path);
}

// The variable that names the file to the loader, or nothing if it does not need the loader.
std::string_view variable_for(const char* path, bool all_programs) {
  const OpenFile file(path);
  if (const ElfFile program(file.descriptor()); program.valid())
    return wants_loader(path, program, all_programs) ? kProgramVariable : "";
  return interpreter_wants_loader(path, all_programs) ? kScriptVariable : "";
}

// Whether the kernel will run this with a dynamic linker. A Go program may have one and no libc.
bool has_libc(const char* path, int scripts_left) {
  if (!is_plain_executable(path)) return false;
  const OpenFile file(path);
  if (const ElfFile program(file.descriptor()); program.valid())
    return program.segment(PT_INTERP) != nullptr && !program.is_go();
  const Script script(path);
  return scripts_left > 0 && script.interpreter() != nullptr &&
         has_libc(script.interpreter(), scripts_left - 1);
}

// Otherwise the dynamic linker ignores a preloaded library that is named by its path.
bool has_only_own_ids() {
  return sys(SYS_getuid) == sys(SYS_geteuid) && sys(SYS_getgid) == sys(SYS_getegid);
}

char* join(char* into, std::string_view first, std::string_view second) {
  into = std::ranges::copy(second, std::ranges::copy(first, into).out).out;
  *into = 0;
  return into + 1;
}

}  // namespace

FoundInPath::FoundInPath(const char* name, const char* folders) {
  const std::string_view file = name;
  if (file.find('/') != std::string_view::npos) {
    path_ = name;
    return;
  }
  std::string_view rest = folders != nullptr ? folders : "/bin:/usr/bin";
  for (bool more = true; more;) {
    more = rest.find(':') != std::string_view::npos;
    const std::string_view folder = take_until(rest, ":");
    if (folder.size() + file.size() + 2 > sizeof(buffer_)) return;
    join(join(buffer_, folder, folder.empty() ? "" : "/") - 1, file, "");
    if (struct stat status = {}; is_regular(buffer_, status) && sys(SYS_access, buffer_, X_OK) == 0) {
      path_ = buffer_;
      return;
    }
  }
}

bool starts_guest(const char* path, char* const* environment) {
  constexpr int kNestedScripts = 2;
  const Settings settings = read_settings(environment);
  if (settings.folder.empty() || settings.under_valgrind || !may_start_guest(environment)) return false;
  if (std::string_view(path).ends_with(kLoaderName)) return is_plain_executable(path);
  return has_only_own_ids() &&
         OpenFile((Text<PATH_MAX>() << settings.folder << kLibraryName).text()).descriptor() >= 0 &&
         has_libc(path, kNestedScripts) && keeps_security_label(path);
}

Route::Route(const char* path, char* const* environment) : path_(path), environment_(environment) {
  if (struct stat status = {}; !is_regular(path, status)) return;
  const Settings settings = read_settings(environment);
  if (settings.folder.empty() || settings.no_programs || settings.under_valgrind ||
      settings.variables > kMostVariables)
    return;
  if (changes_with_exec(path)) return;
  added_variable_ = variable_for(path, settings.all_programs);
  if (added_variable_.empty() || !is_plain_executable(path)) return;
  variables_ = settings.variables;
  folder_ = settings.folder;
}

size_t Route::detour_size() const {
  return (variables_ + 2) * sizeof(char*) + added_variable_.size() + std::string_view(path_).size() + 1 +
         folder_.size() + kLoaderName.size() + 1;
}

Route::Detour Route::write_detour(void* space) const {
  auto** environment = static_cast<char**>(space);
  char** added = std::copy_n(environment_, variables_, environment);
  added[0] = reinterpret_cast<char*>(added + 2);
  added[1] = nullptr;
  char* loader = join(added[0], added_variable_, path_);
  join(loader, folder_, kLoaderName);
  return {loader, environment};
}

}  // namespace nearwire::front
