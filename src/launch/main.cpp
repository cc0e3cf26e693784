// bin/nearwire. The whole command loads two dozen shared libraries, which takes longer than many programs
// run. So this starts `nearwire run -- PROGRAM` itself, and for everything else becomes the whole command or
// nearwire-lab.
#include <unistd.h>

#include <cstdio>
#include <span>
#include <string_view>

#include "base/error.hpp"
#include "base/paths.hpp"
#include "launch/lab_tools.hpp"
#include "launch/launch.hpp"

namespace {

void run_if_asked(std::span<char*> words) try {
  if (words.size() > 3 && std::string_view(words[1]) == "run" && std::string_view(words[2]) == "--")
    nearwire::launch::exec({words.begin() + 3, words.end()});
} catch (const std::exception&) {
  // The whole command will fail in the same way, and report it.
}

// The program that serves this command line. Shell completion asks with `describe words -- COMMAND...`.
std::filesystem::path program_for(std::span<char*> words) {
  const size_t at = words.size() > 1 && std::string_view(words[1]) == "describe" ? 4 : 1;
  if (at >= words.size() || !nearwire::launch::is_lab_command(words[at]))
    return nearwire::base::installed_part("nearwire");
  auto tools = nearwire::base::install_prefix() / "lib/nearwire/nearwire-lab";
  if (!exists(tools))
    nearwire::base::fail("`nearwire {}` is in the package nearwire-lab, which is not installed", words[at]);
  return tools;
}

}  // namespace

int main(int argc, char** argv) try {
  run_if_asked({argv, argv + argc});
  const auto whole = program_for({argv, argv + argc});
  execv(whole.c_str(), argv);
  nearwire::base::fail_errno("cannot run {}", whole.native());
} catch (const std::exception& error) {
  static_cast<void>(std::fprintf(stderr, "nearwire: %s\n", error.what()));
  return 1;
}
