#include "larkspur/program.hpp"

#include <poll.h>
#include <sys/prctl.h>
#include <sys/signalfd.h>
#include <sys/wait.h>
#include <unistd.h>

#include <CLI/CLI.hpp>
#include <csignal>
#include <fstream>
#include <iostream>
#include <nlohmann/json.hpp>

#include "base/error.hpp"
#include "larkspur/service.hpp"
#include "larkspur/sockets.hpp"

namespace nearwire::larkspur {
namespace {

using base::check;

constexpr const char* kFooter =
    R"(Run one process for each line of the topology, all with the same options but --index.
Each prints {{"ready":true}} once its connections are made, and a JSON report when it ends:
after --seconds, on SIGTERM or SIGINT, or at the end of --control's input. SIGWINCH has one printed early.
Reports add up. With --workers, each process of a service prints its own lines, and takes no control lines.
SIGURG stops the load for good, and prints how many requests are unanswered and whom they wait for.

{}

Exit status: 2 after a wrong message; 1 after a lost call, unless --reconnect; else 0.)";

struct Options {
  std::string topology;
  size_t index = 0;
  Shape shape;
  Load load;
  double seconds = 0;
  double warmup = 0;
  bool reconnect = false;
  bool control = false;
};

void define_options(CLI::App& app, Options& options) {
  app.option_defaults()->always_capture_default();
  app.footer(fmt::format(kFooter, kControlHelp));
  app.add_option("--topology", options.topology, "File with one VM a line: ADDRESS HOST [PORT]")
      ->required()
      ->check(CLI::ExistingFile);
  app.add_option("--index", options.index, "Which VM this is, from 0")->required();
  app.add_option("--seed", options.shape.seed, "Decides the call graph, the calls and their bytes");
  app.add_option("--connections", options.shape.connections, "Connections opened by each host's VMs")
      ->check(CLI::Range(1, 200'000));
  app.add_option("--services", options.shape.services, "Distinct services; further VMs are replicas")
      ->check(CLI::PositiveNumber);
  app.add_option("--local-share", options.shape.local_share, "Share of calls that stay on their host")
      ->check(CLI::Range(0.0, 1.0));
  app.add_option_function<std::string>(
         "--mix", [&](const std::string& name) { options.shape.mix = kMixNames.at(name); },
         "Sizes of messages: about 128 B, a mean of 5 KB, or a mean of 15 KB")
      ->check(CLI::IsMember(kMixNames))
      ->default_str("heavy");
  app.add_option("--work-us", options.shape.work_us, "Microseconds of computing for each call")
      ->check(CLI::Range(0, 1'000'000));
  app.add_option("--tail-share", options.shape.tail_share,
                 "In the heavy mix: share of requests past 200 KB and replies past 560 KB")
      ->check(CLI::Range(1e-9, 0.25));
  app.add_option("--workers", options.shape.workers, "Processes of each service; a gateway has one")
      ->check(CLI::Range(1, 256));
  app.add_option("--lifetime", options.shape.lifetime,
                 "Mean seconds after which a connection is replaced; 0: never")
      ->check(CLI::Range(0.0, 1e6));
  app.add_option("--shift", options.shape.shift,
                 "Seconds after which a caller's favourite service changes; 0: never")
      ->check(CLI::Range(0.0, 1e6));
  auto* rate = app.add_option("--rate", options.load.rate, "Open loop: requests a second on each host")
                   ->check(CLI::Range(0.0, 1e7));
  app.add_option("--ramp", options.load.ramp, "Seconds that an open loop takes to reach its rate")
      ->check(CLI::Range(0.0, 1e6));
  app.add_option("--concurrency", options.load.concurrency, "Closed loop: requests in flight on each host")
      ->check(CLI::Range(0, 20'000))
      ->excludes(rate);
  app.add_option("--warmup", options.warmup, "Seconds of load to leave out of the report's speeds")
      ->check(CLI::Range(0.0, 1e6));
  app.add_option("--seconds", options.seconds, "Seconds of load after that; ends once its callers have")
      ->check(CLI::Range(0.0, 1e6));
  auto* reconnect =
      app.add_flag("--reconnect", options.reconnect, "Replace lost connections, and only count the errors");
  app.add_option("--timeout-ms", options.shape.timeout_ms,
                 "Make a request again if it fails or takes so long, three times in all, and avoid services "
                 "that are down")
      ->check(CLI::Range(0, 1'000'000))
      ->needs(reconnect);
  app.add_flag("--control", options.control, "Take control lines from a pipe on standard input");
}

base::Descriptor catch_signals() {
  sigset_t signals;
  sigemptyset(&signals);
  for (const int signal : {SIGINT, SIGTERM, SIGURG, SIGWINCH}) sigaddset(&signals, signal);
  check(sigprocmask(SIG_BLOCK, &signals, nullptr), "sigprocmask");
  return base::Descriptor(check(signalfd(-1, &signals, SFD_CLOEXEC), "signalfd"));
}

bool readable(int descriptor) {
  pollfd entry{descriptor, POLLIN, 0};
  return poll(&entry, 1, 0) > 0;
}

// Forks the workers, as a stock server does. Returns a worker's number in each. The parent ends with the
// worst of their statuses, and they end with it.
size_t fork_workers(size_t count) {
  const pid_t parent = getpid();
  for (size_t worker = 0; worker < count; ++worker) {
    if (check(fork(), "fork") > 0) continue;
    check(prctl(PR_SET_PDEATHSIG, SIGTERM), "prctl");
    if (getppid() != parent) std::_Exit(1);
    return worker;
  }
  int worst = 0;
  for (int status = 0; wait(&status) > 0;)
    worst = std::max(worst, WIFEXITED(status) ? WEXITSTATUS(status) : 1);
  std::_Exit(worst);
}

// Takes one service through its run: connecting, warming up, measuring, and waiting for its callers to leave.
class Driver {
 public:
  Driver(const Options& options, Transport& transport, const Plan& plan)
      : options_(options),
        transport_(transport),
        service_(transport, plan, options.shape, options.index, options.reconnect) {
    transport.watch(signals_.get());
    if (options.control) transport.watch(STDIN_FILENO);
  }

  int run() {
    for (;;) {
      if (phase_ == Phase::kConnecting ? service_.connected()
                                       : phase_ends_ != kNever && now() >= phase_ends_) {
        next_phase();
      }
      if (phase_ == Phase::kDraining && !service_.busy() && !service_.has_callers()) break;
      const bool input = transport_.wait(std::min(service_.advance(), phase_ends_), service_);
      if (input && !(readable(signals_.get()) ? obey_signal() : read_commands())) break;
    }
    print_report();
    if (wrong_) return 2;
    return lost_ && !options_.reconnect ? 1 : 0;
  }

 private:
  enum class Phase { kConnecting, kWarming, kMeasuring, kDraining };

  void next_phase() {
    if (phase_ == Phase::kConnecting) {
      std::cout << R"({"ready":true})" << std::endl;
      if (!stopped_) service_.set_load(options_.load);
      phase_ = Phase::kWarming;
      phase_ends_ = now() + nanoseconds(options_.warmup);
    } else if (phase_ == Phase::kWarming) {
      if (options_.warmup > 0) forget_speeds();
      phase_ = Phase::kMeasuring;
      phase_ends_ = options_.seconds > 0 ? now() + nanoseconds(options_.seconds) : kNever;
    } else {
      service_.set_load({});
      phase_ = Phase::kDraining;
      phase_ends_ = kNever;
    }
  }

  void forget_speeds() {
    const Report warmup = service_.take_report();
    carried_.wrong = warmup.wrong;
    carried_.errors = warmup.errors;
    carried_.failed_calls = warmup.failed_calls;
    carried_.failed_requests = warmup.failed_requests;
  }

  void print_report() {
    Report report = service_.take_report();
    report += std::exchange(carried_, {});
    wrong_ |= report.wrong > 0;
    lost_ |= report.failed_calls + report.failed_requests > 0;
    std::cout << nlohmann::json(report) << std::endl;
  }

  // False if it is to end. Unlike SIGUSR1, the two others do not kill a process that is still starting.
  bool obey_signal() {
    signalfd_siginfo signal{};
    check(read(signals_.get(), &signal, sizeof signal), "read a signal");
    if (signal.ssi_signo == SIGWINCH) return print_report(), true;
    if (signal.ssi_signo != SIGURG) return false;
    stopped_ = true;
    service_.set_load({});
    std::cout << nlohmann::json{{"unanswered", service_.jobs_in_flight()},
                                {"oldest_ms", service_.oldest_ms()},
                                {"waiting_for", service_.awaited_vms()}}
              << std::endl;
    return true;
  }

  // False at the end of the input.
  bool read_commands() {
    std::array<char, 256> buffer{};
    const ssize_t size = check(read(STDIN_FILENO, buffer.data(), buffer.size()), "read commands");
    input_.append(buffer.data(), size);
    for (size_t end = 0; (end = input_.find('\n')) != std::string::npos; input_.erase(0, end + 1)) {
      obey(input_.substr(0, end));
    }
    return size > 0;
  }

  void obey(const std::string& line) {
    if (const std::optional<Load> load = parse_control_line(line)) {
      service_.set_load(*load);
    } else {
      print_report();
    }
  }

  const Options& options_;
  Transport& transport_;
  Service service_;
  base::Descriptor signals_ = catch_signals();
  Phase phase_ = Phase::kConnecting;
  int64_t phase_ends_ = kNever;
  Report carried_;  // faults during the warm-up
  std::string input_;
  bool stopped_ = false;
  bool wrong_ = false;
  bool lost_ = false;
};

}  // namespace

int run_program(int argc, char** argv, const MakeTransport& make_transport) try {
  CLI::App app{"One VM of Larkspur, a microservice shop that checks every byte it receives.", "larkspur"};
  Options options;
  define_options(app, options);
  CLI11_PARSE(app, argc, argv);

  std::ifstream file(options.topology);
  Topology topology = read_topology(file);
  Plan plan = make_plan(topology, options.shape, options.index);
  if (options.shape.workers > 1 && plan.tier != Tier::kGateway) {
    plan = workers_part(plan, fork_workers(options.shape.workers), options.shape.workers);
    topology.shared_ports = true;
    options.control = false;
  }
  prepare_for_sockets();
  // The default slack of 50 us would be added to the latency of every request in an open loop.
  if (plan.tier == Tier::kGateway) check(prctl(PR_SET_TIMERSLACK, 1), "prctl");
  const auto transport = make_transport(topology, options.index);
  return Driver(options, *transport, plan).run();
} catch (const std::exception& error) {
  std::cerr << "larkspur: " << error.what() << '\n';
  return 1;
}

}  // namespace nearwire::larkspur
