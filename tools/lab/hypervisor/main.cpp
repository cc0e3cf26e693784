// lab-hypervisor LAB VM HOST OPTIONS: carries out one migration, apart from the command that asked for it, so
// that killing the command interrupts nothing. It answers on standard output, with a MigrationReport or with
// the text of an error, and then closes it. A child does the work, and the parent settles what the child
// leaves.
#include <fcntl.h>
#include <sys/wait.h>

#include <csignal>

#include "base/error.hpp"
#include "base/files.hpp"
#include "base/precedence.hpp"
#include "lab/hypervisor/move.hpp"

namespace nearwire::lab {
namespace {

using namespace std::chrono_literals;

// How long the answer waits for an agent that is paused or slow to restart. The VM runs meanwhile.
constexpr auto kAgentPatience = 10s;
// A migration holds a VM frozen and two hosts' locks, so it must not wait behind the VMs' programs.
constexpr int kNiceness = -10;

void stop_answering() {
  const base::Descriptor nowhere = base::open_file("/dev/null", O_WRONLY);
  dup2(nowhere.get(), STDOUT_FILENO);
  dup2(nowhere.get(), STDERR_FILENO);
}

void answer(const std::string& text) {
  dprintf(STDOUT_FILENO, "%s", text.c_str());  // the command may be gone
}

void work(const Lab& lab, Vm vm, Host to, const MigrationOptions& options) {
  Move move(lab, vm, options);
  try {
    move.begin(to);
    const bool heard = move.settle(kAgentPatience);
    lab.running(vm);
    if (!heard)
      base::fail("it runs on {}, but an agent has yet to answer; the lab goes on telling it", to.name());
    answer(nlohmann::json(move.report()).dump());
  } catch (const std::exception& error) {
    answer(error.what());
  }
}

void run(const Lab& lab, Vm vm, Host to, const MigrationOptions& options) {
  const Lock turn = lab.take_turn(vm.name());
  if (!Move(lab, vm, {}).settle(kAgentPatience)) base::fail("an agent has yet to hear of its last migration");

  const pid_t child = base::check(fork(), "starting a process");
  if (child == 0) {
    work(lab, vm, to, options);
    _exit(0);
  }
  int status = 0;
  base::check(waitpid(child, &status, 0), "waiting for the migration");
  Move rest(lab, vm, {});
  const bool settled = rest.settle(0s);
  if (status != 0)
    answer(fmt::format("the migration was killed, and the VM is on {}", lab.host_of(vm).name()));
  stop_answering();
  if (!settled) rest.settle(24h);
}

}  // namespace
}  // namespace nearwire::lab

int main(int argc, char** argv) {
  using namespace nearwire::lab;
  static_cast<void>(std::signal(SIGPIPE, SIG_IGN));
  nearwire::base::take_precedence(kNiceness);
  try {
    if (argc != 5) nearwire::base::fail("this program is started by `nearwire lab migrate`\n");
    const Lab lab(argv[1]);
    run(lab, lab.vm(argv[2]), lab.host(argv[3]), nlohmann::json::parse(argv[4]).get<MigrationOptions>());
    return 0;
  } catch (const std::exception& error) {
    answer(error.what());
    return 1;
  }
}
