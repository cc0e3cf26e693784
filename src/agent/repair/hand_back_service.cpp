#include "agent/repair/hand_back_service.hpp"

#include <fcntl.h>
#include <netinet/in.h>
#include <poll.h>
#include <sys/stat.h>

#include <optional>
#include <thread>

#include "agent/repair/hand_back.hpp"
#include "agent/repair/note.hpp"
#include "base/log.hpp"
#include "protocol/wire/messages.hpp"
#include "sockets/options.hpp"

namespace nearwire::sockets {
namespace {

uint64_t namespace_of(int socket) {
  return get_option<uint64_t>(socket, SOL_SOCKET, SO_NETNS_COOKIE);
}

void answer(const base::Descriptor& connection, int error) {
  const wire::HandedBack message{.error = error};
  send(connection.get(), &message, sizeof message, MSG_DONTWAIT | MSG_NOSIGNAL);
}

// Only memory has seals. Using any other kind of file could block for ever.
void require_memfd(int file) {
  base::check(fcntl(file, F_GET_SEALS), "the bytes are not in a memfd");
}

std::string content_of(int memfd) {
  struct stat file {};
  base::check(fstat(memfd, &file), "cannot measure the bytes");
  const size_t size = file.st_size;
  if (size > HandBackService::kLargestRequest) {
    errno = EMSGSIZE;
    base::fail_errno("{} bytes are more than the limit of {}", size, HandBackService::kLargestRequest);
  }
  std::string bytes(size, '\0');
  if (pread(memfd, bytes.data(), size, 0) != static_cast<ssize_t>(size)) base::fail("cannot read the bytes");
  return bytes;
}

bool has_hung_up(const base::Descriptor& connection) {
  pollfd entry{connection.get(), 0, 0};
  return poll(&entry, 1, 0) > 0;
}

}  // namespace

// One request for a socket at a time.
class HandBackService::Exclusive {
 public:
  Exclusive(HandBackService& service, uint64_t cookie) : service_(service), cookie_(cookie) {
    std::unique_lock lock(service_.mutex_);
    service_.socket_is_free_.wait(lock, [this] { return service_.busy_sockets_.insert(cookie_).second; });
  }
  ~Exclusive() {
    const std::lock_guard lock(service_.mutex_);
    service_.busy_sockets_.erase(cookie_);
    service_.socket_is_free_.notify_all();
  }
  Exclusive(const Exclusive&) = delete;
  Exclusive& operator=(const Exclusive&) = delete;

 private:
  HandBackService& service_;
  uint64_t cookie_;
};

HandBackService::HandBackService(const std::filesystem::path& state_folder)
    : notes_(state_folder / "hand-backs") {}

HandBackService::~HandBackService() {
  std::unique_lock lock(mutex_);
  idle_.wait(lock, [this] { return queues_.empty(); });
}

void HandBackService::submit(base::Descriptor connection, base::Descriptor socket, base::Descriptor memfd,
                             int error) {
  const uint64_t vm = namespace_of(connection.get());
  const std::lock_guard lock(mutex_);
  if (queues_[vm].waiting.size() >= kWaitingPerVm) return answer(connection, EAGAIN);
  Request request{std::move(connection), std::move(socket), std::move(memfd), error};
  enqueue(vm, Job([this, vm, request = std::move(request)]() mutable { serve(vm, std::move(request)); }));
}

void HandBackService::take_over_notes(const NamespaceFinder& find_namespace,
                                      const SocketFinder& find_socket) {
  std::error_code no_folder;
  const std::lock_guard lock(mutex_);
  const std::vector<std::filesystem::path> files(std::filesystem::directory_iterator(notes_, no_folder), {});
  for (const auto& file : files) {
    const uint64_t vm = Note::vm_of(file);
    if (base::Descriptor netns = vm != 0 ? find_namespace(vm) : base::Descriptor()) {
      enqueue(vm, Job([=, this, netns = std::move(netns)] { finish(file, netns.get(), find_socket); }));
    } else {
      unlink(file.c_str());
    }
  }
}

void HandBackService::await_idle(std::chrono::milliseconds limit) {
  std::unique_lock lock(mutex_);
  idle_.wait_for(lock, limit, [this] { return queues_.empty(); });
}

void HandBackService::enqueue(uint64_t vm, Job job) {
  Queue& queue = queues_[vm];
  if (queue.threads < kThreadsPerVm) {
    std::thread(&HandBackService::work, this, vm).detach();
    ++queue.threads;
  }
  queue.waiting.push_back(std::move(job));
}

void HandBackService::work(uint64_t vm) {
  std::unique_lock lock(mutex_);
  Queue& queue = queues_.at(vm);
  while (!queue.waiting.empty()) {
    Job job = std::move(queue.waiting.front());
    queue.waiting.pop_front();
    lock.unlock();
    std::exchange(job, {})();
    lock.lock();
  }
  if (--queue.threads == 0) queues_.erase(vm);
  idle_.notify_all();
}

void HandBackService::serve(uint64_t vm, Request request) {
  std::optional<Exclusive> exclusive;
  const auto reply = [&](int error) {
    exclusive.reset();
    request.socket.reset();  // or it would outlive the guest's own close
    answer(request.connection, error);
  };
  try {
    const int socket = request.socket.get();
    if (get_option(socket, SOL_SOCKET, SO_PROTOCOL) != IPPROTO_TCP ||
        get_option(socket, SOL_SOCKET, SO_TYPE) != SOCK_STREAM || namespace_of(socket) != vm) {
      base::fail("the descriptor is not a TCP socket of the calling VM");
    }
    const int memfd = request.memfd.get();
    require_memfd(memfd);
    exclusive.emplace(*this, get_option<uint64_t>(socket, SOL_SOCKET, SO_COOKIE));
    if (has_hung_up(request.connection)) return;
    if (request.error == wire::HandBack::kGrowFile) {
      base::check(ftruncate(memfd, kLargestRequest), "cannot make room for the bytes");
      return reply(0);
    }
    hand_back(socket, content_of(memfd), request.error,
              {notes_, [&] { return !has_hung_up(request.connection); }, [&] { reply(0); }});
  } catch (const std::exception& error) {
    log::warning("hand_back_failed", {{"error", error.what()}});
    const auto* system = dynamic_cast<const std::system_error*>(&error);
    reply(system != nullptr ? system->code().value() : EINVAL);
  }
}

void HandBackService::finish(const std::filesystem::path& file, int netns,
                             const SocketFinder& find_socket) try {
  Note note = Note::load(file);
  std::optional<Exclusive> exclusive(std::in_place, *this, note.cookie);
  base::Descriptor socket = find_socket(netns, note.inode, note.cookie);
  log::info("hand_back_taken_over", {{"local", note.image.flow.local.text()},
                                     {"remote", note.image.flow.remote.text()},
                                     {"is_held", static_cast<bool>(socket)}});
  take_over(note, netns, socket.get(), [&] {
    socket.reset();
    exclusive.reset();
  });
} catch (const std::exception& error) {
  log::warning("hand_back_failed", {{"note", file}, {"error", error.what()}});
  unlink(file.c_str());
}

}  // namespace nearwire::sockets
