// nearwire-runc and nearwire-crun: an OCI runtime that puts containers under Nearwire, and leaves all the
// real work to the runtime that it is named after. It does one small thing before some verbs:
//
//   create   adds Nearwire's files to the container, and puts its command under Nearwire
//   start    registers the container with the agent. Only now does it surely have its addresses
//   exec     puts the command under Nearwire
//   delete   removes the container from the agent
//
// A `restore` stands for `create` and `start`. After a `checkpoint` the container is removed, with no resets.
// One that could not be restored is refused.
//
// Whatever goes wrong there, the real runtime is still called, and the container runs on plain TCP.
#include <fcntl.h>
#include <spawn.h>
#include <sys/mman.h>
#include <sys/wait.h>

#include <cstdlib>
#include <regex>
#include <sstream>

#include "agent/daemon/settings.hpp"
#include "base/error.hpp"
#include "base/files.hpp"
#include "control/client.hpp"
#include "control/enrolments.hpp"
#include "control/places.hpp"
#include "runtime/arguments.hpp"
#include "runtime/bundle.hpp"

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

std::vector<char*> as_argv(std::string& program, std::vector<std::string>& words) {
  std::vector<char*> argv{program.data()};
  for (std::string& word : words) argv.push_back(word.data());
  argv.push_back(nullptr);
  return argv;
}

