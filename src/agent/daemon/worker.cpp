#include <fcntl.h>
#include <malloc.h>
#include <sys/prctl.h>
#include <sys/resource.h>

#include <asio/signal_set.hpp>

#include "agent/agent.hpp"
#include "agent/channels/waking.hpp"
#include "agent/daemon/closer.hpp"
#include "agent/daemon/control_socket.hpp"
#include "agent/daemon/host.hpp"
#include "agent/daemon/precedence.hpp"
#include "agent/daemon/server.hpp"
#include "agent/daemon/succession.hpp"
#include "agent/fleet/witness/witness.hpp"
#include "agent/local/crashed_channels.hpp"
#include "agent/processes/keeper.hpp"
#include "base/error.hpp"
#include "base/log.hpp"
#include "base/passing.hpp"
#include "base/precedence.hpp"
#include "control/families.hpp"
#include "control/metrics.hpp"

namespace nearwire::agent {
namespace {

using control::http_response;

constexpr int kTether = STDIN_FILENO;
// Bounds what is lost from the totals if a process ends just while no worker is there.
constexpr int kBeatsBetweenCounts = 2;
// Each of these wakes another thread, which on a busy host costs far more than its work.
constexpr int kBeatsBetweenChecks = 3;
constexpr int kBeatsBetweenTrims = 60;
constexpr std::chrono::seconds kLongestEnd{1};
constexpr std::string_view kForTraffic = "GET /traffic?ms=";

void send_beat(std::span<const int> files = {}, std::byte beat = {}) {
  base::send_message(kTether, {&beat, 1}, files, MSG_DONTWAIT);
}

void make_room_for_descriptors() {
  constexpr rlim_t kEnough = 262144;
  rlimit limit{};
  base::check(getrlimit(RLIMIT_NOFILE, &limit), "cannot read the limit on descriptors");
  limit.rlim_cur = std::min(limit.rlim_max, kEnough);
  base::check(setrlimit(RLIMIT_NOFILE, &limit), "cannot raise the limit on descriptors");
  // Grows the table now. Once the closer or a thread shares it, each doubling waits for an RCU grace period.
  constexpr rlim_t kUsual = 4096;
  const base::Descriptor high(fcntl(STDIN_FILENO, F_DUPFD_CLOEXEC, std::min(limit.rlim_cur, kUsual) - 1));
}

class Worker {
 public:
  Worker(const Briefing& briefing, Succession succession, int totals_file, base::Descriptor control_socket)
      : sigterm_is_restart_(briefing.passes_sigint),
        invocation_(briefing.invocation),
        succession_(std::move(succession)),
        metrics_(serve_metrics(succession_.configuration().metrics_address)),
        host_(loop_, briefing, succession_.configuration(), totals_file,
              {std::bind_front(&Worker::note_progress, this), std::bind_front(&Worker::reload, this),
               std::bind_front(&Precedence::note_delay, &precedence_)}) {
    control_.emplace(loop_, std::filesystem::path(briefing.invocation.state_folder) / control::kSocketName,
                     std::move(control_socket),
                     Server::Protocol{"\n", true, std::bind_front(&Host::answer, &host_), Host::refusal},
                     [this] {
                       host_.refill_folder();
                       leave_to_successor();
                     });
  }

  [[noreturn]] void run() {
    await_signal();
    sigset_t caught;
    sigemptyset(&caught);
    for (const int number : {SIGTERM, SIGHUP, SIGINT}) sigaddset(&caught, number);
    pthread_sigmask(SIG_UNBLOCK, &caught, nullptr);

    log::info("agent_ready", {{"pid", getpid()}, {"version", NEARWIRE_VERSION}});
    leave_to_successor();
    host_.table().after_rewriting([this] { send_files(); });
    beat();
    loop_.run();
    leave_to_successor(host_.flush(has_successor_));
    if (!needs_keeper_) keeper::stop();
    send_beat({}, kFarewell);
    log::info("agent_stopped");
    log::flush();
    _exit(EXIT_SUCCESS);  // A VM can keep one of its errands from ever ending.
  }

 private:
  // The supervisor keeps the configuration, the control socket, the bells' namespace and the store's table.
  // It gets `records` only at the very end.
  void leave_to_successor(nlohmann::json records = {}) {
    legacy_ = file_of(succession_.added_to(std::move(records)));
    send_files();
  }

  void send_files() {
    std::vector files{legacy_.get()};
    if (control_->descriptor() >= 0) {
      files.insert(files.end(), {control_->descriptor(), BellFoundry().await()});
      if (host_.table().descriptor() >= 0) files.push_back(host_.table().descriptor());
    }
    send_beat(files);
  }

  void note_progress() {
    if (beats_ == 0 || Clock::now() < next_sign_of_life_) return;
    next_sign_of_life_ = Clock::now() + kHeartbeat / 2;
    send_beat();
  }

  void await_signal() {
    signals_.async_wait([this](std::error_code, int number) {
      if (is_ending_) return;
      await_signal();
      if (number == SIGHUP) return reload(nullptr);
      if (number == SIGTERM && sigterm_is_restart_) return end_for_restart();
      end(false, false);
    });
  }

  // There is nobody to `respond` to if the supervisor has asked for it.
  void reload(const Respond& respond) {
    checks_.add(std::bind(examine_successor, invocation_, succession_.configuration().fleet_address),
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
                    succession_.propose(checked.get().configuration);
                  } catch (const std::exception& error) {
                    return log::error("reload_refused", {{"error", error.what()}});
                  }
                  leave_to_successor();
                  // So that the supervisor sees the reload through if this worker dies.
                  if (respond) kill(getppid(), SIGHUP);
                  end(true, checked.get().adopts_channels);
                });
  }

