#pragma once

#include <chrono>
#include <condition_variable>
#include <cstdint>
#include <deque>
#include <filesystem>
#include <functional>
#include <future>
#include <map>
#include <mutex>
#include <set>

#include "base/descriptor.hpp"

namespace nearwire::sockets {

// Serves wire::HandBack requests on threads of its own. Each VM has its own queue, so none can delay another.
class HandBackService {
 public:
  static constexpr size_t kLargestRequest = size_t{8} << 20;
  static constexpr size_t kThreadsPerVm = 8;
  static constexpr size_t kWaitingPerVm = 128;  // a request past this is refused with EAGAIN

  // Each gives no descriptor if there is no such thing. The second is called on the service's threads.
  using NamespaceFinder = std::function<base::Descriptor(uint64_t cookie)>;
  using SocketFinder = std::function<base::Descriptor(int netns, uint64_t inode, uint64_t cookie)>;

  // Keeps a note of each hand-back under way in a folder inside `state_folder`.
  explicit HandBackService(const std::filesystem::path& state_folder);
  // Finishes what was submitted.
  ~HandBackService();

  // Returns at once. Answers on `connection` when the work is done or refused.
  void submit(base::Descriptor connection, base::Descriptor socket, base::Descriptor memfd, int error = 0);

  // Sets about the hand-backs that an earlier agent died in the middle of, and returns at once. Call it
  // before the first `submit`.
  void take_over_notes(const NamespaceFinder& find_namespace, const SocketFinder& find_socket);

  void await_idle(std::chrono::milliseconds limit);

 private:
  struct Request {
    base::Descriptor connection;
    base::Descriptor socket;
    base::Descriptor memfd;
    int error;
  };
  using Job = std::packaged_task<void()>;
  struct Queue {
    std::deque<Job> waiting;
    size_t threads = 0;
  };

  class Exclusive;

  void enqueue(uint64_t vm, Job job);  // with the mutex
  void work(uint64_t vm);
  void serve(uint64_t vm, Request request);
  void finish(const std::filesystem::path& file, int netns, const SocketFinder& find_socket);

  std::filesystem::path notes_;
  std::mutex mutex_;
  std::condition_variable idle_;
  std::condition_variable socket_is_free_;
  std::set<uint64_t> busy_sockets_;   // by cookie
  std::map<uint64_t, Queue> queues_;  // by the namespace's cookie
};

}  // namespace nearwire::sockets
