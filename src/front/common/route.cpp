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
  std::string_view preloads;
  std::string_view folder;
  bool all_programs = false;
  bool no_programs = false;
  bool under_valgrind = false;  // its tools are static programs that load another program in their own way
  size_t variables = 0;

  [[nodiscard]] bool can_be_changed() const {
    return !folder.empty() && variables <= kMostVariables && preloads.size() <= PATH_MAX;
  }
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
  Settings settings;
  for (; environment != nullptr && *environment != nullptr; ++environment, ++settings.variables) {
    std::string_view variable = *environment;
    settings.all_programs |= variable == "NEARWIRE_FRONT_END=raw";
    settings.no_programs |= variable == "NEARWIRE_FRONT_END=libc" || variable.starts_with(kProgramVariable);
    settings.under_valgrind |= variable.starts_with("VALGRIND_LAUNCHER=");
    if (!variable.starts_with(kPreload)) continue;
    variable.remove_prefix(kPreload.size());
    settings.preloads = variable;
    settings.folder = folder_of_library(variable);
  }
  return settings;
}

char* join(char* into, std::string_view first, std::string_view second) {
  into = std::ranges::copy(second, std::ranges::copy(first, into).out).out;
  *into = 0;
  return into + 1;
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

// The loader gives the program its path, and after exec these name something else.
bool changes_with_exec(std::string_view path) {
  return path.starts_with("/proc/") || (path.starts_with("/dev/") && !path.starts_with("/dev/shm/"));
}

bool wants_loader(const ElfFile& program, bool all_programs) {
  // A static file without sections has been packed, and unpacks code that the loader would never see.
  if (program.segment(PT_INTERP) == nullptr) return program.header().e_shnum != 0;
  char linker[256];
  if (!program.read_interpreter(linker)) return false;
  return (all_programs || program.is_go()) && is_plain_executable(linker);
}

enum class Need { kNothing, kLoader, kNoLibrary };

// `executed` is the program's own path, or its script's.
Need need_of(const char* executed, const char* path, const ElfFile& program, const Settings& settings) {
  if (program.is_foreign()) return Need::kNoLibrary;
  if (!program.valid() || settings.under_valgrind || std::string_view(path).ends_with(kLoaderName))
    return Need::kNothing;
  const auto can_be_loaded = [](const char* file) {
    return !changes_with_exec(file) && is_plain_executable(file);
  };
  if (!settings.no_programs && wants_loader(program, settings.all_programs) && can_be_loaded(path) &&
      (executed == path || can_be_loaded(executed)) && keeps_security_label(executed))
    return Need::kLoader;
  return program.segment(PT_INTERP) == nullptr ? Need::kNoLibrary : Need::kNothing;
}

Need need_of_script(const char* script, const Settings& settings) {
  const Script header(script);
  const char* path = header.interpreter();
  if (struct stat status = {}; path == nullptr || !is_regular(path, status)) return Need::kNothing;
  return need_of(script, path, ElfFile(OpenFile(path).descriptor()), settings);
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

// Gives the result, and closes it again. Not inlined, since a Route is made on the program's own stack too.
[[gnu::noinline]] int open_library(std::string_view folder) {
  const size_t size = std::min<size_t>(folder.size(), PATH_MAX);
  auto* path = static_cast<char*>(__builtin_alloca(size + kLibraryName.size() + 1));
  join(path, {folder.data(), size}, kLibraryName);
  const OpenFile library(path);
  struct stat status = {};
  const bool is_going = library.descriptor() >= 0 &&
                        sys(SYS_newfstatat, library.descriptor(), "", &status, AT_EMPTY_PATH) == 0 &&
                        (status.st_mode & S_ISVTX) != 0;
  return is_going ? -ENOENT : library.descriptor();
}

// Only the dynamic linker can expand a name such as $LIB, and exec may free a descriptor for it.
bool is_out_of_reach(std::string_view folder) {
  if (folder.find('$') != std::string_view::npos) return false;
  const int result = open_library(folder);
  return result < 0 && result != -EMFILE && result != -ENFILE;
}

// Otherwise the dynamic linker ignores a preloaded library that is named by its path.
bool has_only_own_ids() {
  return sys(SYS_getuid) == sys(SYS_geteuid) && sys(SYS_getgid) == sys(SYS_getegid);
}

char** copy_all_but(std::string_view name, std::span<char* const> variables, char** into) {
  return std::ranges::remove_copy_if(variables, into,
                                     [name](std::string_view text) { return text.starts_with(name); })
      .out;
}

}  // namespace

const char* PathOfFile::path() const {
  struct stat status = {};
  return is_regular(path_.text(), status) ? path_.text() : nullptr;
}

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
  return has_only_own_ids() && open_library(settings.folder) >= 0 && has_libc(path, kNestedScripts) &&
         keeps_security_label(path);
}

