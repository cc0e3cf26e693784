#include "lab/hypervisor/checkpoint.hpp"

#include <fcntl.h>
#include <sys/wait.h>

#include <algorithm>
#include <csignal>
#include <fstream>

#include "base/error.hpp"
#include "base/files.hpp"
#include "lab/agents.hpp"
#include "lab/cgroup.hpp"
#include "lab/daemon.hpp"
#include "lab/lifecycle.hpp"
#include "lab/network.hpp"
#include "lab/process.hpp"
#include "lab/wait.hpp"

namespace nearwire::lab {
namespace {

namespace fs = std::filesystem;
using namespace std::chrono_literals;

constexpr auto kPatience = 30s;

std::string errors_in(const fs::path& log) {
  std::string errors;
  std::ifstream lines(log);
  for (std::string line; std::getline(lines, line);) {
    if (line.find("Error") != std::string::npos) errors += "\n  " + line;
  }
  return errors;
}

// It runs in the VM, so a crash ends it too, and what it restores is born there.
void run_criu(const Lab& lab, Vm vm, const fs::path& images, std::vector<std::string> words) {
  words.insert(words.begin(), "criu");
  words.insert(words.end(), {"--images-dir", images, "--tcp-established", "--file-locks", "--shell-job",
                             "--network-lock=nftables", "--manage-cgroups=ignore"});
  const base::Descriptor log = base::open_file(images / "log", O_WRONLY | O_CREAT | O_TRUNC);
  const pid_t child = base::check(fork(), "starting CRIU");
  if (child == 0) {
    try {
      lab.enter(vm);
      for (const int stream : {STDOUT_FILENO, STDERR_FILENO}) dup2(log.get(), stream);
      execvp("criu", as_arguments(words).data());
      base::fail_errno("cannot run criu");
    } catch (const std::exception& error) {
      dprintf(log.get(), "Error: %s\n", error.what());
    }
    _exit(1);
  }
  int status = 0;
  base::check(waitpid(child, &status, 0), "waiting for CRIU");
  if (status != 0) base::fail("criu {} failed:{}", words[1], errors_in(images / "log"));
}

std::vector<pid_t> roots_of(const std::vector<pid_t>& processes) {
  std::vector<pid_t> roots;
  std::ranges::copy_if(processes, std::back_inserter(roots), [&](pid_t each) {
    const pid_t parent = parent_of(each);
    return parent != 0 && std::ranges::count(processes, parent) == 0;
  });
  return roots;
}

// A process keeps its id until its parent has collected it. CRIU names each one's image after that id.
bool are_ids_free(const fs::path& images) {
  constexpr std::string_view kPrefix = "core-";
  return std::ranges::none_of(fs::directory_iterator(images), [&](const fs::directory_entry& file) {
    const std::string name = file.path().filename();
    return name.starts_with(kPrefix) && kill(std::stoi(name.substr(kPrefix.size())), 0) == 0;
  });
}

// Repeats `step` while its error has one of the texts `passing`.
template <typename Step>
void outlast(std::initializer_list<std::string_view> passing, const Step& step) {
  for (const Clock::time_point end = Clock::now() + kPatience;; std::this_thread::sleep_for(100ms)) {
    try {
      return step();
    } catch (const std::runtime_error& error) {
      const std::string_view text = error.what();
      if (Clock::now() > end ||
          std::ranges::none_of(passing, [&](auto each) { return text.find(each) != std::string_view::npos; }))
        throw;
    }
  }
}

// CRIU cannot read a send queue whose first segment is acknowledged in part. TCP's next timeout trims that.
void dump(const Lab& lab, Vm vm, const fs::path& images, pid_t root) {
  outlast({"recv failed"}, [&] {
    remove_all(images);
    create_directories(images);
    run_criu(lab, vm, images, {"dump", "--tree", std::to_string(root)});
  });
}

// Any other program of the machine may have taken one of the ids.
void restore(const Lab& lab, Vm vm, const fs::path& images) {
  outlast({"is taken", "File exists", "thread: -17"}, [&] {
    lab.running(vm);
    if (!wait_until(1s, [&] { return are_ids_free(images); }))
      base::fail("an id of process {} is taken, or its parent has not collected it",
                 images.filename().native());
    run_criu(lab, vm, images, {"restore", "--restore-detached"});
  });
}

}  // namespace

void dump_and_restore(const Lab& lab, Vm vm, Host from, Host to) {
  if (lab.record(vm).paused) base::fail("CRIU cannot dump {} while it is paused", vm.name());
  const fs::path folder = lab.folder() / "images" / vm.name();
  remove_all(folder);
  const control::Checkpoint saved = Agent(lab, from).depart_for_dump(vm, to, folder);
  {
    const Lock lock = lab.lock(vm);
    lab.running(vm);
    network::cut(lab, vm);
  }
  std::string failure;
  std::vector<fs::path> dumped;
  try {
    for (const pid_t root : roots_of(Cgroup(lab.cgroup(vm.name())).processes())) {
      const fs::path images = folder / std::to_string(root);
      dump(lab, vm, images, root);
      dumped.push_back(images);
    }
  } catch (const std::runtime_error& error) {
    failure = error.what();
  }
  try {
    for (const fs::path& images : dumped) {
      control::note_restore(saved, images, lab.netns(vm.name()));
      restore(lab, vm, images);
    }
  } catch (const std::runtime_error& error) {
    failure = fmt::format("it has crashed, since its programs were not restored: {}", error.what());
    // Otherwise their partners would wait for ever, as CRIU's rules go on dropping their packets.
    if (lab.record(vm).state == State::kRunning) crash(lab, vm);
  }
  remove_all(folder);
  if (!failure.empty()) base::fail("{}", failure);
}

}  // namespace nearwire::lab
