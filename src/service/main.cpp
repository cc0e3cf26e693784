// The drop-in for systemd services runs this three times before each start. A command after the stop would
// truncate the unit's output file again.
//
//   clear UNIT      removes the last start's variables, so that `start` sees the unit's own
//   probe LIBRARY   runs in the unit's sandbox, and tells whether the library can be loaded there
//   start UNIT      writes the variables, and registers the host
//
// It inherits the unit's streams, which may be a client's connection, and the unit's environment. So it never
// writes to them, and it is static, which keeps the dynamic linker from doing so or from loading the unit's
// libraries as root.
#include <fcntl.h>
#include <sys/mman.h>
#include <syslog.h>
#include <unistd.h>

#include <algorithm>
#include <cstdio>
#include <cstdlib>
#include <set>
#include <sstream>

#include "base/error.hpp"
#include "base/files.hpp"
#include "base/paths.hpp"
#include "control/client.hpp"
#include "control/places.hpp"
#include "front/common/route.hpp"
#include "front/common/sandbox.hpp"
#include "sockets/namespaces.hpp"

namespace nearwire::service {
namespace {

namespace fs = std::filesystem;

constexpr char kFolder[] = "/run/nearwire-services";
constexpr char kHostsNetwork[] = "/proc/1/ns/net";
constexpr char kSystemdsPath[] = "/usr/local/sbin:/usr/local/bin:/usr/sbin:/usr/bin:/sbin:/bin";
// The probe's exit status. systemd gives 0 for a command that it has skipped, being unable to execute it.
constexpr int kCanLoad = 100;
// An agent that is restarting carries the request out later.
constexpr std::chrono::seconds kPatience{1};

// systemd reads EnvironmentFile= as a pattern, in which the backslashes of a unit's name vanish.
fs::path file_of(std::string unit) {
  std::erase(unit, '\\');
  return fs::path(kFolder) / unit;
}

// A socket's service has a new name for each connection.
void remove_files_of_stopped_units() {
  constexpr std::string_view kRunning = "invocation:";
  std::set<fs::path> stale(fs::directory_iterator(kFolder), {});
  for (const auto& link : fs::directory_iterator("/run/systemd/units")) {
    const std::string name = link.path().filename();
    if (!name.starts_with(kRunning)) continue;
    const fs::path file = file_of(name.substr(kRunning.size()));
    stale.erase(file);
    stale.erase(file.native() + ".new");
  }
  for (const fs::path& file : stale) fs::remove(file);
}

std::string inherited(const std::string& variable) {
  const char* value = std::getenv(variable.c_str());
  return value != nullptr ? value : "";
}

std::string ask_systemctl(const std::string& words, const std::string& unit) {
  clearenv();
  setenv("PATH", "/usr/bin:/bin", 1);
  setenv("UNIT", unit.c_str(), 1);
  const std::string command = fmt::format("systemctl {} -- \"$UNIT\"", words);
  FILE* output = popen(command.c_str(), "r");  // NOLINT(cert-env33-c)
  if (output == nullptr) base::fail_errno("cannot run systemctl");
  std::string value;
  for (int letter = 0; (letter = std::fgetc(output)) != EOF;) value += static_cast<char>(letter);
  if (pclose(output) != 0) base::fail("`systemctl {}` fails for it", words);
  if (value.ends_with('\n')) value.pop_back();
  return value;
}

std::string property_of(const std::string& unit, const char* name) {
  return ask_systemctl(fmt::format("show --value --property={}", name), unit);
}

bool can_load(const char* library) {
  return mmap(nullptr, 1, PROT_READ | PROT_EXEC, MAP_PRIVATE, open(library, O_RDONLY | O_CLOEXEC), 0) !=
         MAP_FAILED;
}

bool probe_has_passed(const std::string& unit) {
  std::istringstream commands(property_of(unit, "ExecStartPre"));
  for (std::string line; std::getline(commands, line);) {
    if (line.find("/prepare-service probe ") != std::string::npos)
      return line.ends_with(fmt::format("code=exited ; status={} }}", kCanLoad));
  }
  return false;
}

// `systemctl show` hides PermissionsStartOnly=.
bool runs_probe_outside_sandbox(const std::string& unit) {
  return property_of(unit, "RootDirectoryStartOnly") == "yes" ||
         ask_systemctl("cat", unit).find("PermissionsStartOnly") != std::string::npos;
}

// The other settings hide only such places as /home and /tmp.
bool sandbox_may_hide(const std::string& unit, const fs::path& library) {
  const std::string settings =
      property_of(unit,
                  "RootDirectory,RootImage,MountImages,ExtensionImages,ExtensionDirectories,BindPaths,"
                  "BindReadOnlyPaths,TemporaryFileSystem,InaccessiblePaths,NoExecPaths,AppArmorProfile,"
                  "SELinuxContext,SmackProcessLabel");
  return settings.find_first_not_of('\n') != std::string::npos ||
         !(library.native().starts_with("/usr/") || library.native().starts_with("/opt/"));
}

bool is_beyond_probe(const std::string& unit, const fs::path& library) {
  if (!runs_probe_outside_sandbox(unit) || !sandbox_may_hide(unit, library)) return false;
  syslog(LOG_DAEMON | LOG_WARNING,
         "nearwire: the sandbox of %s is for ExecStart alone and may hide the library, so only a command "
         "behind `nearwire run --` gets rings",
         unit.c_str());
  return true;
}

// systemd can only name the library's path. If that went just then, the linker would complain to the client.
bool has_socket_for_errors(const std::string& unit) {
  for (const char* stream : {"StandardError", "StandardOutput", "StandardInput"}) {
    const std::string kind = property_of(unit, stream);
    if (kind == "inherit") continue;
    if (kind != "socket" && kind != "fd") break;
    syslog(LOG_DAEMON | LOG_INFO,
           "nearwire: the standard error of %s is a socket, so only a command behind `nearwire run --` gets "
           "rings",
           unit.c_str());
    return true;
  }
  return false;
}

// Each of them gets the variables. They come one to a line.
std::string later_commands(const std::string& unit) {
  std::string commands = property_of(unit, "ExecStartPre");
  commands.erase(0, commands.rfind("/prepare-service start "));
  return commands + '\n' + property_of(unit, "ExecStart,ExecStartPost,ExecReload,ExecStop,ExecStopPost");
}

// A static program would pass the library on unchecked, even into a chroot whose linker then complains of it.
// So it gets what a guest gives such a child when there is no loader.
bool takes_library(const std::string& unit, const fs::path& library) {
  std::string preload = std::string(front::kPreload) + library.native();
  std::string no_loader = "NEARWIRE_FRONT_END=libc";
  char* const environment[] = {preload.data(), no_loader.data(), nullptr};
  const std::string root = property_of(unit, "RootDirectory");
  std::string folders = property_of(unit, "ExecSearchPath");
  std::ranges::replace(folders, ' ', ':');  // as systemctl prints a list
  std::istringstream commands(later_commands(unit));
  for (std::string line; std::getline(commands, line);) {
    constexpr std::string_view kStart = "{ path=";
    if (!line.starts_with(kStart)) continue;
    const std::string name = line.substr(kStart.size(), line.find(" ; argv[]=") - kStart.size());
    const front::FoundInPath found(name.c_str(), folders.empty() ? kSystemdsPath : folders.c_str());
    const fs::path program = root + found.path();
    // `nearwire run` is static too, but looks before it passes the library on.
    if (program.filename() == "nearwire" || front::Route(program.c_str(), environment).is_direct()) continue;
    syslog(LOG_DAEMON | LOG_WARNING, "nearwire: %s stays on TCP: %s needs `nearwire run --` before it",
           unit.c_str(), name.c_str());
    return false;
  }
  return true;
}

// The filter lists the calls that are allowed, or after a tilde those that are not. A call may be followed by
// a colon.
bool allows_trial(const std::string& filter) {
  const bool forbids = filter.starts_with('~');
  const std::string list = fmt::format(" {} ", filter.substr(forbids ? 1 : 0));
  return filter.empty() || std::ranges::all_of(front::kCallsBeforeTrial, [&](std::string_view call) {
           return forbids != (list.find(fmt::format(" {} ", call)) != std::string::npos ||
                              list.find(fmt::format(" {}:", call)) != std::string::npos);
         });
}

std::string quoted_for_systemd(const std::string& text) {
  std::string result = "\"";
  for (const char letter : text) {
    if (std::string_view("\"\\`$").find(letter) != std::string_view::npos) result += '\\';
    result += letter;
  }
  return result + '"';
}

void write_environment(const std::string& unit) {
  const std::string trial(front::kTrialVariable.substr(0, front::kTrialVariable.size() - 1));
  const bool is_forbidden = inherited(trial) == "no";
  std::string preload = inherited("LD_PRELOAD");

  const fs::path library = base::installed_part("libnearwire.so");
  // The dynamic linker would say so on the service's standard error.
  if (!probe_has_passed(unit)) base::fail("its sandbox cannot load {}", library.native());
  if (preload.find(library.native()) == std::string::npos && !has_socket_for_errors(unit) &&
      !is_beyond_probe(unit, library) && takes_library(unit, library))
    preload += (preload.empty() ? "" : ":") + library.native();
  const bool may_try = !is_forbidden && allows_trial(property_of(unit, "SystemCallFilter"));
  base::replace_file(file_of(unit), fmt::format("LD_PRELOAD={}\n{}={}\n", quoted_for_systemd(preload), trial,
                                                may_try ? "yes" : "no"));
}

void register_host() {
  // A VM under QEMU is registered by its host.
  if (base::read_file("/proc/cmdline").find("=nearwire-inside.service") != std::string::npos) return;
  if (!control::has_running_agent(control::kMachineStateFolder)) base::fail("no agent is running");
  nlohmann::json request = control::VmSpec{
      "host", kHostsNetwork, sockets::addresses_of_netns(sockets::open_netns(kHostsNetwork).get()),
      control::machines_tenant()};
  request["keeps_tenant"] = true;
  request["automatic"] = true;
  control::Client(control::kMachineStateFolder, kPatience).call("add", request);
}

}  // namespace
}  // namespace nearwire::service

int main(int argc, char** argv) {
  using namespace nearwire::service;
  if (argc != 3) return EXIT_FAILURE;
  if (std::string_view(argv[1]) == "probe") return can_load(argv[2]) ? kCanLoad : EXIT_FAILURE;
  const int nothing = open("/dev/null", O_RDWR);
  for (const int stream : {STDIN_FILENO, STDOUT_FILENO, STDERR_FILENO}) {
    if (dup2(nothing, stream) < 0) return EXIT_FAILURE;
  }
  try {
    std::filesystem::create_directories(kFolder);
    std::filesystem::remove(file_of(argv[2]));
    if (std::string_view(argv[1]) == "start") {
      write_environment(argv[2]);
      register_host();
    } else {
      remove_files_of_stopped_units();
    }
  } catch (const std::exception& error) {
    syslog(LOG_DAEMON | LOG_WARNING, "nearwire: %s may stay on TCP: %s", argv[2], error.what());
    return EXIT_FAILURE;
  }
}
