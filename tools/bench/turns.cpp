#include "bench/turns.hpp"

#include <sys/socket.h>
#include <sys/wait.h>
#include <unistd.h>

#include <list>
#include <random>

#include "base/descriptor.hpp"
#include "base/error.hpp"
#include "base/passing.hpp"

namespace nearwire::bench {
namespace {

using Json = nlohmann::ordered_json;

// In a job's process, its socket to the parent. The parent sends null to begin a turn. The job answers with
// null, or after its last turn with its result or its error.
int to_parent = -1;

void tell(int socket, const Json& message) {
  const std::string text = message.dump(-1, ' ', false, Json::error_handler_t::replace);
  base::check(send(socket, text.data(), text.size(), MSG_NOSIGNAL), "passing on a turn");
}

Json hear(int socket) {
  std::string text(1 << 17, 0);
  std::vector<base::Descriptor> none;
  const ssize_t size = base::check(
      base::receive_message(socket, std::as_writable_bytes(std::span(text)), none), "waiting for a turn");
  if (size == 0) base::fail("a process that was taking turns has ended");
  return Json::parse(text.begin(), text.begin() + size);
}

[[noreturn]] void be_child(const Job& job) {
  Json last;
  try {
    hear(to_parent);
    last["result"] = job();
  } catch (const std::exception& error) {
    last["error"] = error.what();
  }
  try {
    tell(to_parent, last);
  } catch (const std::exception&) {
    _exit(1);
  }
  _exit(0);
}

// A child whose socket closes fails in `end_turn`, and takes its lab down.
struct Child {
  size_t job;
  base::Descriptor socket;
  pid_t pid;

  Child(size_t its_job, base::Descriptor its_socket, pid_t its_pid)
      : job(its_job), socket(std::move(its_socket)), pid(its_pid) {}
  Child(const Child&) = delete;
  Child& operator=(const Child&) = delete;
  ~Child() {
    shutdown(socket.get(), SHUT_RDWR);
    waitpid(pid, nullptr, 0);
  }
};

}  // namespace

std::vector<Json> take_turns(const std::vector<Job>& jobs, uint64_t seed) {
  std::list<Child> children;
  std::vector<const Child*> order;
  for (size_t index = 0; index < jobs.size(); ++index) {
    int ends[2];
    base::check(socketpair(AF_UNIX, SOCK_SEQPACKET | SOCK_CLOEXEC, 0, ends), "socketpair");
    base::Descriptor own(ends[0]);
    const base::Descriptor childs(ends[1]);
    const pid_t pid = base::check(fork(), "fork");
    if (pid == 0) {
      own.reset();
      to_parent = childs.get();
      be_child(jobs[index]);
    }
    order.push_back(&children.emplace_back(index, std::move(own), pid));
  }
  std::vector<Json> results(jobs.size());
  for (std::mt19937_64 random(seed); !order.empty();) {
    std::ranges::shuffle(order, random);
    std::erase_if(order, [&](const Child* child) {
      tell(child->socket.get(), nullptr);
      const Json answer = hear(child->socket.get());
      if (answer.contains("error")) base::fail("{}", answer["error"].get<std::string>());
      if (answer.contains("result")) results[child->job] = answer["result"];
      return !answer.is_null();
    });
  }
  return results;
}

void end_turn() {
  tell(to_parent, nullptr);
  hear(to_parent);
}

}  // namespace nearwire::bench
