#include "front/common/route.hpp"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <climits>
#include <utility>

#include "front/common/elf_file.hpp"
#include "front/common/sandbox.hpp"
#include "front/common/script.hpp"
#include "front/common/system.hpp"
#include "front/common/text.hpp"

namespace nearwire::front {
namespace {

// A Route copies the list of variables to the stack.
constexpr size_t kMostVariables = 8192;

struct Settings {
  std::string_view preloads;
  Preload kind = Preload::kAnother;  // the last name overrules the others, and a place
  std::string_view library;
  bool all_programs = false;
  bool no_programs = false;
  size_t variables = 0;

  // A descriptor is the work of an earlier Route for the same exec.
  [[nodiscard]] bool can_be_changed() const {
    return (kind == Preload::kPlace || kind == Preload::kPath) && variables <= kMostVariables &&
           preloads.size() <= PATH_MAX;
  }
};

Settings read_settings(char* const* environment) {
  Settings settings;
  for (; environment != nullptr && *environment != nullptr; ++environment, ++settings.variables) {
    const std::string_view variable = *environment;
    settings.all_programs |= variable == "NEARWIRE_FRONT_END=raw";
    // Valgrind's tools are static programs that load another program in their own way.
    settings.no_programs |= variable == "NEARWIRE_FRONT_END=libc" || variable.starts_with(kProgramVariable) ||
                            variable.starts_with("VALGRIND_LAUNCHER=");
    if (variable.starts_with(kPreload)) settings.preloads = *environment + kPreload.size();
  }
  for (std::string_view rest = settings.preloads; !rest.empty();) {
    const std::string_view item = take_preload(rest);
    if (kind_of_preload(item) < std::max(settings.kind, Preload::kPlace)) continue;
    settings.kind = kind_of_preload(item);
    settings.library = settings.kind == Preload::kPlace ? own_library() : item;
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

// Landlock, fanotify and a file's writers refuse only an exec's own open. Since Linux 6.8 that comes before
// the arguments are read, and these cannot be.
bool kernel_would_run(const char* path) {
  return is_plain_executable(path) && sys(SYS_execve, path, -1L, -1L) == -EFAULT;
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
  return (all_programs || program.is_go()) && kernel_would_run(linker);
}

struct Need {
  bool loader = false;
  bool library = false;    // if it is executed itself
  bool is_loader = false;  // which needs the library's path
};

// `executed` is the program's own path, or its script's.
Need need_of(const char* executed, const char* path, const ElfFile& program, const Settings& settings) {
  if (!program.valid()) return {};
  if (std::string_view(path).ends_with(kLoaderName)) return {.library = true, .is_loader = true};
  const auto can_be_loaded = [](const char* file) {
    return !changes_with_exec(file) && kernel_would_run(file);
  };
  return {.loader = !settings.no_programs && wants_loader(program, settings.all_programs) &&
                    can_be_loaded(path) && (executed == path || can_be_loaded(executed)) &&
                    keeps_security_label(executed),
          .library = program.segment(PT_INTERP) != nullptr && !gains_privileges(path)};
}

// The kernel follows a few scripts that interpret each other, and the loader only one.
Need need_of_script(const char* script, Settings settings, bool tries_shell, int scripts_left) {
  const Script header(script);
  const char* path = header.interpreter();
  settings.no_programs |= path == nullptr;
  if (path == nullptr && tries_shell) path = "/bin/sh";
  if (struct stat status = {}; path == nullptr || !is_regular(path, status)) return {};
  const OpenFile file(path);
  if (const ElfFile program(file.descriptor()); program.has_our_format() || scripts_left == 0)
    return need_of(script, path, program, settings);
  settings.no_programs = true;
  return need_of_script(path, settings, false, scripts_left - 1);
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

// Gives a descriptor or an error. Not inlined, since a Route is made on the program's own stack too.
[[gnu::noinline]] long open_unless_going(std::string_view library) {
  if (library.size() >= PATH_MAX) return -ENAMETOOLONG;
  auto* path = static_cast<char*>(__builtin_alloca(library.size() + 1));
  join(path, library, "");
  const long file = sys(SYS_openat, AT_FDCWD, path, O_RDONLY | O_CLOEXEC | O_NONBLOCK | O_NOCTTY);
  struct stat status = {};
  if (file < 0 || sys(SYS_newfstatat, file, "", &status, AT_EMPTY_PATH) != 0 ||
      (status.st_mode & S_ISVTX) == 0)
    return file;
  sys(SYS_close, file);
  return -ENOENT;
}

bool is_within_reach(std::string_view library) {
  return OpenFile(open_unless_going(library)).descriptor() >= 0;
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
  if (settings.kind <= Preload::kPlace || !may_start_guest(environment)) return false;
  if (std::string_view(path).ends_with(kLoaderName)) return is_plain_executable(path);
  return is_within_reach(settings.library) && has_libc(path, kNestedScripts) && !gains_privileges(path) &&
         keeps_security_label(path);
}

[[gnu::noinline]] bool is_socket(int descriptor) {
  struct stat status = {};
  return sys(SYS_newfstatat, descriptor, "", &status, AT_EMPTY_PATH) == 0 && S_ISSOCK(status.st_mode);
}

bool asks_for_library(char* const* environment) {
  return read_settings(environment).can_be_changed();
}

bool seems_to_take_library(const char* path) {
  if (is_socket(STDERR_FILENO) || !is_within_reach(own_library())) return false;
  const OpenFile file(path);
  Elf64_Ehdr header = {};
  sys(SYS_pread64, file.descriptor(), &header, sizeof header, 0);
  if (header.e_ident[0] == '#' && header.e_ident[1] == '!') return true;
  if (header.e_ident[EI_CLASS] != ELFCLASS64 || header.e_machine != EM_X86_64) return false;
  Elf64_Word type = PT_NULL;
  for (size_t index = 0; index < header.e_phnum && type != PT_INTERP; ++index)
    sys(SYS_pread64, file.descriptor(), &type, sizeof type, header.e_phoff + index * sizeof(Elf64_Phdr));
  return type == PT_INTERP;
}

Route::Route(const char* path, char* const* environment, unsigned options)
    : path_(path), environment_(environment) {
  constexpr int kNestedScripts = 4;
  if (struct stat status = {}; path != nullptr && !is_regular(path, status)) return;
  Settings settings = read_settings(environment);
  if (!settings.can_be_changed()) return;
  variables_ = settings.variables;
  preloads_ = settings.preloads;
  library_ = settings.library;
  if (path == nullptr || library_.empty()) return;
  settings.no_programs |= (options & kNoLoader) != 0;
  const ElfFile program(file_.emplace(path).descriptor());
  is_script_ = file_->descriptor() >= 0 && !program.has_our_format() && !program.is_foreign();
  const Need need = is_script_ ? need_of_script(path, settings, (options & kTriesShell) != 0, kNestedScripts)
                               : need_of(path, path, program, settings);
  if (!need.loader || is_script_) file_.reset();
  needs_loader_ = need.loader && is_within_reach(library_);
  if ((options & kByPath) != 0 && is_socket(STDERR_FILENO)) return;
  if (need.library) open_library(need.is_loader || (options & kByPath) != 0);
}

// Only the dynamic linker can expand a name such as $LIB. The library of an earlier release would leave a
// descriptor open, and its name in the variable.
void Route::open_library(bool by_path) {
  if (library_.find('$') != std::string_view::npos) {
    name_ = library_;
    return;
  }
  const int file = library_file_.emplace(open_unless_going(library_)).descriptor();
  if (file < 0) return;
  if (by_path || !ElfFile(file).can_come_by_descriptor()) {
    name_ = library_;
  } else {
    descriptor_name_ = name_for_linker(file);
    name_ = descriptor_name_.view();
  }
  if (descriptor_name_.view().empty()) library_file_.reset();
}

size_t Route::space_needed() const {
  constexpr size_t kNamesAndNumbers = 192;
  return (variables_ + 3) * sizeof(char*) + kNamesAndNumbers + preloads_.size() + library_.size() +
         (needs_loader_ ? library_.size() + std::string_view(path_).size() : 0);
}

// Puts `library`, which may be empty, in the first of its places. The new variable is built at `text`.
// Returns the end of the list.
char** Route::copy_variables(char** into, char* text, std::string_view library) const {
  char* end = text;
  for (std::string_view rest = preloads_; !rest.empty();) {
    std::string_view item = take_preload(rest);
    if (kind_of_preload(item) != Preload::kAnother) item = std::exchange(library, {});
    if (!item.empty()) end = join(end, end == text ? kPreload : ":", item) - 1;
  }
  for (char* variable : std::span(environment_, variables_)) {
    const std::string_view whole = variable;
    if (whole.starts_with(kPreload)) {
      if (std::exchange(end, text) != text) *into++ = text;
    } else if (!needs_loader_ || !whole.starts_with(kDescriptorVariable)) {
      *into++ = variable;
    }
  }
  *into = nullptr;
  return into;
}

// The file may be removed or replaced as soon as exec has succeeded, so the loader gets it open.
Route::Detour Route::prepare_detour(void* space) const {
  auto** environment = static_cast<char**>(space);
  char* loader = reinterpret_cast<char*>(environment + variables_ + 3);
  char* program = join(loader, {library_.data(), library_.size() - kLibraryName.size()}, kLoaderName);
  char* descriptor = join(program, is_script_ ? kScriptVariable : kProgramVariable, path_);
  const int file = file_ ? file_->descriptor() : -1;
  char* preloads = join(descriptor, kDescriptorVariable, (Text<16>() << file).view());
  char** next = copy_variables(environment, preloads, library_);
  *next++ = program;
  if (file >= 0 && sys(SYS_fcntl, file, F_SETFD, 0) == 0) *next++ = descriptor;
  *next = nullptr;
  return {loader, environment};
}

char* const* Route::prepare_start(void* space) const {
  auto** environment = static_cast<char**>(space);
  if (file_) sys(SYS_fcntl, file_->descriptor(), F_SETFD, FD_CLOEXEC);  // the loader has failed
  const bool is_named = !library_file_ || sys(SYS_fcntl, library_file_->descriptor(), F_SETFD, 0) == 0;
  copy_variables(environment, reinterpret_cast<char*>(environment + variables_ + 1), is_named ? name_ : "");
  return environment;
}

}  // namespace nearwire::front
