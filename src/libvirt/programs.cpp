#include "libvirt/programs.hpp"

#include <spawn.h>
#include <sys/mman.h>
#include <sys/wait.h>

#include <algorithm>
#include <csignal>

#include "base/error.hpp"
#include "base/files.hpp"

namespace nearwire::libvirt {
namespace {

// A file in memory. Its path holds in a child too.
struct Scrap {
  explicit Scrap(const std::string& text = {}) { base::write_file(path, text); }

  base::Descriptor file{base::check(memfd_create("nearwire", 0), "cannot make a memfd")};
  std::string path = fmt::format("/proc/self/fd/{}", file.get());
};

sigset_t held_signals() {
  sigset_t signals;
  sigemptyset(&signals);
  for (const int number : {SIGINT, SIGTERM, SIGHUP, SIGCHLD}) sigaddset(&signals, number);
  return signals;
}

// `streams` become its first descriptors.
pid_t start(Words words, const std::vector<const Scrap*>& streams = {}) {
  std::vector<char*> argv;
  for (std::string& word : words) argv.push_back(word.data());
  argv.push_back(nullptr);
  posix_spawn_file_actions_t actions;
  posix_spawn_file_actions_init(&actions);
  for (int number = 0; const Scrap* stream : streams)
    posix_spawn_file_actions_adddup2(&actions, stream->file.get(), number++);
  posix_spawnattr_t attributes;
  posix_spawnattr_init(&attributes);
  sigset_t none;
  sigemptyset(&none);
  posix_spawnattr_setsigmask(&attributes, &none);
  posix_spawnattr_setflags(&attributes, POSIX_SPAWN_SETSIGMASK);
  pid_t child = 0;
  const int error = posix_spawnp(&child, argv[0], &actions, &attributes, argv.data(), environ);
  posix_spawn_file_actions_destroy(&actions);
  errno = error;
  if (error != 0) base::fail_errno("cannot run {}", words[0]);
  return child;
}

std::string output_of(const Words& words, const std::string& text, int highest_good_status) {
  const Scrap input(text);
  const Scrap output;
  const Scrap errors;
  int status = 0;
  base::check(waitpid(start(words, {&input, &output, &errors}), &status, 0), "cannot wait for {}", words[0]);
  if (WIFEXITED(status) && WEXITSTATUS(status) <= highest_good_status) return base::read_file(output.path);
  std::string complaint = base::read_file(errors.path);
  complaint.erase(complaint.find_last_not_of('\n') + 1);
  std::ranges::replace(complaint, '\n', ' ');
  base::fail("{}: {}", words[0], complaint);
}

Words for_virsh(Words words) {
  words.insert(words.begin(), {"virsh", "--quiet", "--connect", "qemu:///system"});
  return words;
}

}  // namespace

std::string virsh(const Words& words, const std::string& input) {
  return output_of(for_virsh(words), input, 0);
}

void hold_interruptions() {
  const sigset_t signals = held_signals();
  pthread_sigmask(SIG_BLOCK, &signals, nullptr);
}

// SIGINT ends virsh only until it has connected, and libvirt can abort a job only once that has begun.
void virsh_job(const std::string& verb, const std::string& domain, Words words) {
  constexpr timespec kBetweenAborts{0, 200'000'000};
  const sigset_t signals = held_signals();
  words.insert(words.begin(), {verb, "--domain", domain});
  const pid_t child = start(for_virsh(words));
  int status = 0;
  bool is_interrupted = false;
  while (base::check(waitpid(child, &status, WNOHANG), "cannot wait for virsh") == 0) {
    if (is_interrupted) {
      kill(child, SIGINT);
      output_of(for_virsh({"domjobabort", "--domain", domain}), {}, EXIT_FAILURE);
    }
    const int number = sigtimedwait(&signals, nullptr, &kBetweenAborts);
    is_interrupted |= number > 0 && number != SIGCHLD;
  }
  if (status != 0) base::fail("virsh {} has {}", verb, is_interrupted ? "been interrupted" : "failed");
}

std::string difference(const std::string& before, const std::string& after) {
  return output_of({"diff", "-u", "--label", "before", "--label", "after", Scrap(before).path, "-"}, after,
                   1);
}

}  // namespace nearwire::libvirt
