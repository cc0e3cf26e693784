#pragma once

namespace nearwire::front {

// A script's `#!` line, read as the kernel reads it.
class Script {
 public:
  explicit Script(const char* path);
  Script(const Script&) = delete;
  Script& operator=(const Script&) = delete;

  // Null if the file has no such line, or it is too long to be sure of.
  [[nodiscard]] const char* interpreter() const { return interpreter_; }
  // The rest of the line, which is a single argument, or null.
  [[nodiscard]] const char* argument() const { return argument_; }

 private:
  char line_[255] = {};
  const char* interpreter_ = nullptr;
  const char* argument_ = nullptr;
};

}  // namespace nearwire::front
