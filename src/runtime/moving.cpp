#include "runtime/moving.hpp"

#include <fcntl.h>
#include <unistd.h>

#include <fstream>
#include <thread>

#include "base/error.hpp"
#include "base/files.hpp"
#include "control/checkpoint.hpp"
#include "runtime/builds.hpp"
#include "runtime/bundle.hpp"
#include "sockets/namespaces.hpp"

namespace nearwire::runtime {
namespace {

namespace fs = std::filesystem;
using control::Checkpoint;
using nlohmann::json;

// Lies among the images of a container that runs on, until their connections have been outdated.
constexpr char kRunsOn[] = "nearwire-runs-on";

control::Client agent() {
  return control::Client::if_running(state_folder());
}

fs::path images_of(const Arguments& call) {
  return fs::absolute(call.option("image-path", "", "checkpoint"));
}

std::string netns_of(int pid) {
  return fmt::format("/proc/{}/ns/net", pid);
}

uint64_t cookie_of(const std::string& netns) {
  return sockets::cookie_of_netns(sockets::open_netns(netns).get());
}

void outdate_if_run_on(const fs::path& images) {
  if (!fs::exists(images / kRunsOn)) return;
  control::outdate_connections(images);
  fs::remove(images / kRunsOn);
}

// The VM of a container that has no enrolment, such as the host or a pod of containerd's. It may be null.
// `ends_with_it` is set if an operator has given the VM that process.
json vm_around(int pid, bool& ends_with_it) {
  const std::string netns = netns_of(pid);
  const json status = agent().status();
  for (const json& vm : status.at("vms")) {
    if (std::error_code absent; !fs::equivalent(vm.value("netns", ""), netns, absent)) continue;
    ends_with_it = vm.value("pid", 0) == pid;
    return {{"name", vm.at("name")}, {"container", cookie_of(netns)}};
  }
  return nullptr;
}

template <typename Step>
void attempt(const Arguments& call, Step step) try {
  step();
} catch (const std::exception& error) {
  complain(call, error);
}

// Processes that share a socket have locks on it. CRIU must still refuse a program's own, unless it is asked.
void allow_nearwires_locks(Arguments& call, const Checkpoint& made) {
  if (!made.has_own_locks && !call.has_flag("--file-locks")) call.add_options({"--file-locks"});
}

// To ask the real runtime takes as long as all the rest.
json state_after_restore(const Arguments& call, const RealRuntime& runtime) {
  int pid = 0;
  std::ifstream(call.option("pid-file", "")) >> pid;
  return pid != 0 ? json{{"pid", pid}, {"bundle", call.option("bundle", "b", ".")}} : runtime.state_of(call);
}

// Engines pause a container so that its files match its dump, and they copy those afterwards. Its programs
// must run for a moment to let go of their channels.
class Thaw {
 public:
  Thaw(const Arguments& call, const RealRuntime& runtime) : call_(call), runtime_(runtime) { ask("resume"); }
  ~Thaw() {
    attempt(call_, [this] { ask("pause"); });
  }
  Thaw(const Thaw&) = delete;
  Thaw& operator=(const Thaw&) = delete;

 private:
  void ask(const char* verb) const {
    std::vector<std::string> words = call_.before_verb;
    words.insert(words.end(), {verb, call_.container});
    if (runtime_.run(words) != 0) base::fail("cannot {} it", verb);
  }

  const Arguments& call_;
  const RealRuntime& runtime_;
};

class Restore {
 public:
  Restore(Arguments& call, const RealRuntime& runtime, bool is_wanted)
      : call_(call), runtime_(runtime), is_wanted_(is_wanted) {
    outdate_if_run_on(images_of(call));
    attempt(call, [&] {
      Bundle bundle(call.option("bundle", "b", "."));
      netns_ = bundle.given_netns();
      bundle.take_parts_from(parts_for(images_of(call)));
    });
    attempt(call, [&] {
      saved_ = Checkpoint::read(images_of(call));
      if (saved_) allow_nearwires_locks(call, *saved_);
    });
    attempt(call, [&] {
      if (!saved_ || netns_.empty()) return;
      mark_ = control::mark_runtime_at_work(cookie_of(netns_));
      // A runtime in the foreground lasts as long as its container.
      base::check(fcntl(mark_.get(), F_SETFD, FD_CLOEXEC), "cannot keep a descriptor");
      set_fence(true);
    });
  }

  // `state` is null if the restore has failed. The fence then stays, since there may be another try.
  void finish(const json& state) const {
    if (state.is_null()) return;
    attempt(call_, [&] { enrol(state); });
    set_fence(false);
  }

  // In the foreground the real runtime takes this process's place, and ends only with the container.
  void finish_beside_runtime() const {
    const pid_t parent = getpid();
    if (base::check(fork(), "cannot start a process") != 0) return;
    json state;
    while ((state.is_null() || state.at("status") != "running") && getppid() == parent) {
      std::this_thread::sleep_for(std::chrono::milliseconds(20));
      state = runtime_.state_of(call_);
    }
    finish(getppid() == parent ? state : json());
    _exit(EXIT_SUCCESS);
  }

 private:
  // CRIU sees to a namespace that it makes itself.
  void set_fence(bool on) const {
    if (!saved_ || netns_.empty()) return;
    attempt(call_, [&] {
      agent().call("fence", {{"netns", netns_}, {"addresses", saved_->addresses}, {"on", on}});
    });
  }

