// What happens to a machine without a command.
#include "agent/qemu/machines.hpp"
#include "base/log.hpp"

namespace nearwire::agent::qemu {
namespace {

using namespace std::chrono_literals;
using Exit = Registry::Exit;

constexpr Clock::duration kBetweenLooks = 50ms;  // at a migration
constexpr Clock::duration kAfterFailure = 1s;
constexpr Clock::duration kLongestCallDelay = 1min;

}  // namespace

void Machines::await_events(const std::shared_ptr<Machine>& machine) {
  machine->events.async_wait(asio::posix::descriptor_base::wait_read, [=, this](std::error_code cancelled) {
    if (cancelled) return;
    machine->errands.add([hardware = machine->hardware] { return hardware->monitor().hear_events(); },
                         [=, this](std::future<bool> lives) {
                           if (machine->is_forgotten) return;
                           lives.get() ? await_events(machine) : forget(*machine, Exit::kEnded);
                         });
  });
}

void Machines::hear(const std::shared_ptr<Machine>& machine, const nlohmann::json& event) {
  const nlohmann::json& kind = event.at("event");
  if (kind == "RESET" || kind == "SHUTDOWN" || kind == "GUEST_PANICKED") return note_reset(machine);
  if (kind == "STOP" && machine->record.stage == Stage::kSending) look_after(machine, {});
  if (kind == "STOP") return machine->check.clock.stop(fleet::steady_now());
  if (kind == "RESUME") return machine->check.clock.resume(fleet::steady_now());
  if (kind != "VSERPORT_CHANGE" || !machine->local ||
      event.value("/data/id"_json_pointer, "") != machine->hardware->port_id())
    return;
  // QEMU sends one of these a second at most, and drops all but the last. So it says only whom to ask.
  if (event.value("/data/open"_json_pointer, false) || !machine->local->is_greeted())
    return machine->local->await_vm([] {});
  log::info("vm_not_heard", {{"vm", machine->name()}, {"reason", "its agent has ended"}});
  stays_.end(*machine);
  call_again(machine, RemoteLocal::End::kReplaced);
}

void Machines::look_after(const std::shared_ptr<Machine>& machine, Clock::duration delay) {
  const auto try_again = [=, this](const std::string& error) {
    if (error.empty() || machine->is_forgotten) return;
    // The first may only mean that QEMU is ending.
    if (delay >= kAfterFailure) log::warning("qemu_not_obeying", {{"vm", machine->name()}, {"error", error}});
    look_after(machine, std::clamp(2 * delay, kAfterFailure, kLongestCallDelay));
  };
  machine->next_look.expires_after(delay);
  machine->next_look.async_wait([=, this](std::error_code cancelled) {
    if (cancelled) return;
    if (fleet::has_ended(machine->record.process())) return forget(*machine, Exit::kEnded);
    queue(machine, std::bind_front(&Machines::look, this), try_again);
  });
}

void Machines::look(Operation& operation) {
  const Stage stage = operation.machine->record.stage;
  if (stage != Stage::kExpected && stage != Stage::kSending) return;
  const auto act = [this, stage](Operation& own, const Hardware::Status& status) {
    Machine& machine = *own.machine;
    if (stage == Stage::kSending && !status.is_migrating()) {
      if (status.migration == "completed" && status.vm == "postmigrate")
        return set_stage(machine, Stage::kSent);
      machine.record.failure =
          status.failure.empty() ? "QEMU reports it as " + status.migration : status.failure;
      set_stage(machine, Stage::kExpected);
    }
    if (status.is_settled()) take_in(own);
    look_after(own.machine, kBetweenLooks);
  };
  auto job = [stage, hardware = operation.machine->hardware] {
    if (stage == Stage::kSending) hardware->allow_last_step();
    return hardware->status();
  };
  operation.ask(std::move(job), act);
}

// This finds a reset that no agent saw, and a kexec.
void Machines::note_boot(const std::shared_ptr<Machine>& machine, uint64_t boot) {
  if (machine->record.boot == boot) return;
  if (machine->record.boot == 0) {
    machine->record.boot = boot;
    return set_stage(*machine, machine->record.stage);
  }
  asio::post(with_.rota.loop(), [=, this] { note_reset(machine); });
}

// The fleet hears of the death at once, whatever QEMU is being asked. It hears of the next run only when the
// errors are due, since it would spare that run's silence for longer.
void Machines::note_reset(const std::shared_ptr<Machine>& machine) {
  const Vm* const vm = with_.registry.find(machine->id);
  if (vm == nullptr || !vm->is_here()) return;
  leave_registry(*machine, Exit::kCrashed);
  uint64_t& incarnation = machine->record.vm.incarnation;
  incarnation = incarnation < fleet::kLeastChosenIncarnation ? incarnation + 1 : 0;
  machine->record.boot = 0;
  machine->call_delay = {};
  set_stage(*machine, Stage::kExpected);
  look_after(machine, fleet::kErrorDue);
}

void Machines::call_again(const std::shared_ptr<Machine>& machine, RemoteLocal::End how) {
  const bool is_at_fault = how != RemoteLocal::End::kReplaced;
  if (is_at_fault)
    machine->call_delay = std::clamp(2 * machine->call_delay, kAfterFailure, kLongestCallDelay);
  machine->next_call.expires_after(is_at_fault ? machine->call_delay : kBetweenLooks);
  machine->next_call.async_wait([=, this](std::error_code cancelled) {
    if (cancelled) return;
    queue(machine, std::bind_front(&Machines::call_agent, this), [=, this](const std::string& error) {
      if (!error.empty() && !machine->is_forgotten) call_again(machine, RemoteLocal::End::kClosed);
    });
  });
}

}  // namespace nearwire::agent::qemu
