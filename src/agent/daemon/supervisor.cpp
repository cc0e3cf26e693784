#include <fcntl.h>
#include <poll.h>
#include <sys/file.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <sys/signalfd.h>
#include <sys/wait.h>
#include <systemd/sd-daemon.h>

#include <algorithm>
#include <array>
#include <csignal>
#include <optional>
#include <sstream>
#include <thread>

#include "agent/agent.hpp"
#include "agent/daemon/precedence.hpp"
#include "agent/daemon/tether.hpp"
#include "agent/processes/process.hpp"
#include "base/error.hpp"
#include "base/files.hpp"
#include "base/log.hpp"
#include "base/passing.hpp"
#include "base/paths.hpp"
#include "base/precedence.hpp"
#include "control/client.hpp"
#include "control/places.hpp"

namespace nearwire::agent {
namespace {

using namespace std::chrono_literals;
using Clock = std::chrono::steady_clock;

// Counted in waits that timed out, not by the clock, so that a pause of the whole host kills nobody.
constexpr int kMostMissedBeats = 4;
// For a worker that is neither running nor waiting for a core. Its successor then still reports a crash in
// time.
constexpr int kMostMissedAsleep = 2;
constexpr int kMostMissedAtStart = 30;
// A worker that has had less since its last miss, and waits for a core, is starved and not hung.
constexpr auto kLeastTurn = 50ms;
constexpr auto kLongestReload = 7s;
constexpr auto kLongestExit = 100ms;
constexpr auto kLongestClosing = 5s;
constexpr auto kLongestDeath = 20s;
constexpr auto kPauseAfterFailedStart = 200ms;
// A dead worker's replacement should not queue behind busy guests.
constexpr int kNiceness = -10;

bool has_answering_agent(const std::filesystem::path& folder) try {
  control::Client(folder, 200ms).call("settings");
  return true;
} catch (const std::runtime_error&) {
  return false;
}

base::Descriptor lock_folder(const std::filesystem::path& path) {
  base::make_lockable_folder(path);
  base::Descriptor folder = base::open_file(path, O_RDONLY | O_DIRECTORY);
  // An agent that has been killed holds the lock until its descriptors are closed, which can take long.
  for (const auto began = Clock::now(); flock(folder.get(), LOCK_EX | LOCK_NB) != 0;) {
    const auto waited = Clock::now() - began;
    if (waited > kLongestDeath || (waited > 1s && has_answering_agent(path)))
      base::fail("another agent is running in {}", path.native());
    std::this_thread::sleep_for(10ms);
  }
  // The lock of an agent whose folder has been replaced lies on the old one.
  for (const auto end = Clock::now() + 5s;
       control::has_listener(path / control::kSocketName) && Clock::now() < end;) {
    if (has_answering_agent(path)) base::fail("another agent is running in {}", path.native());
  }
  return folder;
}

// Also reaps earlier workers that were slow to end.
bool has_changed(pid_t worker, int& status) {
  pid_t child = 0;
  do {
    child = waitpid(-1, &status, WNOHANG | WUNTRACED);
  } while (child > 0 && child != worker);
  return child == worker;
}

void await_children() {
  const auto end = Clock::now() + kLongestClosing;
  while (waitpid(-1, nullptr, WNOHANG) >= 0 && Clock::now() < end) std::this_thread::sleep_for(2ms);
}

bool is_runnable(pid_t process) {
  return Process(process).read("status").find("\nState:\tR") != std::string::npos;
}

// Of its main thread.
std::chrono::milliseconds time_used_by(pid_t process) {
  constexpr int kFieldsBeforeTimes = 11;  // after the name
  const std::string stat = Process(process).read(fmt::format("task/{}/stat", process));
  std::istringstream fields(stat.substr(stat.rfind(')') + 1));
  std::string skipped;
  for (int field = 0; field < kFieldsBeforeTimes; ++field) fields >> skipped;
  int64_t user = 0;
  int64_t system = 0;
  fields >> user >> system;
  return (user + system) * 1000ms / sysconf(_SC_CLK_TCK);
}

// For a worker that cannot be reaped yet. The last field of its `stat` is the status of its main thread.
int give_up_on(pid_t worker) {
  const std::string stat = Process(worker).read("stat");
  const int status = std::atoi(stat.substr(stat.rfind(' ') + 1).c_str());
  kill(worker, SIGKILL);
  return status != 0 ? status : W_EXITCODE(0, SIGKILL);
}

// Whether it waits for the lock on links, or for a grace period. Others on the machine decide how long that
// takes, and not even SIGKILL ends the wait, so no successor could start sooner.
bool waits_for_whole_machine(pid_t process) {
  const std::string function = Process(process).read("wchan");
  return std::ranges::any_of(
      std::array{"rtnl", "rtnetlink", "netlink_dump", "wait_rcu_gp", "synchronize_rcu"},
      [&](const char* part) { return function.find(part) != std::string::npos; });
}

base::Descriptor catch_signals() {
  sigset_t signals;
  sigemptyset(&signals);
  for (const int number : {SIGCHLD, SIGTERM, SIGINT, SIGHUP}) {
    sigaddset(&signals, number);
    std::signal(number, SIG_DFL);
  }
  std::signal(SIGPIPE, SIG_IGN);
  sigprocmask(SIG_SETMASK, &signals, nullptr);
  return base::Descriptor(
      base::check(signalfd(-1, &signals, SFD_CLOEXEC | SFD_NONBLOCK), "cannot catch signals"));
}

class Supervisor {
 public:
  explicit Supervisor(const Invocation& invocation)
      : briefing_{invocation, load_settings(invocation), {}, 0, true},
        lock_(lock_folder(invocation.state_folder)),
        signals_(catch_signals()) {
    log::start(briefing_.settings.name, briefing_.settings.log_level);
  }
  Supervisor(const Supervisor&) = delete;
  Supervisor& operator=(const Supervisor&) = delete;
  ~Supervisor() { log::flush(); }

