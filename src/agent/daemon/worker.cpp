#include <malloc.h>
#include <sys/prctl.h>

#include <asio/signal_set.hpp>

#include "agent/agent.hpp"
#include "agent/daemon/closer.hpp"
#include "agent/daemon/control_socket.hpp"
#include "agent/daemon/host.hpp"
#include "agent/daemon/precedence.hpp"
#include "agent/daemon/server.hpp"
#include "agent/daemon/succession.hpp"
#include "base/error.hpp"
#include "base/log.hpp"
#include "base/passing.hpp"
#include "base/precedence.hpp"
#include "control/metrics.hpp"

namespace nearwire::agent {
namespace {

constexpr int kTether = STDIN_FILENO;
// Bounds what is lost from the totals if a process ends just while no worker is there.
constexpr int kBeatsBetweenCounts = 2;
// Each of these wakes another thread, which on a busy host costs far more than its work.
constexpr int kBeatsBetweenChecks = 3;
constexpr int kBeatsBetweenCopies = 10;
constexpr int kBeatsBetweenTrims = 60;
constexpr std::chrono::seconds kLongestEnd{1};

void send_beat(std::span<const int> files = {}, std::byte beat = {}) {
  base::send_message(kTether, {&beat, 1}, files, MSG_DONTWAIT);
}

std::string http_response(const char* status, const std::string& body) {
  return fmt::format(
      "HTTP/1.1 {}\r\nContent-Type: text/plain; version=0.0.4; charset=utf-8\r\nContent-Length: {}\r\n"
      "Connection: close\r\n\r\n{}",
      status, body.size(), body);
}

class Worker {
 public:
  Worker(const Briefing& briefing, Succession succession, int totals_file, int fleet_file,
         base::Descriptor control_socket)
      : invocation_(briefing.invocation),
        succession_(std::move(succession)),
        has_old_supervisor_(fleet_file < 0),
        metrics_(serve_metrics(succession_->configuration().metrics_address)),
        host_(loop_, briefing, succession_->configuration(), totals_file, fleet_file,
              {std::bind_front(&Worker::leave_to_successor, this), std::bind_front(&Worker::reload, this),
               std::bind_front(&Precedence::note_delay, &precedence_)}) {
    control_.emplace(loop_, std::filesystem::path(briefing.invocation.state_folder) / control::kSocketName,
                     std::move(control_socket),
                     Server::Protocol{"\n", true, std::bind_front(&Host::answer, &host_), Host::refusal},
                     [this] { host_.refill_folder(); });
  }

  [[noreturn]] void run() {
    await_signal();
    sigset_t both;
    sigemptyset(&both);
    for (const int number : {SIGTERM, SIGHUP}) sigaddset(&both, number);
    pthread_sigmask(SIG_UNBLOCK, &both, nullptr);

    log::info("agent_ready", {{"pid", getpid()}, {"version", NEARWIRE_VERSION}});
    beat();
    host_.save();
    loop_.run();
    host_.flush();
    send_beat({}, kFarewell);
    log::info("agent_stopped");
    log::flush();
    _exit(EXIT_SUCCESS);  // A VM can keep one of its errands from ever ending.
  }

 private:
  void leave_to_successor(const std::string& records) {
    if (beats_ == 0) return;
    const base::Descriptor file = file_of(succession_ ? succession_->added_to(records) : records);
    std::vector files{file.get()};
    if (control_->descriptor() >= 0) files.push_back(control_->descriptor());
    send_beat(files);
  }

  void await_signal() {
    signals_.async_wait([this](std::error_code, int number) {
      if (is_ending_) return;
      await_signal();
      if (number == SIGHUP) return reload(nullptr);
      // A supervisor of release 0.2.0 passes SIGHUP on as SIGTERM, with the new settings for the next worker.
      if (has_old_supervisor_) {
        succession_.reset();
        host_.save();
      }
      end(false, false);
    });
  }

  // There is nobody to `respond` to if the supervisor has asked for it.
  void reload(const Host::Respond& respond) {
    checks_.add(std::bind(examine_successor, invocation_,
                          succession_ ? succession_->configuration().fleet_address : ""),
                [this, respond](const std::shared_future<Successor>& checked) {
                  if (is_ending_) return;  // the caller asks the next worker
                  if (respond) {
                    respond([&]() -> nlohmann::json {
                      return {{"worker_pid", getpid()},
                              {"checked", true},
                              {"settings", checked.get().configuration.at("settings")}};
                    });
                  }
                  try {
                    succession_->propose(checked.get().configuration);
                  } catch (const std::exception& error) {
                    return log::error("reload_refused", {{"error", error.what()}});
                  }
                  host_.save();
                  // A successor of an earlier release takes its settings from the supervisor.
                  if (respond) kill(getppid(), SIGHUP);
                  end(true, checked.get().adopts_channels);
                });
  }

