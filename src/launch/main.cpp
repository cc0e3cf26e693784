// bin/nearwire. The whole command loads two dozen shared libraries, which takes longer than many programs
// run. So this starts `nearwire run -- PROGRAM` itself, and becomes the whole command for everything else.
#include <unistd.h>

#include <cstdio>
#include <span>
#include <string_view>

#include "base/error.hpp"
#include "base/paths.hpp"
#include "launch/launch.hpp"

namespace {

void run_if_asked(std::span<char*> words) try {
  if (words.size() > 3 && std::string_view(words[1]) == "run" && std::string_view(words[2]) == "--")
    nearwire::launch::exec({words.begin() + 3, words.end()});
} catch (const std::exception&) {
  // The whole command will fail in the same way, and report it.
}

}  // namespace

int main(int argc, char** argv) try {
  run_if_asked({argv, argv + argc});
  const auto whole = nearwire::base::installed_part("nearwire");
  execv(whole.c_str(), argv);
  nearwire::base::fail_errno("cannot run {}", whole.native());
} catch (const std::exception& error) {
  static_cast<void>(std::fprintf(stderr, "nearwire: %s\n", error.what()));
  return 1;
}
