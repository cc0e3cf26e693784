#include "front/common/sandbox.hpp"

#include <sys/prctl.h>
#include <sys/ptrace.h>
#include <sys/wait.h>

#include <algorithm>
#include <csignal>

#include "front/common/system.hpp"
#include "front/common/text.hpp"
#include "guest/sys/front.hpp"

namespace nearwire::front {
namespace {

// The build collects these from the source.
constexpr short kOwnCalls[] = {
#include "own_calls.inc"
};
// Home cores need these, and nothing else does.
constexpr short kAffinityCalls[] = {SYS_sched_getaffinity, SYS_sched_setaffinity, SYS_sched_getscheduler,
                                    SYS_sched_setscheduler, SYS_tgkill};
// These are made by the trial itself, only for the program, or only in a child that may die.
constexpr short kUntriedCalls[] = {SYS_clone, SYS_exit, SYS_exit_group, SYS_execve, SYS_ptrace};

enum class Verdict : uint8_t { kUnknown, kKills, kKillsForAffinity, kAllows };
Verdict verdict;

int number_in(std::string_view digits) {
  int number = 0;
  std::from_chars(digits.begin(), digits.end(), number);
  return number;
}

// The parts of a process's status file that matter here.
struct Status {
  bool has_one_thread = false;
  bool is_first = false;  // of its namespace of processes
  int filters = -1;       // if it cannot be told

  explicit Status(const char* path = "/proc/self/status") {
    for (Lines lines(path); lines.next();) {
      std::string_view value = lines.text();
      const std::string_view name = take_until(value, "\t");
      if (name == "Name:") filters = 0;  // for a kernel that was built without seccomp
      if (name == "Pid:") is_first = value == "1";
      if (name == "Threads:") has_one_thread = value == "1";
      if (name == "Seccomp_filters:") filters = number_in(value);
    }
  }
};

// What kTrialVariable says.
struct Assurance {
  bool is_refused = false;
  int filters = 0;  // how many it covers

  static Assurance in(char* const* environment) {
    const char* value = value_in(environment, kTrialVariable);
    return value != nullptr ? Assurance{value == std::string_view("no"), number_in(value)} : Assurance{};
  }

  // A container's first process has one filter from its runtime. It may have added others itself.
  [[nodiscard]] bool covers(const Status& own) const {
    if (own.filters <= 0 || is_refused) return own.filters == 0;
    return own.filters == filters || own.filters == (own.is_first ? 1 : Status("/proc/1/status").filters);
  }
};

constinit Assurance assurance;

// With arguments that the kernel rejects, since a filter acts first.
void try_calls(bool with_affinity) {
  for (const long number : kOwnCalls) {
    if (std::ranges::count(kUntriedCalls, number) == 0 &&
        (with_affinity || std::ranges::count(kAffinityCalls, number) == 0))
      sys(number, number == SYS_socket ? AF_UNIX : -1, -1, -1, -1, -1, -1);
  }
}

// Whether `test` returns true in a child process. The child sends no signal when it ends, and runs no
// handler.
template <typename Test>
bool holds_in_child(Test test) {
  const uint64_t all = ~uint64_t{0};
  uint64_t mask = 0;
  sys(SYS_rt_sigprocmask, SIG_SETMASK, &all, &mask, sizeof mask);
  const long child = sys(SYS_clone, 0, 0, 0, 0, 0);
  if (child == 0) sys(SYS_exit_group, test() ? 0 : 1);
  int status = -1;
  if (child > 0) sys(SYS_wait4, child, &status, __WCLONE, nullptr);
  sys(SYS_rt_sigprocmask, SIG_SETMASK, &mask, nullptr, sizeof mask);
  return status == 0;
}

bool child_survives(bool with_affinity) {
  return holds_in_child([with_affinity] {
    sys(SYS_prctl, PR_SET_DUMPABLE, 0, 0, 0, 0);  // so that it leaves no core file
    try_calls(with_affinity);
    return true;
  });
}

using Label = Text<512>;

Label label_of(std::string_view process) {
  return Label().read_file((Text<64>() << "/proc/" << process << "/attr/current").text());
}

// A traced child stops after its exec and before the program's first instruction, and is killed there. It is
// also killed if this process should die first.
Label label_after_executing(const char* program) {
  const long child = sys(SYS_clone, SIGCHLD, 0, 0, 0, 0);
  if (child == 0) {
    const char* const arguments[] = {program, nullptr};
    const uint64_t trap = uint64_t{1} << (SIGTRAP - 1);
    sys(SYS_rt_sigprocmask, SIG_UNBLOCK, &trap, nullptr, sizeof trap);
    sys(SYS_prctl, PR_SET_PDEATHSIG, SIGKILL, 0, 0, 0);
    if (sys(SYS_ptrace, PTRACE_TRACEME, 0, 0, 0) == 0) sys(SYS_execve, program, arguments, arguments + 1);
    sys(SYS_exit_group, 1);
  }
  int status = 0;
  if (child < 0 || sys(SYS_wait4, child, &status, 0, nullptr) != child || !WIFSTOPPED(status)) return {};
  const Label label = label_of((Text<32>() << child).view());
  sys(SYS_kill, child, SIGKILL);
  sys(SYS_wait4, child, &status, 0, nullptr);
  return label;
}

Verdict judge_filter() {
  if (verdict != Verdict::kUnknown) return verdict;
  const Status status;
  if (status.filters == 0) return verdict = Verdict::kAllows;
  if (!assurance.covers(status)) return verdict = Verdict::kKills;
  if (child_survives(true)) return verdict = Verdict::kAllows;
  return verdict = child_survives(false) ? Verdict::kKillsForAffinity : Verdict::kKills;
}

}  // namespace

void note_assurance(char* const* environment) {
  constexpr std::string_view kYes = "yes";
  if (auto* value = const_cast<char*>(value_in(environment, kTrialVariable));
      value != nullptr && value == kYes) {
    int filters = std::max(Status().filters, 0);
    for (size_t place = kYes.size(); place-- > 0; filters /= 10)
      value[place] = static_cast<char>('0' + filters % 10);
  }
  assurance = Assurance::in(environment);
}

bool may_start_guest() {
  return assurance.covers(Status());
}

bool may_start_guest(char* const* environment) {
  return Assurance::in(environment).covers(Status());
}

bool has_one_thread() {
  const Status status;
  if (status.filters == 0) verdict = Verdict::kAllows;
  return status.has_one_thread;
}

bool filter_allows_guest() {
  return judge_filter() != Verdict::kKills;
}

// A profile may forbid reading the label. SELinux says "kernel" until a policy has been loaded.
bool keeps_security_label(const char* program) {
  if (OpenFile("/proc/thread-self/attr/current").descriptor() == -EACCES) return false;
  const Label own = label_of("thread-self");
  return own.view().empty() || own.view().starts_with("kernel") ||
         holds_in_child([&] { return label_after_executing(program).view() == own.view(); });
}

bool filter_allows_affinity() {
  return verdict == Verdict::kAllows;
}

}  // namespace nearwire::front
