#include "control/client.hpp"

#include <poll.h>

#include <array>
#include <optional>
#include <thread>

#include "base/descriptor.hpp"
#include "base/error.hpp"
#include "base/passing.hpp"
#include "control/places.hpp"

namespace nearwire::control {
namespace {

using Clock = std::chrono::steady_clock;

constexpr char kHowToStart[] = "start one with `systemctl start nearwire` or `nearwire agent`";

// Returns nothing if the agent is not listening, or went away or fell silent before it had answered.
std::optional<std::string> exchange(const std::filesystem::path& path, const std::string& request,
                                    Clock::time_point deadline) {
  const base::Descriptor agent(
      base::check(socket(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC | SOCK_NONBLOCK, 0), "cannot make a socket"));
  const base::UnixAddress address(path.native());
  if (connect(agent.get(), address.get(), address.size()) != 0) {
    if (errno == EACCES) base::fail("only root may use the agent at {}", path.native());
    return std::nullopt;
  }
  if (base::send_message(agent.get(), std::as_bytes(std::span(request))) != std::ssize(request)) return {};
  std::string answer;
  std::array<char, 65536> buffer;
  while (!answer.ends_with('\n')) {
    pollfd readable{agent.get(), POLLIN, 0};
    const auto left = std::chrono::ceil<std::chrono::milliseconds>(deadline - Clock::now()).count();
    if (left <= 0 || poll(&readable, 1, static_cast<int>(left)) <= 0) return std::nullopt;
    const ssize_t size = read(agent.get(), buffer.data(), buffer.size());
    if (size <= 0) return std::nullopt;
    answer.append(buffer.data(), size);
  }
  return answer;
}

std::string line_of(const nlohmann::json& request) try {
  return request.dump() + '\n';
} catch (const nlohmann::json::type_error&) {
  base::fail("names and paths must be UTF-8, and one here is not: {}",
             request.dump(-1, ' ', false, nlohmann::json::error_handler_t::replace));
}

}  // namespace

bool waits_for_seals(const nlohmann::json& request) {
  const nlohmann::json& command = request.at("command");
  return command == "drain" || command == "tcp" || command == "budget" || command == "trial" ||
         (command == "settings" && request.contains("in_force"));
}

Client Client::if_running(const std::filesystem::path& state_folder) {
  if (!has_running_agent(state_folder)) {
    base::fail("no agent is running in {}: {}", state_folder.native(), kHowToStart);
  }
  return Client(state_folder, std::chrono::seconds(5));
}

nlohmann::json Client::call(const std::string& command, nlohmann::json arguments) const {
  arguments["version"] = kVersion;
  arguments["command"] = command;
  const std::string request = line_of(arguments);
  if (request.size() > kLongestRequest)
    base::fail("the request has {} bytes, and the agent takes {} at most", request.size(), kLongestRequest);
  const auto path = state_folder_ / kSocketName;
  const auto deadline = Clock::now() + patience_;
  const auto for_seals = waits_for_seals(arguments) ? kLongestPacedSeals : std::chrono::seconds();
  std::string complaint = fmt::format("no agent answers at {}: {}", path.native(), kHowToStart);
  do {
    if (const auto line = exchange(path, request, deadline + for_seals)) {
      auto answer = nlohmann::json::parse(*line);
      if (!answer.contains("error")) return std::move(answer["result"]);
      complaint = answer["error"];
      if (!answer.value("busy", false)) break;
    }
    std::this_thread::sleep_for(std::chrono::milliseconds(2));
  } while (Clock::now() < deadline);
  throw std::runtime_error(complaint);
}

uint64_t Client::add(const VmSpec& vm) const {
  return call("add", vm).at("incarnation");
}

void Client::depart(const std::string& name, const std::string& to_host) const {
  call("depart", {{"name", name}, {"to", to_host}});
}

void Client::arrive(const VmSpec& vm) const {
  call("arrive", vm);
}

void Client::remove(const std::string& name, bool crashed) const {
  call("remove", {{"name", name}, {"crashed", crashed}});
}

void Client::end(const std::string& name) const {
  call("remove", {{"name", name}, {"crashed", true}, {"ended", true}, {"as_holder", true}});
}

nlohmann::json Client::status() const {
  return call("status");
}

}  // namespace nearwire::control
