#include "runtime/moving.hpp"

#include <unistd.h>

#include <fstream>
#include <thread>

#include "base/error.hpp"
#include "control/checkpoint.hpp"
#include "runtime/builds.hpp"
#include "runtime/bundle.hpp"

namespace nearwire::runtime {
namespace {

namespace fs = std::filesystem;
using control::Checkpoint;
using nlohmann::json;

control::Client agent() {
  return control::Client::if_running(state_folder());
}

fs::path images_of(const Arguments& call) {
  return fs::absolute(call.option("image-path", "", "checkpoint"));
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

class Restore {
 public:
  Restore(Arguments& call, const RealRuntime& runtime) : call_(call), runtime_(runtime) {
    attempt(call, [&] {
      Bundle bundle(call.option("bundle", "b", "."));
      netns_ = bundle.given_netns();
      bundle.take_parts_from(parts_for(images_of(call)));
    });
    attempt(call, [&] {
      saved_ = Checkpoint::read(images_of(call));
      if (saved_) allow_nearwires_locks(call, *saved_);
    });
    set_fence(true);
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
    const std::optional<control::VmSpec> vm = bundle.vm(state.at("pid"));
    if (!vm) return;
    control::Choices choices = bundle.choices();
    if (saved_) {
      attempt(call_, [&] { control::note_restore(*saved_, images_of(call_), vm->netns); });
      // A copy with other addresses is another VM.
      if (control::without(saved_->addresses, vm->addresses) != saved_->addresses)
        choices.incarnation = saved_->incarnation;
    }
    control::Enrolments(state_folder()).enrol(holder_of(call_), "", *vm, choices);
  }

  const Arguments& call_;
  const RealRuntime& runtime_;
  std::string netns_;
  std::optional<Checkpoint> saved_;
};

}  // namespace

int checkpoint(Arguments& call, const RealRuntime& runtime) {
  const json state = runtime.state_of(call);
  if (state.is_null()) runtime.become(call.words);
  const Bundle bundle(state.at("bundle").get<std::string>());
  const fs::path parts = bundle.parts();
  const std::chrono::seconds limit = bundle.longest_move();
  // CRIU would end the container, and leave an image that it cannot restore.
  if (bundle.has_replaced_files(state.at("pid")))
    base::fail("Nearwire has been upgraded since {} started, so its checkpoint could not be restored",
               call.container);
  if (call.has_flag("--pre-dump")) runtime.become(call.words);

  if (!parts.empty()) attempt(call, [&] { save_parts(parts, images_of(call)); });
  json vm;
  attempt(call, [&] {
    const auto enrolment = control::Enrolments(state_folder()).find_or_recall(holder_of(call));
    if (!enrolment) return;
    vm = {{"name", enrolment->vm.name}, {"container", enrolment->netns_cookie}};
    const Checkpoint made = control::prepare_checkpoint(agent(), vm, images_of(call), limit);
    allow_nearwires_locks(call, made);
    control::expect_detached(made.still_tied);
  });
  int status = runtime.run(call.words);
  if (vm.is_null()) return status;
  if (status == 0 && call.has_flag("--leave-running")) {
    status = EXIT_FAILURE;  // unless the images are safe to restore
    attempt(call, [&] {
      control::outdate_connections(images_of(call));
      status = 0;
    });
  }
  attempt(call, [&] {
    const bool has_ended = status == 0 && !call.has_flag("--leave-running");
    if (!has_ended || !control::Enrolments(state_folder()).suspend(holder_of(call)))
      agent().call("arrive", vm);
  });
  return status;
}

int restore(Arguments& call, const RealRuntime& runtime) {
  const Restore restoring(call, runtime);
  if (!call.has_flag("--detach") && !call.has_flag("-d")) {
    restoring.finish_beside_runtime();
    runtime.become(call.words);
  }
  const int status = runtime.run(call.words);
  restoring.finish(status == 0 ? state_after_restore(call, runtime) : json());
  return status;
}

}  // namespace nearwire::runtime
