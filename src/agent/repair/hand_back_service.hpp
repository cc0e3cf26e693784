#pragma once

#include <chrono>
#include <cstdint>
#include <filesystem>
#include <functional>
#include <map>
#include <memory>
#include <vector>

#include "agent/repair/guard.hpp"
#include "base/descriptor.hpp"
#include "base/jobs.hpp"
#include "protocol/wire/messages.hpp"

namespace nearwire::sockets {

// Serves wire::HandBack requests on threads of its own. Each VM has its own queue, so none can delay another.
//
// Only `await_idle` waits for those threads. They go on after the service is destroyed, and if the process
// ends first, the next agent finishes their work from its notes.
class HandBackService {
 public:
  static constexpr char kFolderName[] = "hand-backs";
  static constexpr size_t kLargestRequest = size_t{8} << 20;
  static constexpr size_t kThreadsPerVm = 8;
  static constexpr size_t kWaitingPerVm = 128;  // a request past this is refused with EAGAIN

  struct Request {
    wire::HandBack message;
    base::Descriptor connection;
    base::Descriptor socket;
    base::Descriptor memfd;
    std::shared_ptr<void> token{};                  // the caller's, which is kept as long as those are
    std::weak_ptr<const base::Descriptor> netns{};  // the VM's, for as long as it is registered
  };

  // Each gives no descriptor if there is no such thing. The second is called on the service's threads.
  using NamespaceFinder = std::function<std::shared_ptr<const base::Descriptor>(uint64_t cookie)>;
  using SocketFinder = std::function<base::Descriptor(int netns, uint64_t inode, uint64_t cookie)>;

  // Keeps a note of each hand-back under way in a folder inside `store`, which is in memory.
  explicit HandBackService(const std::filesystem::path& store);

  // Answers on the connection when the work is done or refused. Returns the descriptors of a request that it
  // refuses at once, because closing a guest's descriptor can block for as long as the guest likes.
  [[nodiscard]] std::vector<base::Descriptor> submit(Request request);

  // Sets about the hand-backs that an earlier agent died in the middle of, and the probes to which it had no
  // answer. Call it before the first `submit`.
  void take_over_notes(const NamespaceFinder& find_namespace, const SocketFinder& find_socket);

  void await_idle(std::chrono::milliseconds limit);

 private:
  struct Queues {
    base::JobQueue requests{kThreadsPerVm, base::JobQueue::Growth::kAtOnce};
    base::JobQueue probes{1};
    base::JobQueue closings{1};
    std::weak_ptr<Guard::Spares> spares;  // the requests and the closings own them
  };

  Queues& queues_of(uint64_t vm);

  std::filesystem::path notes_;
  std::filesystem::path probes_;
  std::map<uint64_t, Queues> queues_;  // by the cookie of the VM's namespace
};

}  // namespace nearwire::sockets
