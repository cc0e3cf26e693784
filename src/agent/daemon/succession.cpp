#include "agent/daemon/succession.hpp"

#include <fcntl.h>
#include <poll.h>
#include <spawn.h>
#include <sys/syscall.h>
#include <sys/wait.h>

#include <csignal>

#include "agent/daemon/host_names.hpp"
#include "base/error.hpp"
#include "base/files.hpp"
#include "base/paths.hpp"
#include "base/standstill.hpp"
#include "protocol/channel/layout.hpp"
#include "protocol/wire/messages.hpp"

namespace nearwire::agent {
namespace {

using nlohmann::json;

constexpr int kLongestCheckMs = 4000;  // a caller repeats itself after 5 s

json versions() {
  return {channel::kLayoutVersion, wire::kVersion};
}

json run_check(const std::string& program, const Invocation& invocation) {
  std::vector<std::string> words{program, "agent", "--check"};
  if (!invocation.config_file.empty()) words.insert(words.end(), {"--config", invocation.config_file});
  for (const std::string& assignment : invocation.overrides) words.insert(words.end(), {"--set", assignment});
  std::vector<char*> arguments;
  arguments.reserve(words.size() + 1);
  for (std::string& word : words) arguments.push_back(word.data());
  arguments.push_back(nullptr);

  const base::Descriptor output = file_of("");
  const base::Descriptor errors = file_of("");
  posix_spawn_file_actions_t actions;
  posix_spawn_file_actions_init(&actions);
  posix_spawn_file_actions_addopen(&actions, STDIN_FILENO, "/dev/null", O_RDONLY, 0);
  posix_spawn_file_actions_adddup2(&actions, output.get(), STDOUT_FILENO);
  posix_spawn_file_actions_adddup2(&actions, errors.get(), STDERR_FILENO);
  posix_spawn_file_actions_addclosefrom_np(&actions, STDERR_FILENO + 1);
  pid_t child = 0;
  const int error = posix_spawn(&child, program.c_str(), &actions, nullptr, arguments.data(), environ);
  posix_spawn_file_actions_destroy(&actions);
  if (error != 0) throw std::system_error(error, std::generic_category(), "cannot run " + program);

  const base::Descriptor process(static_cast<int>(syscall(SYS_pidfd_open, child, 0)));
  pollfd ended{process.get(), POLLIN, 0};
  int ready = 0;
  do {
    ready = poll(&ended, 1, kLongestCheckMs);
  } while (ready < 0 && errno == EINTR);
  if (ready == 0) kill(child, SIGKILL);
  int status = 0;
  while (waitpid(child, &status, 0) < 0 && errno == EINTR) {
  }
  if (status == 0) return json::parse(text_in(output));
  if (ready == 0) base::fail("{} took too long to check the configuration: is a disk or DNS slow?", program);
  std::string complaint = text_in(errors);
  if (complaint.ends_with('\n')) complaint.pop_back();
  constexpr std::string_view kOwnName = "nearwire: ";
  if (complaint.starts_with(kOwnName)) base::fail("{}", complaint.substr(kOwnName.size()));
  base::fail("{} does not work: {}", program,
             WIFSIGNALED(status) ? sigdescr_np(WTERMSIG(status)) : complaint);
}

KnownAddresses read_known_addresses(const std::filesystem::path& state_folder) {
  auto known = base::try_without_stalling([file = state_folder / kAddressesFileName] {
    return json::parse(base::read_file(file)).get<KnownAddresses>();
  });
  try {
    return base::is_ready(known) ? known.get() : KnownAddresses();
  } catch (const std::exception&) {
    return {};  // no agent has left any
  }
}

}  // namespace

json check_configuration(const Invocation& invocation) {
  return {{"configuration", configure(load_settings(invocation))}, {"versions", versions()}};
}

Successor examine_successor(const Invocation& invocation, const std::string& fleet_address) {
  const json answer = run_check(base::own_program(), invocation);
  const json& configuration = answer.at("configuration");
  if (const std::string next = configuration.value("fleet_address", "");
      !next.empty() && next != fleet_address)
    require_own_address(next);
  return {configuration, answer.at("versions") == versions()};
}

Succession::Succession(const Briefing& briefing) : restarts_(briefing.restarts) {
  const json records = json::parse(briefing.records, nullptr, false);
  if (!records.contains("succession")) {
    const KnownAddresses known = read_known_addresses(briefing.invocation.state_folder);
    configuration_ = configure(briefing.settings, known);
    is_proven_ = known.contains(briefing.settings.metrics_listen);
    return;
  }
  const json& left = records.at("succession");
  is_proven_ = left.at("proposed").is_null() || left.at("proposed_for") != restarts_;
  configuration_ = left.at(is_proven_ ? "proven" : "proposed");
}

std::string Succession::added_to(json records) const {
  records["succession"] = {
      {"proven", configuration_}, {"proposed", proposed_}, {"proposed_for", restarts_ + 1}};
  return records.dump();
}

}  // namespace nearwire::agent
