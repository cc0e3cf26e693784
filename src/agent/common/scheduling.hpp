// How work done for one VM is kept from delaying the others.
#pragma once

#include <asio/io_context.hpp>
#include <asio/steady_timer.hpp>
#include <chrono>
#include <deque>
#include <functional>
#include <memory>

namespace nearwire::agent {

using Clock = std::chrono::steady_clock;

// The CPU time of the calling thread.
Clock::duration cpu_time();

// Lets the agent's thread finish its present handler ahead of all ordinary threads, where the kernel allows.
void hurry(asio::io_context& loop);

// Lets some work take `burst` of time at once, and 1/`divisor` of all time in the long run.
class Allowance {
 public:
  Allowance(Clock::duration burst, int divisor) : burst_(burst), divisor_(divisor) {}

  // Records work that has just ended.
  void spend(Clock::duration work) { repaid_ = std::max(repaid_, Clock::now() - work) + work * divisor_; }
  [[nodiscard]] Clock::time_point next_start() const { return repaid_ - burst_ * divisor_; }

 private:
  Clock::duration burst_;
  int divisor_;
  Clock::time_point repaid_;
};

// The VMs that wait for the agent's thread. Each pass of the loop has time for one full turn or a few short
// ones, so a command does not wait for everyone's.
class Rota {
 public:
  // Hears how long each turn took once it was next, and how late any other work for a VM was.
  using Delayed = std::function<void(Clock::duration)>;

  Rota(asio::io_context& loop, Delayed delayed) : loop_(loop), delayed_(std::move(delayed)) {}

  void join(std::function<void()> turn);
  [[nodiscard]] asio::io_context& loop() const { return loop_; }

 private:
  void serve_next();

  asio::io_context& loop_;
  Delayed delayed_;
  std::deque<std::function<void()>> waiting_;  // the first is posted or running
};

// One VM's queue of short tasks on the agent's thread. VMs take turns, however many tasks each has.
class Turns : public std::enable_shared_from_this<Turns> {
 public:
  explicit Turns(Rota& rota) : rota_(rota), timer_(rota.loop()) {}

  void add(std::function<void()> task);
  [[nodiscard]] Rota& rota() const { return rota_; }

 private:
  void schedule();
  void take_turn();

  Rota& rota_;
  std::deque<std::function<void()>> tasks_;
  bool scheduled_ = false;
  Allowance allowance_{std::chrono::seconds(1), 2};
  asio::steady_timer timer_;
};

}  // namespace nearwire::agent
