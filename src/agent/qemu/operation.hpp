#pragma once

#include "agent/qemu/machine.hpp"
#include "base/error.hpp"

namespace nearwire::agent::qemu {

// Some steps that change one machine, with waits for QEMU between them. It lasts while any step holds it, and
// the machine's next begins only then. A step that throws ends it.
struct Operation : std::enable_shared_from_this<Operation> {
  // Is called with an empty text, or with what has gone wrong.
  using Done = std::function<void(const std::string& error)>;

  Operation(asio::io_context& loop, std::shared_ptr<Machine> subject)
      : machine(std::move(subject)), end(loop) {}

  static void queue(asio::io_context& loop, const std::shared_ptr<Machine>& machine,
                    const std::function<void(Operation&)>& first, Done done) {
    const auto operation = std::make_shared<Operation>(loop, machine);
    operation->end.then([error = operation->error, done = std::move(done)] { done(*error); });
    const auto earlier = std::exchange(machine->last_operation, operation).lock();
    earlier ? earlier->end.then(operation->step(first)) : operation->step(first)();
  }

  // A handler that calls `next` with the operation and its own arguments.
  template <typename Next>
  struct Step {
    template <typename... Arguments>
    void operator()(Arguments... arguments) const try {
      if (own->machine->is_forgotten)
        base::fail("{} has been removed, or its QEMU has ended", own->machine->name());
      next(*own, std::move(arguments)...);
    } catch (const std::exception& failure) {
      *own->error = failure.what();
    }

    std::shared_ptr<Operation> own;
    Next next;
  };
  template <typename Next>
  Step<Next> step(Next next) {
    return {shared_from_this(), std::move(next)};
  }

  // Runs `job` on the machine's errands, and then `next` with its result.
  template <typename Job, typename Next>
  void ask(Job job, Next next) {
    machine->errands.add(std::move(job), step([next = std::move(next)](auto& own, auto result) {
                           if constexpr (std::is_void_v<decltype(result.get())>) {
                             result.get();
                             next(own);
                           } else {
                             next(own, result.get());
                           }
                         }));
  }

  std::shared_ptr<Machine> machine;
  Barrier end;
  std::shared_ptr<std::string> error = std::make_shared<std::string>();
};

}  // namespace nearwire::agent::qemu