  void enrol(const json& state) const {
    const Bundle bundle(state.at("bundle").get<std::string>());
    std::optional<control::VmSpec> vm = bundle.vm(state.at("pid"));
    const std::string netns = vm ? vm->netns : netns_of(state.at("pid"));
    if (saved_) attempt(call_, [&] { control::note_restore(*saved_, images_of(call_), netns); });
    if (!vm) return;
    control::forget_dump(cookie_of(netns), holder_of(call_), true);
    control::Choices choices = bundle.choices();
    choices.pid = state.at("pid");
    if (saved_ && saved_->has_tenant) {
      vm->tenant = saved_->tenant;
      choices.tenant = choices.brings_order = true;
      choices.order_stamp = saved_->order_stamp;
    }
    // A copy with other addresses is another VM.
    if (saved_ && control::without(saved_->addresses, vm->addresses) != saved_->addresses)
      choices.incarnation = saved_->incarnation;
    choices.only_joins |= !is_wanted_;
    control::Enrolments(state_folder()).enrol(holder_of(call_), "", *vm, choices);
  }

  const Arguments& call_;
  const RealRuntime& runtime_;
  bool is_wanted_;
  std::string netns_;
  std::optional<Checkpoint> saved_;
  base::Descriptor mark_;
};

}  // namespace

int checkpoint(Arguments& call, const RealRuntime& runtime) {
  const json state = runtime.state_of(call);
  if (state.is_null()) runtime.become(call.words);
  const Bundle bundle(state.at("bundle").get<std::string>());
  const fs::path parts = bundle.parts();
  const std::chrono::seconds limit = bundle.longest_move();
  bundle.renew_launcher(state.at("pid"));
  if (call.has_flag("--pre-dump")) runtime.become(call.words);

  if (!parts.empty()) attempt(call, [&] { save_parts(parts, images_of(call)); });
  attempt(call, [&] { bundle.prepare_export(); });
  json vm;
  bool is_vms_process = false;
  base::Descriptor mark;
  std::optional<control::Enrolment> enrolment;
  attempt(call, [&] {
    enrolment = control::Enrolments(state_folder()).find_or_recall(holder_of(call));
    if (enrolment) vm = {{"name", enrolment->vm.name}, {"container", enrolment->netns_cookie}};
    if (parts.empty() || (enrolment && !enrolment->vm.addresses.empty())) return;
    if (const json around = vm_around(state.at("pid"), is_vms_process); !around.is_null()) vm = around;
  });
  const bool is_enrolled = enrolment.has_value();
  const fs::path images = images_of(call);
  const bool runs_on = call.has_flag("--leave-running");
  fs::remove(images / kRunsOn);
  if (vm.is_null()) return runtime.run(call.words);
  if (fs::create_directories(images)) fs::permissions(images, fs::perms::owner_all);
  if (runs_on) base::replace_file(images / kRunsOn, "");
  vm["for_dump"] = true;
  vm["runs_on"] = runs_on;
  if (!is_enrolled) vm["root"] = state.at("pid");
  bool is_heard = false;
  attempt(call, [&] {
    mark = control::mark_runtime_at_work(vm.at("container"));
    // A VM that is not the container's stays here, so nobody need wait for it.
    const auto prepare = [&] {
      return control::prepare_checkpoint(agent(), vm, images,
                                         is_enrolled || is_vms_process ? limit : std::chrono::seconds());
    };
    Checkpoint made = prepare();
    is_heard = true;
    if (!made.still_tied.empty() && state.at("status") == "paused") {
      const Thaw thaw(call, runtime);
      made = prepare();
    }
    allow_nearwires_locks(call, made);
    control::expect_detached(made.still_tied);
  });
  if (!is_heard) {
    attempt(call, [&] {
      control::prepare_unheard_checkpoint(state_folder(), enrolment.value_or(control::Enrolment()), images);
    });
  }
  int status = runtime.run(call.words);
  if (status == 0 && runs_on) {
    status = EXIT_FAILURE;  // unless the images are safe to restore
    attempt(call, [&] {
      outdate_if_run_on(images);
      status = 0;
    });
  }
  const bool has_left_vm = status == 0 && !runs_on && is_enrolled;
  const auto note_dump = [&] { control::note_dump(vm.at("container"), holder_of(call), limit); };
  if (has_left_vm && !is_heard) attempt(call, note_dump);
  attempt(call, [&] {
    if (has_left_vm && control::Enrolments(state_folder()).suspend(holder_of(call))) return;
    if (has_left_vm) attempt(call, note_dump);
    if (status == 0 && !runs_on && !is_enrolled && is_vms_process) return void(agent().call("remove", vm));
    mark.reset();
    agent().call("arrive", vm);
  });
  return status;
}

int restore(Arguments& call, const RealRuntime& runtime, bool is_wanted) {
  const Restore restoring(call, runtime, is_wanted);
  if (!call.has_flag("--detach") && !call.has_flag("-d")) {
    restoring.finish_beside_runtime();
    runtime.become(call.words);
  }
  const int status = runtime.run(call.words);
  restoring.finish(status == 0 ? state_after_restore(call, runtime) : json());
  return status;
}

}  // namespace nearwire::runtime