  void run() {
    for (bool is_last = false; !is_last; ++briefing_.restarts) {
      // A worker that ended in any other way than by a stop has left that work to one more.
      is_last = stopping_;
      const auto unfinished_reload = program_ && !is_last && is_ending() ? reloaded_at_ : std::nullopt;
      start_worker();
      reloaded_at_ = unfinished_reload;
      if (is_last) {
        stop_worker();
      } else if (reloaded_at_) {
        kill(worker_, SIGHUP);
      }
      const int status = watch_worker();
      if (stopping_ && status == 0 && !reloaded_at_) break;
      if (!worker_ready_ && briefing_.restarts == 0 && WIFEXITED(status))
        base::fail("the agent could not start");
      if (status == 0 || (!worker_ready_ && WIFEXITED(status))) program_.reset();
      if (status != 0) {
        log::warning("worker_ended", {{"pid", worker_},
                                      {WIFSIGNALED(status) ? "signal" : "exit_status",
                                       WIFSIGNALED(status) ? WTERMSIG(status) : WEXITSTATUS(status)}});
      }
      if (!worker_ready_ && WTERMSIG(status) != SIGKILL) std::this_thread::sleep_for(kPauseAfterFailedStart);
    }
    if (adopts_closer_) await_children();
  }

 private:
  void start_worker() {
    std::array<int, 2> ends{};
    base::check(socketpair(AF_UNIX, SOCK_SEQPACKET | SOCK_CLOEXEC, 0, ends.data()),
                "cannot make a socket pair");
    tether_.reset(ends[0]);
    const base::Descriptor far_end(ends[1]);
    if (records_) briefing_.records = text_in(records_);
    const base::Descriptor briefing = file_of(nlohmann::json(briefing_).dump());
    const std::byte beat{};
    std::vector files{briefing.get(), totals_.get(), lock_.get(), fleet_.get()};
    if (control_socket_) files.push_back(control_socket_.get());
    if (bells_netns_) files.push_back(bells_netns_.get());
    if (table_) files.push_back(table_.get());
    base::check(base::send_message(tether_.get(), {&beat, 1}, files), "cannot brief the worker");
    worker_ready_ = false;

    const std::string program = base::own_program();
    const std::string first_choice = program_ ? fmt::format("/proc/self/fd/{}", program_.get()) : program;
    const pid_t parent = getpid();
    worker_ = base::check(fork(), "cannot start a worker");
    if (worker_ != 0) return;
    // The worker inherits the blocked signals, so none is lost before it is ready for them.
    if (prctl(PR_SET_PDEATHSIG, SIGKILL) == 0 && getppid() == parent &&
        dup2(far_end.get(), STDIN_FILENO) == 0) {
      // While a package is being replaced or removed, the program that is running will do.
      for (const char* path : {first_choice.c_str(), "/proc/self/exe"}) {
        execl(path, program.c_str(), "agent", "--worker", "--state-dir",
              briefing_.invocation.state_folder.c_str(), nullptr);
      }
    }
    _exit(EXIT_FAILURE);
  }

  void stop_worker() const { kill(worker_, stop_signal_ == SIGINT ? SIGINT : SIGTERM); }

