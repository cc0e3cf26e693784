#include "cli/far_agent.hpp"

#include <unistd.h>

#include <iostream>

#include "base/error.hpp"
#include "base/passing.hpp"
#include "cli/qemu_moves.hpp"

namespace nearwire::cli {

using nlohmann::json;

FarAgent::FarAgent(const std::string& via, std::string state_folder)
    : command_(via + " nearwire vm relay"), state_folder_(std::move(state_folder)) {}

json FarAgent::call(const std::string& command, const json& arguments) {
  if (!stream_) start();
  const std::string request = json::array({state_folder_, command, arguments}).dump() + '\n';
  base::send_message(fileno(stream_.get()), std::as_bytes(std::span(request)));
  std::string line;
  for (int next = 0; (next = fgetc(stream_.get())) != '\n'; line.push_back(static_cast<char>(next))) {
    if (next != EOF) continue;
    stream_.reset();
    base::fail("`{}` has ended", command_);
  }
  const json answer = json::parse(line, nullptr, false);
  if (answer.contains("error")) base::fail("{}", answer["error"].get<std::string>());
  if (!answer.contains("result")) base::fail("`{}` prints something of its own: {}", command_, line);
  return answer["result"];
}

void FarAgent::start() {
  std::array<int, 2> pair{};
  base::check(socketpair(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0, pair.data()), "cannot make a socket pair");
  stream_.reset(fdopen(pair[0], "r"));
  const base::Descriptor theirs(pair[1]);
  if (base::check(fork(), "cannot run {}", command_) != 0) return;
  for (const int number : {STDIN_FILENO, STDOUT_FILENO}) dup2(theirs.get(), number);
  execl("/bin/sh", "sh", "-c", command_.c_str(), nullptr);
  _exit(EXIT_FAILURE);
}

void FarAgent::relay() {
  for (std::string line; std::getline(std::cin, line);) {
    json answer;
    try {
      const json request = json::parse(line);
      answer["result"] = agent_at(request.at(0))(request.at(1), request.at(2));
    } catch (const std::exception& error) {
      answer = {{"error", error.what()}};
    }
    std::cout << answer << std::endl;
  }
}

}  // namespace nearwire::cli
