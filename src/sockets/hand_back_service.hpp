#pragma once

#include <condition_variable>
#include <cstdint>
#include <deque>
#include <filesystem>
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

  // Keeps a note of each hand-back under way in a folder inside `state_folder`.
  explicit HandBackService(const std::filesystem::path& state_folder);
  // Finishes what was submitted.
  ~HandBackService();

  // Returns at once. Answers on `connection` when the work is done or refused.
  void submit(base::Descriptor connection, base::Descriptor socket, base::Descriptor memfd, int error = 0);

  // Resets the connections in a VM that an earlier agent died in the middle of. Their own ends have been
  // reset by the guest, but a socket that was taken apart cannot tell its peer.
  void reset_interrupted(int netns) const;

 private:
  struct Request {
    base::Descriptor connection;
    base::Descriptor socket;
    base::Descriptor memfd;
    int error;
  };
  struct Queue {
    std::deque<Request> waiting;
    size_t threads = 0;
  };

  class Exclusive;

  void work(uint64_t vm);
  void serve(uint64_t vm, Request request);

  std::filesystem::path notes_;
  std::mutex mutex_;
  std::condition_variable idle_;
  std::condition_variable socket_is_free_;
  std::set<uint64_t> busy_sockets_;   // by cookie
  std::map<uint64_t, Queue> queues_;  // by the namespace's cookie
};

}  // namespace nearwire::sockets
