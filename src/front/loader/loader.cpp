// nearwire-loader is executed in place of a Go or static program (see route.hpp). It maps the program and any
// dynamic linker, redirects their system calls to the guest, and jumps to the entry point with the stack that
// the kernel would have built for the program itself.
#include <asm/hwcap2.h>
#include <asm/prctl.h>
#include <fcntl.h>
#include <link.h>
#include <linux/prctl.h>

#include <algorithm>
#include <climits>
#include <string_view>

#include "front/common/route.hpp"
#include "front/common/sandbox.hpp"
#include "front/common/script.hpp"
#include "front/common/system.hpp"
#include "front/common/text.hpp"
#include "front/entry/calls.hpp"
#include "front/loader/disguise.hpp"
#include "front/loader/go_scheduler.hpp"
#include "front/loader/image.hpp"
#include "guest/sys/signals.hpp"

// NOLINTBEGIN(bugprone-reserved-identifier,readability-identifier-naming,cert-dcl37-c,cert-dcl51-cpp)
extern "C" [[gnu::visibility("hidden")]] uint8_t __ehdr_start[];
// NOLINTEND(bugprone-reserved-identifier,readability-identifier-naming,cert-dcl37-c,cert-dcl51-cpp)

// link.h declares it. It must be found with no relocation.
asm(".hidden _DYNAMIC");

namespace nearwire::front {
namespace {

constexpr int kCannotExecute = 126;

// The loader has only relative relocations, and no dynamic linker to apply them.
void relocate_loader() {
  const Elf64_Rela* table = nullptr;
  size_t size = 0;
  for (const Elf64_Dyn* entry = _DYNAMIC; entry->d_tag != DT_NULL; ++entry) {
    if (entry->d_tag == DT_RELA)
      table = reinterpret_cast<const Elf64_Rela*>(__ehdr_start + entry->d_un.d_ptr);
    if (entry->d_tag == DT_RELASZ) size = entry->d_un.d_val;
  }
  for (const Elf64_Rela& relocation : std::span(table, size / sizeof(Elf64_Rela))) {
    *reinterpret_cast<uint8_t**>(__ehdr_start + relocation.r_offset) = __ehdr_start + relocation.r_addend;
  }
  asm volatile("" ::: "memory");
}

[[noreturn]] void fail(std::initializer_list<std::string_view> message) {
  for (const std::string_view part : message) sys(SYS_write, 2, part.data(), part.size());
  sys(SYS_exit_group, kCannotExecute);
  __builtin_unreachable();
}

// The arguments, variables and auxiliary vector, which lie one after another on the stack.
class FirstStack {
 public:
  explicit FirstStack(long* stack)
      : arguments_(reinterpret_cast<char**>(stack + 1)),
        environment_(arguments_ + *stack + 1),
        end_(environment_) {
    while (*end_ != nullptr) ++end_;
  }

  [[nodiscard]] char** arguments() const { return arguments_; }
  [[nodiscard]] char** environment() const { return environment_; }

  std::span<const std::byte> auxiliary_vector() {
    return {reinterpret_cast<std::byte*>(end_ + 1), reinterpret_cast<std::byte*>(&auxiliary(AT_NULL) + 1)};
  }

  uint64_t& auxiliary(uint64_t type) {
    auto* entry = reinterpret_cast<Elf64_auxv_t*>(end_ + 1);
    while (entry->a_type != type && entry->a_type != AT_NULL) ++entry;
    return entry->a_un.a_val;
  }

  // Removes a variable, and gives its value or null. `name` ends in an equals sign.
  const char* take(std::string_view name) {
    const char* value = value_in(environment_, name);
    if (value == nullptr) return nullptr;
    std::copy(find(name) + 1, reinterpret_cast<char**>(&auxiliary(AT_NULL) + 1), find(name));
    --end_;
    return value;
  }

 private:
  [[nodiscard]] char** find(std::string_view name) const {
    return std::find_if(environment_, end_, [name](std::string_view text) { return text.starts_with(name); });
  }