  // The program on disk is the one that will start, and it may be unable to take the channels over.
  void end_for_restart() {
    checks_.add(std::bind(examine_successor, invocation_, succession_.configuration().fleet_address),
                [this](std::future<Successor> checked) {
                  bool adopts_channels = false;
                  try {
                    adopts_channels = checked.get().adopts_channels;
                  } catch (const std::exception& error) {
                    log::warning("rings_not_kept", {{"error", error.what()}});
                  }
                  if (!is_ending_) end(false, adopts_channels);
                });
  }

  void end(bool has_successor, bool leaves_channels) {
    is_ending_ = true;
    has_successor_ = has_successor;
    needs_keeper_ = has_successor && leaves_channels;
    control_->close(has_successor);
    host_.close(has_successor, leaves_channels, [this] { loop_.stop(); });
    last_moment_.expires_after(kLongestEnd);
    last_moment_.async_wait([this](std::error_code) { loop_.stop(); });
  }

  void serve_traffic(const std::string& head, const Server::Reply& reply) try {
    const auto form = [](const nlohmann::json& sample) {
      return http_response("200 OK", sample.dump(-1, ' ', false, nlohmann::json::error_handler_t::replace),
                           "application/json");
    };
    host_.report_traffic(std::chrono::milliseconds(std::strtol(&head[kForTraffic.size()], nullptr, 10)), true,
                         form, reply);
  } catch (const std::runtime_error& error) {
    reply(http_response("400 Bad Request", fmt::format("{}\n", error.what())));
  }

  std::unique_ptr<Server> serve_metrics(const std::string& listen) try {
    if (listen.empty()) return nullptr;
    const sockets::Endpoint endpoint = sockets::Endpoint::parse(listen);
    const sockaddr_storage address = endpoint.name(endpoint.address.family());
    const auto answer = [this](const std::string& head, bool /*awaited*/, const Server::Reply& reply) {
      if (head.starts_with(kForTraffic)) return serve_traffic(head, reply);
      if (!control::asks_for_metrics(head)) {
        return reply(http_response("404 Not Found", "Try GET /metrics.\n"));
      }
      host_.report_status(
          [](const auto& status) { return http_response("200 OK", control::prometheus_text({status})); },
          reply);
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
    if (!succession_.is_proven()) base::fail("{}", complaint);
    log::error("metrics_not_served", {{"error", complaint}});
    return nullptr;
  }

  void beat() {
    send_beat();
    precedence_.review(beats_ == 0 ? Clock::duration() : Clock::now() - heart_.expiry(),
                       host_.take_command_count());
    ++beats_;
    host_.admit_waiting_containers();
    host_.look_after_containers();
    host_.look_for_socket_maps();
    if (beats_ % kBeatsBetweenCounts == 0) host_.count_bytes();
    if (beats_ % kBeatsBetweenTrims == 0) malloc_trim(0);
    if (beats_ % kBeatsBetweenChecks == 0) control_->check();
    if (beats_ % kBeatsBetweenChecks == 0) host_.repair();
    heart_.expires_after(kHeartbeat);
    heart_.async_wait([this](std::error_code) { beat(); });
  }

  asio::io_context loop_{1};
  asio::steady_timer heart_{loop_};
  asio::steady_timer last_moment_{loop_};
  asio::signal_set signals_{loop_, SIGTERM, SIGHUP, SIGINT};
  Errands checks_{loop_};
  uint64_t beats_ = 0;
  Clock::time_point next_sign_of_life_;
  bool is_ending_ = false;
  bool has_successor_ = false;
  bool needs_keeper_ = true;
  bool sigterm_is_restart_;
  base::Descriptor legacy_;
  Invocation invocation_;
  Succession succession_;
  std::unique_ptr<Server> metrics_;  // before the host, which must not act on settings that then fail
  Precedence precedence_;
  Host host_;
  std::optional<ControlSocket> control_;
};

}  // namespace

void work() {
  std::byte beat{};
  // The briefing, the totals, the folder's lock, an unused memfd, and the control socket, the
  // bells' namespace and the table if an earlier worker has left them.
  std::vector<base::Descriptor> files;
  if (base::receive_message(kTether, {&beat, 1}, files, MSG_DONTWAIT) != 1 || files.size() < 4) {
    base::fail("--worker is for the agent's own use");
  }
  files.resize(7);
  std::ignore = ftruncate(files[3].get(), 0);  // that release would believe it after going back
  prctl(PR_SET_NAME, "nearwire");              // the supervisor may have named the program by a descriptor
  auto briefing = nlohmann::json::parse(text_in(files[0])).get<Briefing>();
  if (const base::Descriptor table = std::move(files[6]); table) briefing.table = text_in(table);
  base::take_precedence(kWorkersNiceness);
  make_room_for_descriptors();
  fleet::witness::start(std::bind_front(give_crash_notice_for, getpid()));
  start_closer(files[1].get(), files[2].get());
  std::optional<Worker> worker;
  try {
    Succession succession(briefing);
    const Settings& settings = succession.configuration().settings;
    log::start(settings.name, settings.log_level);
    if (files[5]) BellFoundry(std::move(files[5])).await();
    keeper::find_earlier(files[1].get());
    worker.emplace(briefing, std::move(succession), files[1].get(), std::move(files[4]));
    keeper::replace_earlier(files[1].get());
    worker->run();
  } catch (const std::exception& error) {
    log::error("agent_failed", {{"error", error.what()}});
    log::flush();
    _exit(EXIT_FAILURE);
  }
}

}  // namespace nearwire::agent
