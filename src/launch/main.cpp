// bin/nearwire. It is a static program, so that `nearwire run` works in any container image, and starts
// sooner than the whole command with its two dozen shared libraries. For everything but `run` it becomes the
// whole command or nearwire-lab.
#include <elf.h>
#include <fcntl.h>
#include <unistd.h>

#include <cstdio>
#include <cstdlib>
#include <cstring>
#include <span>
#include <string_view>

#include "base/descriptor.hpp"
#include "base/error.hpp"
#include "base/paths.hpp"
#include "front/common/route.hpp"
#include "launch/lab_tools.hpp"
#include "launch/launch.hpp"
#include "launch/library.hpp"

namespace nearwire::launch {
namespace {

// The statuses that shells and env(1) give.
constexpr int kCannotExecute = 126;
constexpr int kNotFound = 127;

void complain(const std::string& text) {
  static_cast<void>(std::fprintf(stderr, "nearwire: %s\n", text.c_str()));
}

// The words after `run` or `run --`. There are none for another command, or if `run` was given an option.
std::span<char*> command_to_run(std::span<char*> words) {
  if (words.size() < 3 || std::string_view(words[1]) != "run") return {};
  if (std::string_view(words[2]) == "--") return words.subspan(3);
  return words[2][0] == '-' ? std::span<char*>() : words.subspan(2);
}

// A program that is not x86-64 must run without the library, or its dynamic linker would complain at every
// start. For a script, /bin/sh is examined in its place.
bool is_for_another_processor(const char* program) {
  const front::FoundInPath found(program, secure_getenv("PATH"));
  for (const char* path : {found.path(), "/bin/sh"}) {
    const base::Descriptor file(open(path, O_RDONLY | O_NONBLOCK | O_CLOEXEC));
    Elf64_Ehdr header{};
    if (read(file.get(), &header, sizeof header) == sizeof header &&
        std::memcmp(&header, ELFMAG, SELFMAG) == 0)
      return header.e_ident[EI_CLASS] != ELFCLASS64 || header.e_machine != EM_X86_64;
  }
  return false;
}

bool can_load_nearwire(const char* program) try {
  if (is_for_another_processor(program)) base::fail("it is not an x86-64 program");
  library_path();
  return true;
} catch (const std::exception& error) {
  complain(fmt::format("{} runs on plain TCP: {}", program, error.what()));
  return false;
}

// Returns only if the program cannot be started at all.
int run(std::span<char*> command) try {
  if (can_load_nearwire(command[0])) exec({command.begin(), command.end()});
  execvp(command[0], command.data());
  base::fail_errno("cannot run {}", command[0]);
} catch (const std::system_error& error) {
  complain(error.what());
  return error.code() == std::errc::no_such_file_or_directory ? kNotFound : kCannotExecute;
}

// The program that serves this command line. Shell completion asks with `describe words -- COMMAND...`.
std::filesystem::path program_for(std::span<char*> words) {
  const size_t at = words.size() > 1 && std::string_view(words[1]) == "describe" ? 4 : 1;
  if (at >= words.size() || !is_lab_command(words[at])) return base::installed_part("nearwire");
  auto tools = base::install_prefix() / "lib/nearwire/nearwire-lab";
  if (!exists(tools))
    base::fail("`nearwire {}` is in the package nearwire-lab, which is not installed", words[at]);
  return tools;
}

}  // namespace
}  // namespace nearwire::launch

int main(int argc, char** argv) try {
  const std::span words(argv, argv + argc);
  if (const auto command = nearwire::launch::command_to_run(words); !command.empty())
    return nearwire::launch::run(command);
  const auto whole = nearwire::launch::program_for(words);
  execv(whole.c_str(), argv);
  nearwire::base::fail_errno("cannot run {}", whole.native());
} catch (const std::exception& error) {
  nearwire::launch::complain(error.what());
  return 1;
}