  char** arguments_;
  char** environment_;
  char** end_;
};

bool load_interpreter(const ElfFile& program, Image& image) {
  char path[PATH_MAX];
  if (!program.read_interpreter(path)) return false;
  const OpenFile file(path);
  return load_image(ElfFile(file.descriptor()), image);
}

// The kernel made the stack to suit the loader.
bool suit_stack_to(const ElfFile& program, const void* top) {
  const Elf64_Phdr* wanted = program.segment(PT_GNU_STACK);
  return wanted == nullptr || (wanted->p_flags & PF_X) == 0 ||
         sys(SYS_mprotect, page_down(reinterpret_cast<uintptr_t>(top)), kPage,
             PROT_READ | PROT_WRITE | PROT_EXEC | PROT_GROWSDOWN) == 0;
}

// A debugger takes the loader for the program. It finds the real one listed as a library, where a dynamic
// linker would list those.
void show_to_debuggers(const char* path, const Image& image) {
  static link_map objects[2];
  static r_debug list;
  objects[0] = {reinterpret_cast<uintptr_t>(__ehdr_start), const_cast<char*>(""), _DYNAMIC, &objects[1],
                nullptr};
  objects[1] = {image.bias, const_cast<char*>(path), nullptr, nullptr, &objects[0]};
  list = {1, objects, 0, r_debug::RT_CONSISTENT, 0};
  for (Elf64_Dyn* entry = _DYNAMIC; entry->d_tag != DT_NULL; ++entry) {
    if (entry->d_tag == DT_DEBUG) entry->d_un.d_ptr = reinterpret_cast<uintptr_t>(&list);
  }
}

// A Route that could not pass the file on gives only the path.
long open_program(const char* path, const char* descriptor) {
  if (descriptor == nullptr) return sys(SYS_openat, AT_FDCWD, path, O_RDONLY | O_CLOEXEC);
  const std::string_view digits = descriptor;
  int number = -1;
  std::from_chars(digits.begin(), digits.end(), number);
  sys(SYS_fcntl, number, F_SETFD, FD_CLOEXEC);
  return number;
}

struct Loaded {
  uintptr_t entry = 0;  // 0 if it failed
  Coverage coverage = Coverage::kAll;
};

// `executed` is the file that the caller of exec named: the program, or its script.
Loaded load(const OpenFile& file, const char* path, const char* executed, FirstStack& stack) {
  const ElfFile program(file.descriptor());
  const bool dynamic = program.segment(PT_INTERP) != nullptr;
  Image image;
  Image interpreter;
  if ((stack.auxiliary(AT_HWCAP2) & HWCAP2_FSGSBASE) == 0) return {};
  if (program.is_go()) follow_go_scheduler(program.go_release());
  if (!load_image(program, image)) return {};
  if (dynamic && !load_interpreter(program, interpreter)) return {};
  if (!suit_stack_to(program, stack.arguments())) return {};

  start_disguise(file.descriptor(), stack.auxiliary_vector());
  show_to_debuggers(path, image);
  stack.auxiliary(AT_FLAGS) |= kLoaderFlag;
  stack.auxiliary(AT_EXECFN) = reinterpret_cast<uint64_t>(executed);
  stack.auxiliary(AT_PHDR) = image.headers;
  stack.auxiliary(AT_PHNUM) = program.header().e_phnum;
  stack.auxiliary(AT_ENTRY) = image.entry;
  stack.auxiliary(AT_BASE) = interpreter.bias;
  sys(SYS_prctl, PR_SET_NAME, executed + (std::string_view(executed).rfind('/') + 1));
  return {dynamic ? interpreter.entry : image.entry, std::max(image.coverage, interpreter.coverage)};
}

// The program runs on plain TCP, if the kernel can run it. It may have been left unread bytes in a form that
// only a guest can read, so one is started to hand them back.
[[noreturn]] void execute_plainly(const char* path, int file, const FirstStack& stack) {
  guest::start(stack.environment());
  guest::dispatch(guest::call_of(SYS_execve, path, stack.arguments(), stack.environment()));
  guest::dispatch({SYS_execveat,
                   {file, guest::word(""), guest::word(stack.arguments()), guest::word(stack.environment()),
                    AT_EMPTY_PATH}});
  fail({"nearwire: cannot execute ", path, "\n"});
}

// Starts again with the arguments that the kernel gives an interpreter, since only an exec can change what
// /proc/PID/cmdline shows. The script's variable stays, for its name.
[[noreturn]] void execute_script(const char* path, FirstStack& stack) {
  if (const Script script(path); script.interpreter() != nullptr) {
    const std::span rest(stack.arguments() + 1, stack.environment());
    const size_t size = (rest.size() + 3) * sizeof(char*);
    auto** const arguments = static_cast<const char**>(guest::map_private(size));
    Route(script.interpreter(), stack.environment())
        .try_loader([&](const char* loader, char* const* variables) {
          if (arguments == nullptr) return;
          const char** next = arguments;
          *next++ = script.interpreter();
          if (script.argument() != nullptr) *next++ = script.argument();
          *next++ = path;
          std::ranges::copy(rest, next);
          guest::execute_with_programs_signals(guest::call_of(SYS_execve, loader, arguments, variables));
        });
  }
  execute_plainly(stack.take(kScriptVariable), -1, stack);
}

}  // namespace

// Returns the address to jump to.
extern "C" uintptr_t nearwire_load(long* first_stack) {
  relocate_loader();
  FirstStack stack(first_stack);
  Thread& thread = *guest::take_thread();
  thread.self = &thread;
  sys(SYS_arch_prctl, ARCH_SET_GS, &thread);
  const guest::HoldingSignals holding(thread);
  note_assurance(stack.environment());
  static_cast<void>(filter_allows_guest());  // homes need its verdict
  take_library_from(stack.environment());
  const bool catches_calls = start_catching_calls();
  const char* path = stack.take(kProgramVariable);
  const char* script = value_in(stack.environment(), kScriptVariable);
  if (path == nullptr && script != nullptr) execute_script(script, stack);
  if (path == nullptr) fail({"nearwire-loader is not run by hand: use nearwire run -- PROGRAM\n"});
  stack.take(kScriptVariable);
  const char* descriptor = stack.take(kDescriptorVariable);
  const OpenFile file(open_program(path, descriptor));
  const char* executed = script != nullptr ? script : path;
  // The Route that gave a descriptor has tried that file's label.
  const bool may_load =
      catches_calls && ((descriptor != nullptr && script == nullptr) || keeps_security_label(executed));
  const Loaded loaded = may_load ? load(file, path, executed, stack) : Loaded{};
  if (loaded.entry == 0) execute_plainly(path, file.descriptor(), stack);
  guest::start(stack.environment());
  settle_for(loaded.coverage);
  return loaded.entry;
}

}  // namespace nearwire::front
