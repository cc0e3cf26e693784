// nearwire-runc and nearwire-crun: an OCI runtime that puts containers under Nearwire, and leaves all the
// real work to the runtime that it is named after. It does one small thing before some verbs:
//
//   create   adds Nearwire's files to the container, and puts its command under Nearwire
//   start    registers the container with the agent. Only now does it surely have its addresses
//   exec     puts the command under Nearwire
//   delete   removes the container from the agent
//
// A `restore` stands for `create` and `start`. moving.hpp has what it and `checkpoint` do besides.
//
// Whatever goes wrong there, the real runtime is still called, and the container runs on plain TCP.
#include <algorithm>
#include <cstdlib>
#include <regex>
#include <sstream>

#include "agent/daemon/settings.hpp"
#include "base/error.hpp"
#include "base/files.hpp"
#include "base/paths.hpp"
#include "control/checkpoint.hpp"
#include "control/client.hpp"
#include "control/enrolments.hpp"
#include "control/places.hpp"
#include "runtime/bundle.hpp"
#include "runtime/moving.hpp"
#include "sockets/namespaces.hpp"

namespace nearwire::runtime {
namespace {

namespace fs = std::filesystem;
using nlohmann::json;

// The setting counts as soon as it is saved, so a file that is refused may know better than the agent. Its
// key may be the misspelt word.
bool may_keep_containers_out() {
  const std::string file = agent::invocation_on_disk(state_folder()).config_file;
  const std::regex heading(R"(^\s*\[)");
  const std::regex concerned(R"(^\W*container|by.?default)", std::regex::icase);
  const std::regex harmless(R"(\s*((containers\.)?by_default\s*=\s*true|\[\s*containers\s*\])?\s*)");
  bool is_in_table = false;
  std::string text = base::read_file(file.empty() ? agent::kDefaultConfigFile : file);
  if (text.find('\0') != std::string::npos) return true;  // UTF-16, in which no word would match
  std::ranges::replace(text, '\r', '\n');
  std::istringstream lines(text);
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
  return !agent::has_saved_opt_out(state_folder()) &&
         agent::settings_on_disk(state_folder()).containers_by_default;
} catch (const std::runtime_error&) {
  if (!control::has_running_agent(state_folder()) || may_keep_containers_out()) throw;
  return control::Client::if_running(state_folder()).call("settings").at("containers_by_default");
}

// A removal of Nearwire leaves this program, since the engine needs it for the containers that it has made.
bool is_installed() {
  return fs::exists(base::own_program().replace_filename("nearwire"));
}

// Returns whether the container is to be under Nearwire.
bool before_create(const Arguments& call) {
  Bundle bundle(call.option("bundle", "b", "."));
  if (call.verb != "restore") bundle.undo_earlier_adoption();
  if (!is_installed()) return false;
  const std::optional<bool> wish = bundle.wish(call.container);
  if (!(wish ? *wish : adopts_by_default())) return false;
  bundle.adopt(call.container);
  return true;
}

void enrol(const Arguments& call, const json& state) {
  const Bundle bundle(state.at("bundle").get<std::string>());
  const auto vm = bundle.vm(state.at("pid"));
  if (!vm || !is_installed()) return;
  control::forget_dump(sockets::cookie_of_netns(sockets::open_netns(vm->netns).get()), holder_of(call),
                       false);
  control::Choices choices = bundle.choices();
  choices.pid = state.at("pid");
  control::Enrolments(state_folder()).enrol(holder_of(call), "", *vm, choices);
}

void before_exec(Arguments& call, const json& state) {
  const Bundle bundle(state.at("bundle").get<std::string>());
  if (const std::string file = call.option("process", "p"); !file.empty())
    return bundle.adopt_command(fs::path(file), state.at("pid"));
  if (const auto own = bundle.own_preload_if_hidden(bundle.first_process(), state.at("pid"))) {
    // The caller's own --env comes later, and wins.
    return call.add_options({"--env", "LD_PRELOAD=" + *own});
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

// A delete without --force is refused while the container runs.
void before_delete(const Arguments& call, const RealRuntime& runtime) {
  const bool forced = call.has_flag("--force") || call.has_flag("-f");
  const json state = forced ? json() : runtime.state_of(call);
  if (state.is_null() || state.at("status") == "stopped" || state.at("status") == "created")
    control::Enrolments(state_folder()).withdraw(holder_of(call));
}

void prepare(Arguments& call, const RealRuntime& runtime) try {
  if (call.verb == "create" || call.verb == "run") return void(before_create(call));
  if (call.verb == "delete") return before_delete(call, runtime);
  if (call.verb != "start" && call.verb != "exec") return;
  const json state = runtime.state_of(call);
  if (state.is_null()) return;
  call.verb == "start" ? enrol(call, state) : before_exec(call, state);
} catch (const std::exception& error) {
  complain(call, error);
}

bool before_restore(const Arguments& call) try {
  return before_create(call);
} catch (const std::exception& error) {
  complain(call, error);
  return false;
}

}  // namespace
}  // namespace nearwire::runtime

int main(int argc, char** argv) try {
  using namespace nearwire::runtime;
  const RealRuntime runtime(argv[0]);
  Arguments call({argv + 1, argv + argc});
  if (concerns_agent(call)) {
    prepare(call, runtime);
    if (call.verb == "checkpoint") return checkpoint(call, runtime);
    if (call.verb == "restore") return restore(call, runtime, before_restore(call));
  }
  runtime.become(call.words);
} catch (const std::exception& error) {
  static_cast<void>(std::fprintf(stderr, "nearwire: %s\n", error.what()));
  return EXIT_FAILURE;
}