void blank_library_in(char* preloads, bool (*can_write)(void*)) {
  for (std::string_view rest = preloads; !rest.empty();) {
    const std::string_view library = take_until(rest, " :");
    char* const name = preloads + (library.data() - preloads);
    if (!folder_of_library(library).empty() && (can_write == nullptr || can_write(name)))
      std::fill_n(name, library.size(), ' ');
  }
}

bool library_is_out_of_reach(char* const* environment) {
  const Settings settings = read_settings(environment);
  return !settings.folder.empty() && is_out_of_reach(settings.folder);
}

Route::Route(const char* path, char* const* environment) : path_(path), environment_(environment) {
  if (struct stat status = {}; path != nullptr && !is_regular(path, status)) return;
  const Settings settings = read_settings(environment);
  if (!settings.can_be_changed()) return;
  variables_ = settings.variables;
  Need need = is_out_of_reach(settings.folder) ? Need::kNoLibrary : Need::kNothing;
  if (need == Need::kNothing && path != nullptr) {
    const ElfFile program(file_.emplace(path).descriptor());
    is_script_ = !program.has_our_format() && !program.is_foreign();
    need = is_script_ ? need_of_script(path, settings) : need_of(path, path, program, settings);
  }
  if (need == Need::kNoLibrary) preloads_ = settings.preloads;
  if (need == Need::kLoader) folder_ = settings.folder;
  if (need != Need::kLoader || is_script_) file_.reset();
}

Route::Route(char* const* environment) : path_(nullptr), environment_(environment) {
  const Settings settings = read_settings(environment);
  variables_ = settings.variables;
  if (settings.can_be_changed()) preloads_ = settings.preloads;
}

Route Route::without_library(char* const* environment) {
  return Route(environment);
}

size_t Route::space_needed() const {
  constexpr size_t kNamesAndNumber = 128;
  return (variables_ + 3) * sizeof(char*) + kNamesAndNumber + preloads_.size() +
         (folder_.empty() ? 0 : folder_.size() + std::string_view(path_).size());
}

// The file may be removed or replaced as soon as exec has succeeded, so the loader gets it open.
Route::Detour Route::prepare_detour(void* space) const {
  auto** environment = static_cast<char**>(space);
  char* loader = reinterpret_cast<char*>(environment + variables_ + 3);
  char* text = join(loader, folder_, kLoaderName);
  char** next = copy_all_but(kDescriptorVariable, {environment_, variables_}, environment);
  *next++ = text;
  text = join(text, is_script_ ? kScriptVariable : kProgramVariable, path_);
  if (file_ && sys(SYS_fcntl, file_->descriptor(), F_SETFD, 0) == 0) {
    *next++ = text;
    join(text, kDescriptorVariable, (Text<16>() << file_->descriptor()).view());
  }
  *next = nullptr;
  return {loader, environment};
}

char* const* Route::leave_out_library(void* space) const {
  auto** environment = static_cast<char**>(space);
  char** next = copy_all_but(kPreload, {environment_, variables_}, environment);
  char* const variable = reinterpret_cast<char*>(environment + variables_ + 1);
  char* end = variable;
  for (std::string_view rest = preloads_; !rest.empty();) {
    const std::string_view library = take_until(rest, " :");
    if (!library.empty() && folder_of_library(library).empty())
      end = join(end, end == variable ? kPreload : ":", library) - 1;
  }
  if (end != variable) *next++ = variable;
  *next = nullptr;
  return environment;
}

}  // namespace nearwire::front
