#include "agent/local/prober.hpp"

#include "agent/local/loans.hpp"
#include "agent/local/site.hpp"
#include "sockets/window_probe.hpp"

namespace nearwire::agent {
namespace {

constexpr std::chrono::milliseconds kBetweenTries{100};

}  // namespace

struct Prober::Task {
  struct Sender {
    SlotEnd end;
    sockets::WindowProbe probe{};
  };

  to_local::Probe message;
  std::shared_ptr<const Process> process;
  base::JobQueue errands;
  std::vector<Sender> unanswered{};
  std::optional<Clock::time_point> deadline{};  // from the first try, so a busy agent is no less patient
};

void Prober::probe(const Session& session, to_local::Probe message) {
  auto task =
      std::make_shared<Task>(Task{std::move(message), session.shared_process(), session.site().errands});
  for (const SlotEnd& end : task->message.senders) task->unanswered.push_back({end});
  start(std::move(task));
}

void Prober::start(std::shared_ptr<Task> task) {
  const base::JobQueue errands = task->errands;
  errands.add_by_way_of(sweep_, [this, task = std::move(task)]() mutable { run(std::move(task)); });
}

// A socket that is not to be had counts as silent, or its process could keep its rings by hiding it.
void Prober::run(std::shared_ptr<Task> task) {
  const Clock::time_point now = Clock::now();
  if (!task->deadline) task->deadline = now + std::chrono::milliseconds(task->message.patience_ms);
  const bool are_answers_owed =
      now >= *task->deadline + sockets::WindowProbe::kBetweenAnswers ||
      std::ranges::all_of(task->unanswered, [](const auto& each) { return each.probe.is_answer_owed(); });
  const bool is_sealed = (task->message.slots.memory().header.state.load() & channel::Header::kSealed) != 0;
  if (!is_sealed) {
    const Lender lender(*task->process);
    std::erase_if(task->unanswered, [&](Task::Sender& sender) {
      bool is_answered = false;
      with_loan_if_undisturbed(lender, sender.end,
                               [&](int socket) { is_answered = sender.probe.ask(socket); });
      return is_answered;
    });
  }
  if (task->unanswered.empty()) return;
  if (is_sealed || (now >= *task->deadline && are_answers_owed)) {
    to_broker::Unanswered verdict{task->message.session, task->message.channel, {}};
    for (const Task::Sender& sender : task->unanswered) verdict.cookies.push_back(sender.end.cookie);
    task.reset();  // the broker must find this errand over
    return asio::post(loop_, [this, verdict = std::move(verdict)] { broker_(verdict); });
  }
  const auto timer = std::make_shared<asio::steady_timer>(loop_, now + kBetweenTries);
  timer->async_wait(
      [this, timer, task = std::move(task)](std::error_code) mutable { start(std::move(task)); });
}

}  // namespace nearwire::agent
