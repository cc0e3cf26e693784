#include "runtime/real_runtime.hpp"

#include <fcntl.h>
#include <spawn.h>
#include <sys/mman.h>
#include <sys/wait.h>

#include <cstdlib>
#include <sstream>

#include "base/error.hpp"
#include "base/files.hpp"
#include "control/places.hpp"

namespace nearwire::runtime {
namespace {

namespace fs = std::filesystem;
using nlohmann::json;

std::string variable(const char* name, const char* otherwise) {
  const char* value = secure_getenv(name);
  return value != nullptr && *value != 0 ? value : otherwise;
}

// Podman calls its runtime with no PATH at times.
std::string find_real_runtime(const fs::path& own_name) {
  const std::string name = own_name.filename() == "nearwire-crun" ? "crun" : "runc";
  std::istringstream folders(variable("PATH", "") + ":/usr/local/sbin:/usr/local/bin:/usr/sbin:/usr/bin");
  for (std::string folder; std::getline(folders, folder, ':');) {
    if (folder.starts_with('/') && access((fs::path(folder) / name).c_str(), X_OK) == 0)
      return fs::path(folder) / name;
  }
  base::fail("{} is not installed", name);
}

std::vector<char*> as_argv(const std::string& program, std::vector<std::string>& words) {
  std::vector<char*> argv{const_cast<char*>(program.c_str())};
  for (std::string& word : words) argv.push_back(word.data());
  argv.push_back(nullptr);
  return argv;
}

}  // namespace

RealRuntime::RealRuntime(const fs::path& own_name) : path_(find_real_runtime(own_name)) {}

int RealRuntime::run(std::vector<std::string> words) const {
  pid_t child = 0;
  errno = posix_spawn(&child, path_.c_str(), nullptr, nullptr, as_argv(path_, words).data(), environ);
  if (errno != 0) base::fail_errno("cannot run {}", path_);
  int status = 0;
  base::check(waitpid(child, &status, 0), "cannot wait for {}", path_);
  return WIFEXITED(status) ? WEXITSTATUS(status) : EXIT_FAILURE;
}

void RealRuntime::become(std::vector<std::string> words) const {
  execv(path_.c_str(), as_argv(path_, words).data());
  base::fail_errno("cannot run {}", path_);
}

json RealRuntime::state_of(const Arguments& call) const {
  std::vector<std::string> words = call.before_verb;
  words.insert(words.end(), {"state", call.container});
  const base::Descriptor answer(base::check(memfd_create("state", MFD_CLOEXEC), "cannot make a file"));
  posix_spawn_file_actions_t actions;
  posix_spawn_file_actions_init(&actions);
  posix_spawn_file_actions_adddup2(&actions, answer.get(), STDOUT_FILENO);
  posix_spawn_file_actions_addopen(&actions, STDERR_FILENO, "/dev/null", O_WRONLY, 0);
  pid_t child = 0;
  const int error =
      posix_spawn(&child, path_.c_str(), &actions, nullptr, as_argv(path_, words).data(), environ);
  posix_spawn_file_actions_destroy(&actions);
  if (int status = 0; error != 0 || waitpid(child, &status, 0) < 0 || status != 0) return nullptr;
  return json::parse(base::read_file(fmt::format("/proc/self/fd/{}", answer.get())));
}

fs::path state_folder() {
  return variable("NEARWIRE_STATE_DIR", control::kMachineStateFolder);
}

// A container's id is unique only within the runtime's root folder.
std::string holder_of(const Arguments& call) {
  return call.option("root", "") + ":" + call.container;
}

// Rootless containers have no link to each other that the agent could know of.
bool concerns_agent(const Arguments& call) {
  return !call.container.empty() && geteuid() == 0 && variable("_CONTAINERS_ROOTLESS_UID", "0") == "0";
}

void complain(const Arguments& call, const std::exception& error) {
  fmt::print(stderr, "nearwire: {} of {}: {}\n", call.verb, call.container, error.what());
}

}  // namespace nearwire::runtime
