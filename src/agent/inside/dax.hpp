#pragma once

#include <cstdint>
#include <filesystem>
#include <map>
#include <string>

#include "base/descriptor.hpp"

namespace nearwire::agent::inside {

// One slice as a device-dax device. A process that has it maps it write-back, can wait on its futexes, and
// reaches no other slice.
class DaxDevice {
 public:
  // Only one thread may make them. Throws an error that names its cause.
  explicit DaxDevice(uint64_t address);
  // Takes over one of `existing`.
  explicit DaxDevice(std::string name);
  ~DaxDevice();
  DaxDevice(const DaxDevice&) = delete;
  DaxDevice& operator=(const DaxDevice&) = delete;

  // The names of those that an earlier agent has left, with their addresses. One that it had not finished
  // making or destroying has 0.
  static std::map<std::string, uint64_t> existing();

  [[nodiscard]] const std::string& name() const { return name_; }
  [[nodiscard]] base::Descriptor open() const;
  // Takes the memory from everyone who has the device, for good, or throws. It waits for as long as a process
  // keeps one of the pages in a pipe.
  void destroy();

 private:
  DaxDevice();
  void set(const char* attribute, const std::string& value) const;

  std::filesystem::path range_;  // the folder of the reserved range
  std::string name_;             // empty once destroyed
  bool is_bound_ = false;
};

}  // namespace nearwire::agent::inside
