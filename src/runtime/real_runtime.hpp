// The runtime that does the real work, and what this one knows of a call to it.
#pragma once

#include <filesystem>
#include <nlohmann/json.hpp>

#include "runtime/arguments.hpp"

namespace nearwire::runtime {

class RealRuntime {
 public:
  explicit RealRuntime(const std::filesystem::path& own_name);

  // What it knows of the container, or null if it has no such container.
  [[nodiscard]] nlohmann::json state_of(const Arguments& call) const;
  // Returns its exit status.
  [[nodiscard]] int run(std::vector<std::string> words) const;
  [[noreturn]] void become(std::vector<std::string> words) const;

 private:
  std::string path_;
};

std::filesystem::path state_folder();
// The container's name among the enrolments.
std::string holder_of(const Arguments& call);
bool concerns_agent(const Arguments& call);
void complain(const Arguments& call, const std::exception& error);

}  // namespace nearwire::runtime