  void end(bool has_successor, bool leaves_channels) {
    is_ending_ = true;
    control_->close(has_successor);
    host_.close(has_successor, leaves_channels, [this] { loop_.stop(); });
    last_moment_.expires_after(kLongestEnd);
    last_moment_.async_wait([this](std::error_code) { loop_.stop(); });
  }

  std::unique_ptr<Server> serve_metrics(const std::string& listen) try {
    if (listen.empty()) return nullptr;
    const sockets::Endpoint endpoint = sockets::Endpoint::parse(listen);
    const sockaddr_storage address = endpoint.name(endpoint.address.family());
    const auto answer = [this](const std::string& head, bool /*awaited*/, const Server::Reply& reply) {
      if (!head.starts_with("GET /metrics ") && !head.starts_with("GET /metrics?")) {
        return reply(http_response("404 Not Found", "Try GET /metrics.\n"));
      }
      reply(http_response("200 OK", control::prometheus_text({host_.status()})));
    };
    const auto refusal = [](const std::string& complaint, bool busy) {
      return http_response(busy ? "503 Service Unavailable" : "431 Request Header Fields Too Large",
                           complaint + '\n');
    };
    return std::make_unique<Server>(loop_, asio::generic::stream_protocol::endpoint(&address, sizeof address),
                                    Server::Protocol{"\r\n\r\n", false, answer, refusal});
  } catch (const std::system_error& error) {
    const std::string complaint =
        fmt::format("cannot serve metrics at {}: {}", listen, error.code().message());
    if (!succession_->is_proven()) base::fail("{}", complaint);
    log::error("metrics_not_served", {{"error", complaint}});
    return nullptr;
  }

  void beat() {
    send_beat();
    precedence_.review(beats_ == 0 ? Clock::duration() : Clock::now() - heart_.expiry(),
                       host_.take_command_count());
    ++beats_;
    host_.catch_up_with_disk();
    host_.look_after_containers();
    if (beats_ % kBeatsBetweenCounts == 0) host_.count_bytes();
    if (beats_ % kBeatsBetweenTrims == 0) malloc_trim(0);
    if (beats_ % kBeatsBetweenChecks == 0) control_->check();
    if (beats_ % kBeatsBetweenCopies == 0) host_.copy_totals();
    if (beats_ % kBeatsBetweenChecks == 0) host_.open_missing_doors();
    heart_.expires_after(kHeartbeat);
    heart_.async_wait([this](std::error_code) { beat(); });
  }

  asio::io_context loop_{1};
  asio::steady_timer heart_{loop_};
  asio::steady_timer last_moment_{loop_};
  asio::signal_set signals_{loop_, SIGTERM, SIGHUP};
  Errands checks_{loop_};
  uint64_t beats_ = 0;
  bool is_ending_ = false;
  Invocation invocation_;
  std::optional<Succession> succession_;
  bool has_old_supervisor_;
  std::unique_ptr<Server> metrics_;  // before the host, which must not act on settings that then fail
  Precedence precedence_;
  Host host_;
  std::optional<ControlSocket> control_;
};

}  // namespace

void work() {
  std::byte beat{};
  // The briefing, the totals, the folder's lock, the fleet's memfd, and the control socket if an earlier
  // worker has left one. A supervisor of release 0.2.0 gives only the first three.
  std::vector<base::Descriptor> files;
  if (base::receive_message(kTether, {&beat, 1}, files, MSG_DONTWAIT) != 1 || files.size() < 3) {
    base::fail("--worker is for the agent's own use");
  }
  files.resize(5);
  prctl(PR_SET_NAME, "nearwire");  // the supervisor may have named the program by a descriptor
  const auto briefing = nlohmann::json::parse(text_in(files[0])).get<Briefing>();
  base::take_precedence(kWorkersNiceness);
  start_closer(files[1].get(), files[2].get());
  std::optional<Worker> worker;
  try {
    Succession succession(briefing);
    const Settings& settings = succession.configuration().settings;
    log::start(settings.name, settings.log_level);
    worker.emplace(briefing, std::move(succession), files[1].get(), files[3].get(), std::move(files[4]));
    worker->run();
  } catch (const std::exception& error) {
    log::error("agent_failed", {{"error", error.what()}});
    log::flush();
    _exit(EXIT_FAILURE);
  }
}

}  // namespace nearwire::agent
