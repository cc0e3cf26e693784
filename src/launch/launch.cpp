#include "launch/launch.hpp"

#include <unistd.h>

#include <cerrno>
#include <cstdlib>
#include <stdexcept>
#include <system_error>

#include "front/common/route.hpp"
#include "front/common/sandbox.hpp"
#include "launch/library.hpp"

namespace nearwire::launch {
namespace {

// Libraries that the user preloads come first, so that their calls to the next definition reach ours.
void add_to_preload(const std::string& library) {
  const char* inherited = std::getenv("LD_PRELOAD");
  std::string list = inherited != nullptr ? inherited : "";
  if (list.find(library) != std::string::npos) return;
  list += list.empty() ? library : ":" + library;
  setenv("LD_PRELOAD", list.c_str(), 1);
}

}  // namespace

void remove_from_preload() {
  const char* inherited = std::getenv("LD_PRELOAD");
  if (inherited == nullptr) return;
  std::string rest;
  for (std::string_view list = inherited; !list.empty();) {
    const std::string_view item = front::take_preload(list);
    if (item.empty() || item == front::kLibraryName ||
        front::kind_of_preload(item) != front::Preload::kAnother)
      continue;
    rest.append(rest.empty() ? "" : ":").append(item);
  }
  rest.empty() ? unsetenv("LD_PRELOAD") : setenv("LD_PRELOAD", rest.c_str(), 1);
}

void exec(const std::vector<std::string>& command) {
  if (command.empty()) throw std::invalid_argument("no command to run");
  add_to_preload(library_path());
  front::note_assurance(environ);
  std::vector<char*> arguments;
  arguments.reserve(command.size() + 1);
  for (const auto& word : command) arguments.push_back(const_cast<char*>(word.c_str()));
  arguments.push_back(nullptr);
  const front::FoundInPath program(arguments[0], std::getenv("PATH"));
  const front::Route route(program.path(), environ, front::Route::kTriesShell);
  route.try_loader(
      [&](const char* loader, char* const* environment) { execve(loader, arguments.data(), environment); });
  route.without_loader(
      [&](char* const* environment) { execvpe(arguments[0], arguments.data(), environment); });
  throw std::system_error(errno, std::generic_category(), "cannot run " + command[0]);
}

}  // namespace nearwire::launch
