#include "sockets/hand_back_service.hpp"

#include <fcntl.h>
#include <netinet/in.h>
#include <poll.h>
#include <sys/stat.h>

#include <optional>
#include <sstream>
#include <thread>

#include "base/files.hpp"
#include "base/log.hpp"
#include "base/netns.hpp"
#include "sockets/diag.hpp"
#include "sockets/hand_back.hpp"
#include "sockets/options.hpp"
#include "sockets/repair.hpp"
#include "sockets/segment.hpp"
#include "wire/messages.hpp"
#include "wire/positions.hpp"

namespace nearwire::sockets {
namespace {

uint64_t namespace_of(int socket) {
  return get_option<uint64_t>(socket, SOL_SOCKET, SO_NETNS_COOKIE);
}

std::string note_prefix(uint64_t vm) {
  return fmt::format("v1-{}-", vm);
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

struct stat inode_of(int socket) {
  struct stat inode {};
  base::check(fstat(socket, &inode), "cannot examine the socket");
  return inode;
}

void set_stamp(int socket, long stamp) {
  const timespec times[] = {{inode_of(socket).st_atim.tv_sec, stamp}, {0, UTIME_OMIT}};
  base::check(futimens(socket, times), "cannot stamp the socket");
}

}  // namespace

// One request for a socket at a time, so that any answer means that those before it are over.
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
    : notes_(state_folder / "hand-backs") {
  std::filesystem::create_directories(notes_);
}

HandBackService::~HandBackService() {
  std::unique_lock lock(mutex_);
  idle_.wait(lock, [this] { return queues_.empty(); });
}

void HandBackService::submit(base::Descriptor connection, base::Descriptor socket, base::Descriptor memfd,
                             int error) {
  const uint64_t vm = namespace_of(connection.get());
  const std::lock_guard lock(mutex_);
  Queue& queue = queues_[vm];
  if (queue.waiting.size() == kWaitingPerVm) return answer(connection, EAGAIN);
  if (queue.threads < kThreadsPerVm) {
    std::thread(&HandBackService::work, this, vm).detach();
    ++queue.threads;
  }
  queue.waiting.push_back({std::move(connection), std::move(socket), std::move(memfd), error});
}

void HandBackService::work(uint64_t vm) {
  std::unique_lock lock(mutex_);
  Queue& queue = queues_.at(vm);
  while (!queue.waiting.empty()) {
    Request request = std::move(queue.waiting.front());
    queue.waiting.pop_front();
    lock.unlock();
    serve(vm, std::move(request));
    lock.lock();
  }
  if (--queue.threads == 0) queues_.erase(vm);
  idle_.notify_all();
}

void HandBackService::serve(uint64_t vm, Request request) {
  std::optional<Exclusive> exclusive;
  std::filesystem::path note;
  const auto finish = [&](int error) {
    unlink(note.c_str());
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
    const auto cookie = get_option<uint64_t>(socket, SOL_SOCKET, SO_COOKIE);
    exclusive.emplace(*this, cookie);
    if (has_hung_up(request.connection)) return;
    if (request.error == wire::HandBack::kGrowFile) {
      base::check(ftruncate(memfd, kLargestRequest), "cannot make room for the bytes");
      return finish(0);
    }
    const std::string bytes = content_of(memfd);
    const Flow flow = flow_of(socket);
    note = notes_ / (note_prefix(vm) + std::to_string(cookie));
    base::replace_file(note, fmt::format("{} {} {}\n", flow.local.text(), flow.remote.text(), cookie));
    const long stamp = wire::hand_back_stamp(inode_of(socket));
    set_stamp(socket, wire::stamp_after(stamp, 1));
    if (has_hung_up(request.connection)) return set_stamp(socket, stamp), finish(ECANCELED);
    lseek(memfd, 0, SEEK_END);  // tells the guest, should this process die, that the socket may be in pieces
    hand_back(socket, bytes, request.error, [&] {
      set_stamp(socket, wire::stamp_after(stamp, 2));
      finish(0);
    });
  } catch (const std::exception& error) {
    log::warning("hand_back_failed", {{"error", error.what()}});
    const auto* system = dynamic_cast<const std::system_error*>(&error);
    finish(system != nullptr ? system->code().value() : EINVAL);
  }
}

void HandBackService::reset_interrupted(int netns) const {
  if (std::filesystem::is_empty(notes_)) return;
  const base::NetnsVisit visit(netns);
  const base::Descriptor any(
      base::check(socket(AF_UNIX, SOCK_DGRAM | SOCK_CLOEXEC, 0), "cannot open a socket"));
  const std::string prefix = note_prefix(namespace_of(any.get()));
  for (const auto& note : std::filesystem::directory_iterator(notes_)) {
    if (!note.path().filename().native().starts_with(prefix)) continue;
    try {
      std::string local;
      std::string remote;
      uint64_t cookie = 0;
      std::istringstream(base::read_file(note)) >> local >> remote >> cookie;
      const Flow flow{Endpoint::parse(local), Endpoint::parse(remote)};
      Diag diag;
      if (const auto socket = diag.find(flow, cookie)) diag.destroy(*socket);
      Injector(flow.local.address.family()).challenge(flow);
    } catch (const std::exception& error) {
      log::warning("interrupted_hand_back_not_reset", {{"note", note.path()}, {"error", error.what()}});
    }
    std::filesystem::remove(note);
  }
}

}  // namespace nearwire::sockets
