#pragma once

#include <sys/types.h>

#include <optional>
#include <string>
#include <vector>

#include "base/descriptor.hpp"
#include "bench/interrupt.hpp"

namespace nearwire::bench {

using Words = std::vector<std::string>;

Words operator+(Words first, const Words& second);

// A child with pipes for its input and output. It is killed if it outlives this. Errors quote its stderr.
class Process {
 public:
  Process(std::string name, const Words& command);
  Process(const Process&) = delete;
  Process& operator=(const Process&) = delete;
  ~Process();

  pid_t pid() const { return pid_; }

  void write_line(const std::string& line);
  std::string read_line(Seconds patience);
  void close_input() { input_.reset(); }
  // Waits for a successful exit, and returns the rest of the output.
  std::string finish(Seconds patience);
  // Throws if it has ended.
  void check_running();

  std::string errors() const;
  [[noreturn]] void fail(const std::string& what) const;

 private:
  bool read_more(Clock::time_point deadline);
  bool ended();

  std::string name_;
  base::Descriptor input_;
  base::Descriptor output_;
  base::Descriptor errors_;
  pid_t pid_ = 0;
  std::optional<int> status_;
  std::string unread_;
};

}  // namespace nearwire::bench
