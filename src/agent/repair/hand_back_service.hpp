#pragma once

#include <chrono>
#include <cstdint>
#include <filesystem>
#include <functional>
#include <future>
#include <memory>
#include <vector>

#include "base/descriptor.hpp"
#include "protocol/wire/messages.hpp"

namespace nearwire::sockets {

// Serves wire::HandBack requests on threads of its own. Each VM has its own queue, so none can delay another.
//
// Only `await_idle` waits for those threads. They go on after the service is destroyed, and if the process
// ends first, the next agent finishes their work from its notes.
class HandBackService {
 public:
  static constexpr size_t kLargestRequest = size_t{8} << 20;
  static constexpr size_t kThreadsPerVm = 8;
  static constexpr size_t kWaitingPerVm = 128;  // a request past this is refused with EAGAIN

  struct Request {
    wire::HandBack message;
    base::Descriptor connection;
    base::Descriptor socket;
    base::Descriptor memfd;
    std::shared_ptr<void> token{};  // the caller's, which is kept as long as those are
  };

  // Each gives no descriptor if there is no such thing. The second is called on the service's threads.
  using NamespaceFinder = std::function<base::Descriptor(uint64_t cookie)>;
  using SocketFinder = std::function<base::Descriptor(int netns, uint64_t inode, uint64_t cookie)>;

  // Keeps a note of each hand-back under way in a folder inside `state_folder`.
  explicit HandBackService(const std::filesystem::path& state_folder);

  // Answers on the connection when the work is done or refused. Returns the descriptors of a request that it
  // refuses at once, because closing a guest's descriptor can block for as long as the guest likes.
  [[nodiscard]] std::vector<base::Descriptor> submit(Request request);

  // Sets about the hand-backs that an earlier agent died in the middle of. Call it before the first `submit`.
  // If the disk has stalled, new notes go to the spare folder until a later `act_on_notes` finds it working.
  void take_over_notes(NamespaceFinder find_namespace, SocketFinder find_socket);
  void act_on_notes();

  void await_idle(std::chrono::milliseconds limit);

 private:
  class Folder;
  class Queues;

  void take_over_each(const std::vector<std::filesystem::path>& files);

  std::filesystem::path notes_;
  std::shared_ptr<Folder> folder_;
  std::shared_ptr<Queues> queues_;
  // The earlier agent's notes until they are acted on, and what that needs.
  std::future<std::vector<std::filesystem::path>> old_notes_;
  NamespaceFinder find_namespace_;
  SocketFinder find_socket_;
};

}  // namespace nearwire::sockets