// What the real runtime knows of the container, or null if it has no such container.
json state_of(std::string runtime, const Arguments& call) {
  std::vector<std::string> words = call.before_verb;
  words.insert(words.end(), {"state", call.container});
  const base::Descriptor answer(base::check(memfd_create("state", MFD_CLOEXEC), "cannot make a file"));
  posix_spawn_file_actions_t actions;
  posix_spawn_file_actions_init(&actions);
  posix_spawn_file_actions_adddup2(&actions, answer.get(), STDOUT_FILENO);
  posix_spawn_file_actions_addopen(&actions, STDERR_FILENO, "/dev/null", O_WRONLY, 0);
  pid_t child = 0;
  const int error =
      posix_spawn(&child, runtime.c_str(), &actions, nullptr, as_argv(runtime, words).data(), environ);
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

// The setting counts as soon as it is saved, so a file that is refused may know better than the agent. Its
// key may be the misspelt word.
bool may_keep_containers_out() {
  const std::string file = agent::invocation_on_disk(state_folder()).config_file;
  const std::regex heading(R"(^\s*\[)");
  const std::regex concerned(R"(^\W*container|by.?default)", std::regex::icase);
  const std::regex harmless(R"(\s*((containers\.)?by_default\s*=\s*true|\[\s*containers\s*\])?\s*)");
  bool is_in_table = false;
  std::istringstream lines(base::read_file(file.empty() ? agent::kDefaultConfigFile : file));
  for (std::string line; std::getline(lines, line);) {
    line = line.substr(0, line.find('#'));
    const bool is_concerned = std::regex_search(line, concerned);
    if (std::regex_search(line, heading)) is_in_table = is_concerned;
    if ((is_in_table || is_concerned) && !std::regex_match(line, harmless)) return true;
  }
  return false;
}

// An agent that has refused its file goes on with the settings that it had.
bool adopts_by_default() try {
  return agent::settings_on_disk(state_folder()).containers_by_default;
} catch (const std::runtime_error&) {
  if (!control::has_running_agent(state_folder()) || may_keep_containers_out()) throw;
  return control::Client::if_running(state_folder()).call("settings").at("containers_by_default");
}

void before_create(const Arguments& call) {
  Bundle bundle(call.option("bundle", "b", "."));
  const std::optional<bool> wish = bundle.wish();
  if (wish ? *wish : adopts_by_default()) bundle.adopt(call.container);
}

void enrol(const Arguments& call, const json& state) {
  const Bundle bundle(state.at("bundle").get<std::string>());
  if (const auto vm = bundle.vm(state.at("pid")))
    control::Enrolments(state_folder()).enrol(holder_of(call), "", *vm, bundle.names_tenant());
}

void before_exec(Arguments& call, const json& state) {
  const Bundle bundle(state.at("bundle").get<std::string>());
  if (const std::string file = call.option("process", "p"); !file.empty())
    return bundle.adopt_command(fs::path(file), state.at("pid"));
  if (const auto own = bundle.own_preload_if_hidden(bundle.first_process(), state.at("pid"))) {
    // The caller's own --env comes later, and wins.
    const auto options = call.words.begin() + std::ssize(call.before_verb) + 1;
    return void(call.words.insert(options, {"--env", "LD_PRELOAD=" + *own}));
  }
  // With one of these options, the process is not the one that the bundle describes.
  for (const char* option : {"additional-gids", "apparmor", "cwd", "e", "env", "g", "u", "user"}) {
    if (call.options.contains(option)) return;
  }
  const auto command = call.words.begin() + static_cast<ptrdiff_t>(call.after_container);
  if (command == call.words.end()) return;
  const auto adopted = bundle.adopt_command(std::vector(command, call.words.end()), state.at("pid"));
  call.words.erase(command, call.words.end());
  call.words.insert(call.words.end(), adopted.begin(), adopted.end());
}

bool has_flag(const Arguments& call, const char* flag) {
  return std::ranges::count(call.words, flag) > 0;
}

// A delete without --force is refused while the container runs.
void before_delete(const Arguments& call, const std::string& runtime) {
  const bool forced = has_flag(call, "--force") || has_flag(call, "-f");
  const json state = forced ? json() : state_of(runtime, call);
  if (state.is_null() || state.at("status") == "stopped" || state.at("status") == "created")
    control::Enrolments(state_folder()).withdraw(holder_of(call));
}

// Rootless containers have no link to each other that the agent could know of.
bool concerns_agent(const Arguments& call) {
  return !call.container.empty() && geteuid() == 0 && variable("_CONTAINERS_ROOTLESS_UID", "0") == "0";
}

void complain(const Arguments& call, const std::exception& error) {
  fmt::print(stderr, "nearwire: {} of {}: {}\n", call.verb, call.container, error.what());
}

void prepare(Arguments& call, const std::string& runtime) try {
  if (call.verb == "create" || call.verb == "run" || call.verb == "restore") return before_create(call);
  if (call.verb == "delete") return before_delete(call, runtime);
  if (call.verb != "start" && call.verb != "exec") return;
  const json state = state_of(runtime, call);
  if (state.is_null()) return;
  call.verb == "start" ? enrol(call, state) : before_exec(call, state);
} catch (const std::exception& error) {
  complain(call, error);
}

// CRIU would end the container, and leave an image that it cannot restore.
bool checkpoint_is_doomed(const Arguments& call, const std::string& runtime) try {
  const json state = state_of(runtime, call);
  return !state.is_null() &&
         Bundle(state.at("bundle").get<std::string>()).has_replaced_files(state.at("pid"));
} catch (const std::exception&) {
  return false;
}

bool has_sequel(const Arguments& call) {
  return call.verb == "checkpoint" ||
         (call.verb == "restore" && (has_flag(call, "--detach") || has_flag(call, "-d")));
}

// Returns the runtime's exit status.
int run_with_sequel(Arguments& call, std::string runtime) {
  pid_t child = 0;
  errno =
      posix_spawn(&child, runtime.c_str(), nullptr, nullptr, as_argv(runtime, call.words).data(), environ);
  if (errno != 0) base::fail_errno("cannot run {}", runtime);
  int status = 0;
  base::check(waitpid(child, &status, 0), "cannot wait for {}", runtime);
  if (status != 0) return WIFEXITED(status) ? WEXITSTATUS(status) : EXIT_FAILURE;
  try {
    if (call.verb == "restore") {
      if (const json state = state_of(runtime, call); !state.is_null()) enrol(call, state);
    } else if (!has_flag(call, "--leave-running") && !has_flag(call, "--pre-dump")) {
      control::Enrolments(state_folder()).suspend(holder_of(call));
    }
  } catch (const std::exception& error) {
    complain(call, error);
  }
  return EXIT_SUCCESS;
}

}  // namespace
}  // namespace nearwire::runtime

int main(int argc, char** argv) try {
  using namespace nearwire::runtime;
  std::string runtime = find_real_runtime(argv[0]);
  Arguments call({argv + 1, argv + argc});
  if (concerns_agent(call)) {
    prepare(call, runtime);
    if (call.verb == "checkpoint" && checkpoint_is_doomed(call, runtime))
      nearwire::base::fail(
          "Nearwire has been upgraded since {} started, so its checkpoint could not be restored",
          call.container);
    if (has_sequel(call)) return run_with_sequel(call, runtime);
  }
  execv(runtime.c_str(), as_argv(runtime, call.words).data());
  nearwire::base::fail_errno("cannot run {}", runtime);
} catch (const std::exception& error) {
  static_cast<void>(std::fprintf(stderr, "nearwire: %s\n", error.what()));
  return EXIT_FAILURE;
}
