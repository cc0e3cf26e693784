// Running system calls in another process, with ptrace, on x86-64.
#pragma once

#include <sys/types.h>
#include <sys/user.h>

#include <array>
#include <cstdint>
#include <exception>
#include <map>
#include <optional>
#include <span>
#include <vector>

#include "base/descriptor.hpp"

namespace nearwire::lab {

// The traced thread has been killed.
struct ThreadEnded : std::exception {};

// Holds threads still. It belongs to the thread that made it, whose end lets them all go: that also works for
// one that never stops, such as a vfork parent.
class Tracer {
 public:
  // From now on the thread does not return to its program. False if it has ended or has another tracer.
  bool hold(pid_t thread);
  // One of these held threads that has stopped, or 0 if none has.
  pid_t stopped_among(const std::vector<pid_t>& threads);
  // Waits for the thread's next stop, and returns its wait status. Throws ThreadEnded.
  int await(pid_t thread);
  // The same, but returns nothing at once if it has not stopped.
  std::optional<int> check(pid_t thread);

 private:
  bool collect(int flags);

  std::map<pid_t, int> statuses_;  // not yet taken
};

struct Call {
  int64_t number;
  std::array<uint64_t, 6> arguments{};
};

// A stopped thread, borrowed to make system calls. Its seccomp filter is suspended and its signals wait. If
// the tracer dies meanwhile, the process is killed, since it could not go on from where it is.
class Borrowed {
 public:
  // `instruction` is the address of a `syscall` instruction in its process.
  Borrowed(Tracer& tracer, pid_t thread, uint64_t instruction);
  Borrowed(const Borrowed&) = delete;
  Borrowed& operator=(const Borrowed&) = delete;
  // Puts the thread back as it was, still stopped.
  ~Borrowed();

  [[nodiscard]] pid_t id() const { return thread_; }
  [[nodiscard]] Tracer& tracer() const { return tracer_; }

  // Throws std::system_error, beginning with `what`, if the call fails.
  uint64_t call(const char* what, const Call& call);
  // Starts a thread in the process, at `code` with `argument` in rbx, no stack and all signals blocked.
  // Returns 0 if a limit on processes forbids it.
  pid_t start_thread(uint64_t code, uint64_t argument);

  void read(uint64_t address, std::span<std::byte> bytes) const;
  void write(uint64_t address, std::span<const std::byte> bytes) const;

 private:
  void run_until(int request, bool (*wanted)(int status));
  void give_back();

  Tracer& tracer_;
  pid_t thread_;
  uint64_t instruction_;
  base::Descriptor memory_;
  user_regs_struct registers_{};
  uint64_t signal_mask_ = 0;
  uint64_t rseq_field_ = 0;  // where its rseq area names the critical section that it is in
  uint64_t rseq_section_ = 0;
  pid_t started_ = 0;
};

// Lets a traced thread run on after the stop that `status` describes.
void resume(pid_t thread, int request, int status);

// The address of a `syscall` instruction in the vDSO of the thread's process.
uint64_t find_system_call(pid_t thread, uint64_t vdso_start, uint64_t vdso_end);

}  // namespace nearwire::lab
