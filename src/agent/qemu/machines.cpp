// The commands.
#include "agent/qemu/machines.hpp"

#include "base/log.hpp"

namespace nearwire::agent::qemu {
namespace {

using Exit = Registry::Exit;
using nlohmann::json;

void do_nothing(Operation& /*operation*/) {}

}  // namespace

Machines::Machines(Surroundings surroundings)
    : with_(std::move(surroundings)),
      stays_(with_.rota, with_.totals,
             {with_.broker, std::bind_front(&Machines::note_boot, this),
              std::bind_front(&Machines::call_again, this)}) {}

std::vector<MachineRecord> Machines::stored_in(const Records& stored) {
  std::vector<MachineRecord> records;
  for (const json& machine : stored.machines) {
    try {
      records.push_back(machine);
    } catch (const json::exception& error) {
      log::warning("state_ignored", {{"error", error.what()}});
    }
  }
  return records;
}

void Machines::restore(const Records& stored) {
  for (MachineRecord& record : stored_in(stored)) {
    if (record.stage == Stage::kHere) record.stage = Stage::kExpected;
    look_after(machines_[record.vm.name] = std::make_shared<Machine>(with_.rota.loop(), with_.fleet, record),
               {});
  }
}

const std::shared_ptr<Machine>& Machines::named(const std::string& name) const {
  const auto found = machines_.find(name);
  if (found == machines_.end())
    base::fail("no VM named {} runs under QEMU here: add it with `nearwire vm add --qemu`", name);
  return found->second;
}

void Machines::store(const std::string& name, std::string text) {
  with_.records.table().put(RecordTable::key_of_machine(name), std::move(text));
  with_.changed();
}

void Machines::set_stage(Machine& machine, Stage stage) {
  machine.record.stage = stage;
  store(machine.name(), json(machine.record).dump(-1, ' ', false, json::error_handler_t::replace));
}

void Machines::queue(const std::shared_ptr<Machine>& machine, const Step& first, Done done) {
  const auto complain = [machine](const std::string& error) {
    if (!error.empty() && !machine->is_forgotten && !fleet::has_ended(machine->record.process()))
      log::warning("qemu_not_obeying", {{"vm", machine->name()}, {"error", error}});
  };
  if (!done) done = complain;
  Operation::queue(
      with_.rota.loop(), machine,
      [this, first](Operation& own) {
        attach(
            own, [](Hardware&) {}, first);
      },
      std::move(done));
}

void Machines::enter(const MachineRecord& record, bool is_incoming, const Step& next, Done done) {
  const std::string& name = record.vm.name;
  with_.registry.check_with_own_kernel(record.vm);
  for (const auto& [other, machine] : machines_) {
    const MachineRecord& known = machine->record;
    if (other != name && known.monitor == record.monitor)
      base::fail("{} is already registered as {}", record.monitor, other);
    if (other == name && (known.monitor != record.monitor || known.vm.tenant != record.vm.tenant))
      base::fail("{} is here already, with another QEMU or tenant: remove it first", name);
  }
  if (machines_.contains(name)) {
    if (record.restore != 0) named(name)->record.restore = record.restore;
    return queue(named(name), next, std::move(done));
  }
  const auto machine = machines_[name] = std::make_shared<Machine>(with_.rota.loop(), with_.fleet, record);
  const auto check = [is_incoming](Hardware& hardware) {
    if (hardware.status().is_incoming() == is_incoming) return;
    if (is_incoming) base::fail("that QEMU awaits no VM: start it with -incoming defer");
    base::fail("that QEMU awaits a VM: run `nearwire vm migrate` or `nearwire vm restore`");
  };
  Operation::queue(
      with_.rota.loop(), machine, [=, this](Operation& own) { attach(own, check, next); },
      [this, machine, done = std::move(done)](const std::string& error) {
        if (!error.empty() && machine->record.stage == Stage::kExpected) forget(*machine, Exit::kStopped);
        done(error);
      });
}

// A channel does not outlive its host's agent. Those of a departed VM are sealed, and QEMU may be copying
// them.
void Machines::attach(Operation& operation, const std::function<void(Hardware&)>& check, const Step& next) {
  if (operation.machine->hardware) return next(operation);
  const auto listener = [this, weak = std::weak_ptr(operation.machine)](const json& event) {
    asio::post(with_.rota.loop(), [this, weak, event] {
      if (const auto machine = weak.lock(); machine && !machine->is_forgotten) hear(machine, event);
    });
  };
  auto job = [record = operation.machine->record, listener, check] {
    auto hardware = std::make_shared<Hardware>(record.monitor, listener);
    if (record.vm.pid != 0 && record.vm.pid != hardware->monitor().pid())
      base::fail("{} leads to another QEMU now", record.monitor);
    check(*hardware);
    if (record.stage == Stage::kExpected) hardware->seal_rings();
    hardware->equip();
    return hardware;
  };
  operation.ask(std::move(job), [this, next](Operation& own, std::shared_ptr<Hardware> hardware) {
    Machine& machine = *own.machine;
    const Monitor& monitor = hardware->monitor();
    machine.record.vm.pid = monitor.pid();
    machine.record.started = fleet::anchor_of(monitor.pid()).started;
    machine.events.assign(
        base::check(fcntl(monitor.descriptor(), F_DUPFD_CLOEXEC, 0), "cannot copy a descriptor"));
    machine.hardware = std::move(hardware);
    await_events(own.machine);
    if (machine.record.stage != Stage::kExpected) admit(own.machine, true);
    next(own);
  });
}

void Machines::add(const MachineRecord& record, Done done) {
  const auto next = [this, addresses = record.vm.addresses](Operation& own) {
    MachineRecord& known = own.machine->record;
    known.vm.addresses = addresses;
    if (known.stage == Stage::kExpected) return take_in(own);
    if (known.stage == Stage::kHere) admit(own.machine, false);
    set_stage(*own.machine, known.stage);
  };
  enter(record, false, next, std::move(done));
}

void Machines::expect(const MachineRecord& record, const std::set<uint32_t>& regions, const Transport& source,
                      Done done) {
  const auto receive = [this, source](Operation& own, bool is_incoming) {
    set_stage(*own.machine, own.machine->record.stage);
    look_after(own.machine, {});
    if (is_incoming)
      own.ask([source, hardware = own.machine->hardware] { hardware->receive(source); }, do_nothing);
  };
  const auto next = [regions, receive, run = record.vm.incarnation](Operation& own) {
    if (own.machine->record.stage > Stage::kHere || own.machine->record.vm.incarnation != run)
      base::fail("that QEMU has had a VM already: start another with -incoming defer");
    auto job = [regions, hardware = own.machine->hardware] {
      if (!hardware->status().is_incoming()) return false;
      const std::set<uint32_t> plugged = hardware->regions();
      for (const uint32_t device : regions) {
        if (!plugged.contains(device))
          hardware->plug_region(device, make_device_memory(serial::kRegionBytes).get(), {});
      }
      return true;
    };
    own.ask(std::move(job), receive);
  };
  enter(record, true, next, std::move(done));
}

void Machines::take_in(Operation& operation) {
  auto job = [hardware = operation.machine->hardware] {
    const Hardware::Status status = hardware->status();
    if (!status.is_settled())
      base::fail("QEMU has no VM to run: its state is {}, and its migration's is {}", status.vm,
                 status.migration);
    hardware->forbid_migration();
  };
  operation.ask(std::move(job), [this](Operation& own) {
    Machine& machine = *own.machine;
    stays_.end(machine);
    admit(own.machine, false);
    set_stage(machine, Stage::kHere);
    call_agent(own);
  });
}

void Machines::admit(const std::shared_ptr<Machine>& machine, bool has_departed) {
  const auto forward = [&loop = with_.rota.loop(), weak = std::weak_ptr(machine)](fleet::RemoteNews news) {
    asio::post(loop, [weak, news = std::move(news)]() mutable {
      const auto own = weak.lock();
      if (own) news = own->check.prepare(std::move(news));
      if (own && own->local) own->local->tell(std::move(news));
    });
  };
  const Vm& vm =
      with_.registry.admit_with_own_kernel(machine->record.vm, stays_.regions(), forward, has_departed);
  machine->id = vm.id;
  machine->record.run = vm.run;
  machine->record.vm.incarnation = vm.spec.incarnation;
}

void Machines::call_agent(Operation& operation) {
  if (operation.machine->record.stage != Stage::kHere || operation.machine->local) return;
  auto job = [hardware = operation.machine->hardware] {
    return std::pair{hardware->regions(), hardware->connect_to_port()};
  };
  operation.ask(std::move(job), [this](Operation& own, auto found) {
    if (own.machine->record.stage != Stage::kHere) return;  // it has been reset meanwhile
    own.machine->regions = std::move(found.first);
    stays_.begin(own.machine, std::move(found.second));
    own.machine->local->await_vm(own.step(do_nothing));
  });
}

void Machines::let_go(Operation& operation, const std::string& destination, bool may_move, const Step& next) {
  const auto allow = [this, may_move, next](Operation& own) {
    set_stage(*own.machine, std::max(own.machine->record.stage, Stage::kDeparted));
    auto job = [may_move, hardware = own.machine->hardware] {
      std::set<uint32_t> regions = hardware->regions();
      if (may_move) hardware->allow_migration();
      return regions;
    };
    own.ask(std::move(job), [next](Operation& same, std::set<uint32_t> regions) {
      same.machine->regions = std::move(regions);
      next(same);
    });
  };
  const auto await_vm = operation.step([allow](Operation& own, const std::string& error) {
    if (!error.empty()) base::fail("{}", error);
    RemoteLocal* const local = own.machine->local.get();
    local != nullptr && local->is_greeted() ? local->await_vm(own.step(allow)) : allow(own);
  });
  Machine& machine = *operation.machine;
  stays_.regions().remove(machine);
  if (with_.registry.find(machine.id) == nullptr) return await_vm(std::string());
  with_.registry.depart(machine.name(), destination, await_vm);
}

void Machines::depart(const std::string& name, const std::string& destination, Done done) {
  // One that an earlier agent had, or that has just been reset, is announced first.
  queue(named(name), std::bind_front(&Machines::look, this));
  const auto first = [this, destination](Operation& own) {
    if (own.machine->record.stage == Stage::kExpected)
      base::fail("{} has not arrived, or has been shut down", own.machine->name());
    let_go(own, destination, true, do_nothing);
  };
  queue(named(name), first, std::move(done));
}

void Machines::send(const std::string& name, const Transport& target, Done done) {
  const auto first = [this, target](Operation& own) {
    Machine& machine = *own.machine;
    if (machine.record.stage > Stage::kDeparted) return;
    if (machine.record.stage != Stage::kDeparted) base::fail("{} has not departed", machine.name());
    machine.record.failure.clear();
    set_stage(machine, Stage::kSending);  // first, since QEMU may need the next agent to finish
    look_after(own.machine, {});
    own.ask([target, hardware = machine.hardware] { hardware->send(target); }, do_nothing);
  };
  queue(named(name), first, std::move(done));
}

void Machines::arrive(const std::string& name, Done done) {
  const auto first = [this](Operation& own) {
    if (own.machine->record.stage == Stage::kHere) return;
    own.ask([hardware = own.machine->hardware] { hardware->cancel_sending(); },
            std::bind_front(&Machines::take_in, this));
  };
  queue(named(name), first, std::move(done));
}

void Machines::remove(const std::string& name, bool has_crashed, bool ends_qemu, Done done) {
  const auto last = [this](Operation& own) { forget(*own.machine, Exit::kStopped); };
  // libvirt has not been told of the devices, so it could not restore what it saved.
  const auto release = [=, this](Operation& own) { let_go(own, {}, !own.machine->record.libvirt, last); };
  const auto first = [=, this](Operation& own) {
    if (ends_qemu) return own.ask([hardware = own.machine->hardware] { hardware->quit_if_empty(); }, last);
    if (has_crashed) leave_registry(*own.machine, Exit::kCrashed);
    if (own.machine->record.stage != Stage::kSending) return release(own);
    // Nobody would allow the migration's last step, for which QEMU pauses the VM.
    auto job = [hardware = own.machine->hardware] {
      hardware->cancel_sending();
      if (hardware->status().is_settled()) hardware->forbid_migration();
    };
    own.ask(std::move(job), release);
  };
  queue(named(name), first, std::move(done));
}

void Machines::leave(bool is_for_good) {
  for (const auto& [name, machine] : std::map(machines_)) {
    if (is_for_good || machine->record.stage == Stage::kHere) {
      remove(name, false, false, {});
    } else if (machine->record.stage == Stage::kExpected) {
      queue(machine, [this](Operation& own) {
        own.ask([hardware = own.machine->hardware] { return hardware->status().is_incoming(); },
                [this](Operation& same, bool is_incoming) {
                  if (!is_incoming) remove(same.machine->name(), false, false, {});
                });
      });
    }
  }
}

// If its processes count as dead, their peers learn from the channels of the bytes that were left unread.
void Machines::leave_registry(Machine& machine, Exit exit) {
  const bool has_died = exit != Exit::kStopped && machine.record.stage == Stage::kHere;
  stays_.end(machine, has_died);
  const Vm* const vm = with_.registry.find(machine.id);
  if (vm == nullptr) return;
  for (Party* party : vm->parties) party->has_died = has_died;
  with_.registry.remove(machine.name(), exit);
}

void Machines::forget(Machine& machine, Exit exit) {
  if (std::exchange(machine.is_forgotten, true)) return;
  leave_registry(machine, exit);
  // A partner's errand may still hold the hardware, and QEMU serves no other client meanwhile.
  if (machine.events.is_open()) shutdown(machine.events.native_handle(), SHUT_RDWR);
  machine.events.close();
  machine.next_look.cancel();
  machine.next_call.cancel();
  store(machine.name(), "");
  machines_.erase(std::string(machine.name()));
}

}  // namespace nearwire::agent::qemu