  // Returns the worker's status once it has ended.
  int watch_worker() {
    std::chrono::milliseconds used{};  // by its last miss
    for (int missed = 0, missed_asleep = 0;;) {
      std::array<pollfd, 2> sources{{{tether_.get(), POLLIN, 0}, {signals_.get(), POLLIN, 0}}};
      const auto wait = tether_ ? kHeartbeat + kHeartbeat / 10 : kLongestExit;
      if (poll(sources.data(), sources.size(), static_cast<int>(wait.count())) == 0) {
        // Its descriptors are closed, so the threads that are stuck in it are in nobody's way (closer.hpp).
        if (!tether_) return give_up_on(worker_);
        const bool is_awake = is_runnable(worker_);
        if (missed > 0 && is_awake && time_used_by(worker_) - used < kLeastTurn) {
          // A successor would need far more of the cores, and make work for every other host.
          base::set_session_niceness(kWorkersNiceness, worker_);
          sd_notify(0, "WATCHDOG=1");
        } else {
          ++missed;
          used = time_used_by(worker_);
        }
        missed_asleep = worker_ready_ && !is_ending() && !is_awake ? missed_asleep + 1 : 0;
        if (waits_for_whole_machine(worker_)) {
          missed = missed_asleep = 0;
          sd_notify(0, "WATCHDOG=1");
        }
      }
      if (hear_worker()) missed = missed_asleep = 0;
      take_signals();
      int status = 0;
      const bool changed = has_changed(worker_, status);
      if (changed && !WIFSTOPPED(status)) {
        hear_worker();
        return status;
      }
      if (changed || missed_asleep == kMostMissedAsleep ||
          missed == (worker_ready_ ? kMostMissedBeats : kMostMissedAtStart)) {
        log::warning(changed ? "worker_paused" : "worker_hung",
                     {{"pid", worker_}, {"waits_in", Process(worker_).read("wchan")}});
        kill(worker_, SIGKILL);
        missed = missed_asleep = 0;
      }
    }
  }

  [[nodiscard]] bool is_ending() const {
    return stopping_ || (reloaded_at_ && Clock::now() - *reloaded_at_ < kLongestReload);
  }

  // True if there was a heartbeat.
  bool hear_worker() {
    bool heard = false;
    while (tether_) {
      std::byte beat{};
      std::vector<base::Descriptor> files;
      const ssize_t size = base::receive_message(tether_.get(), {&beat, 1}, files, MSG_DONTWAIT);
      if (size == 0) tether_.reset();
      if (size <= 0) break;
      if (!files.empty()) records_ = std::move(files[0]);
      if (files.size() > 1) control_socket_ = std::move(files[1]);
      if (files.size() > 2) bells_netns_ = std::move(files[2]);
      if (!files.empty()) table_ = files.size() > 3 ? std::move(files[3]) : base::Descriptor();
      if (beat == kFarewell) program_.reset();
      heard |= beat != kFarewell;
    }
    if (!heard) return false;
    if (!std::exchange(worker_ready_, true)) {
      if (base::Descriptor own(open(fmt::format("/proc/{}/exe", worker_).c_str(), O_PATH | O_CLOEXEC)); own)
        program_ = std::move(own);
      sd_notify(0, "READY=1");
    }
    sd_notify(0, "WATCHDOG=1");
    return true;
  }

  void take_signals() {
    for (signalfd_siginfo caught{}; read(signals_.get(), &caught, sizeof caught) > 0;) {
      if (caught.ssi_signo == SIGCHLD) continue;
      if (caught.ssi_signo != SIGHUP) {
        stopping_ = true;
        // In a container with cgroup v1, systemd can miss the end of a process that outlives this one.
        adopts_closer_ = sd_notify(0, "STOPPING=1") > 0 && prctl(PR_SET_CHILD_SUBREAPER, 1) == 0;
        stop_signal_ = static_cast<int>(caught.ssi_signo);
        stop_worker();
      } else {
        reloaded_at_ = Clock::now();
        // The worker decides, since the program on disk may have settings that this one lacks.
        if (!stopping_) kill(worker_, SIGHUP);
      }
    }
  }

  Briefing briefing_;
  base::Descriptor lock_;
  base::Descriptor totals_ = file_of("");
  base::Descriptor fleet_ = file_of("");  // unused, but a worker of 0.5.0 counts on its place
  base::Descriptor signals_;
  base::Descriptor tether_;
  base::Descriptor records_;
  base::Descriptor control_socket_;  // kept for the next worker, which may find the disk stalled
  base::Descriptor bells_netns_;     // likewise, since making one waits for the lock on links
  base::Descriptor table_;           // the file of the store's records, in case that is deleted
  // That of the last worker, unless it ended in order. The one on disk may be unable to seal its channels.
  base::Descriptor program_;
  pid_t worker_ = 0;
  bool worker_ready_ = false;
  std::optional<Clock::time_point> reloaded_at_;  // of this worker, which may have refused
  bool stopping_ = false;
  int stop_signal_ = 0;
  bool adopts_closer_ = false;
};

}  // namespace

void supervise(const Invocation& invocation) {
  if (geteuid() != 0) base::fail("the agent must run as root");
  setpriority(PRIO_PROCESS, 0, kNiceness);
  Supervisor(invocation).run();
}

}  // namespace nearwire::agent
