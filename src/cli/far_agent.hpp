#pragma once

#include <cstdio>
#include <memory>

#include "control/client.hpp"

namespace nearwire::cli {

// The agent of another machine. It is reached by a command such as `ssh HOST`, which runs `nearwire vm relay`
// there. Everything else travels on that command's standard input, where no shell reads it.
class FarAgent {
 public:
  FarAgent(const std::string& via, std::string state_folder);

  nlohmann::json call(const std::string& command, const nlohmann::json& arguments);

  // The other end.
  static void relay();

 private:
  void start();

  std::string command_;
  std::string state_folder_;
  std::unique_ptr<FILE, int (*)(FILE*)> stream_{nullptr, fclose};
};

}  // namespace nearwire::cli
