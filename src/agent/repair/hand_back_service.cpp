#include "agent/repair/hand_back_service.hpp"

#include <fcntl.h>
#include <netinet/in.h>
#include <poll.h>
#include <sys/stat.h>

#include <condition_variable>
#include <deque>
#include <future>
#include <map>
#include <mutex>
#include <optional>
#include <thread>

#include "agent/repair/exclusive.hpp"
#include "agent/repair/hand_back.hpp"
#include "agent/repair/note.hpp"
#include "agent/repair/spare_folder.hpp"
#include "base/log.hpp"
#include "base/standstill.hpp"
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

void serve(uint64_t vm, HandBackService::Request& request,
           const std::function<std::filesystem::path()>& notes) {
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
    exclusive.emplace(get_option<uint64_t>(socket, SOL_SOCKET, SO_COOKIE));
    if (has_hung_up(request.connection)) return;
    if (request.message.error == wire::HandBack::kGrowFile) {
      base::check(ftruncate(memfd, HandBackService::kLargestRequest), "cannot make room for the bytes");
      return reply(0);
    }
    const auto is_wanted = [&] {
      if (request.message.number == wire::HandBack::kUnmarked) return !has_hung_up(request.connection);
      return has_mark(socket, wire::kWantedMark, request.message.number);
    };
    hand_back(socket, content_of(memfd), request.message.error, {notes(), is_wanted, [&] { reply(0); }});
  } catch (const std::exception& error) {
    log::warning("hand_back_failed", {{"error", error.what()}});
    const auto* system = dynamic_cast<const std::system_error*>(&error);
    reply(system != nullptr ? system->code().value() : EINVAL);
  }
}

// With no namespace, the file is no note or its VM has gone, and it is only removed.
void finish(const std::filesystem::path& path, const base::Descriptor& netns,
            const HandBackService::SocketFinder& find_socket) try {
  NoteFile file(path);
  if (!netns) return;
  Note note = NoteFile::read(path);
  std::optional<Exclusive> exclusive(std::in_place, note.cookie);
  base::Descriptor socket = find_socket(netns.get(), note.inode, note.cookie);
  log::info("hand_back_taken_over", {{"local", note.image.flow.local.text()},
                                     {"remote", note.image.flow.remote.text()},
                                     {"is_held", static_cast<bool>(socket)}});
  take_over(note, file, netns.get(), socket.get(), [&] {
    socket.reset();
    exclusive.reset();
  });
} catch (const std::exception& error) {
  log::warning("hand_back_failed", {{"note", path}, {"error", error.what()}});
}

std::vector<std::filesystem::path> files_in(const std::filesystem::path& folder) {
  std::error_code no_folder;
  return {std::filesystem::directory_iterator(folder, no_folder), {}};
}

}  // namespace

// A note matters only if the agent dies, so a disk that has stalled must not hold up a hand-back.
class HandBackService::Folder {
 public:
  explicit Folder(std::filesystem::path path) : path_(std::move(path)) {}

  // The spare one while the disk has stalled.
  std::filesystem::path for_next_note() {
    const std::lock_guard lock(mutex_);
    if (trial_.valid() && !base::is_ready(trial_)) return spare_folder();
    trial_ = base::try_without_stalling([file = path_ / "trial"] {
      std::error_code left_to_the_note;
      create_directories(file.parent_path(), left_to_the_note);
      const base::Descriptor made(creat(file.c_str(), 0600));
      unlink(file.c_str());
    });
    return base::is_ready(trial_) ? path_ : spare_folder();
  }

 private:
  std::filesystem::path path_;
  std::mutex mutex_;
  std::future<void> trial_;
};

// The jobs that wait, by the cookie of their VM's namespace. The mutex is never held while a job runs or
// goes.
class HandBackService::Queues : public std::enable_shared_from_this<Queues> {
 public:
  // Calls `make_job` only if the job can be queued.
  template <typename MakeJob>
  bool add(uint64_t vm, size_t most_waiting, MakeJob make_job) {
    const std::lock_guard lock(mutex_);
    Queue& queue = queues_[vm];
    if (queue.waiting.size() >= most_waiting) return false;
    try {
      if (queue.threads < kThreadsPerVm) {
        std::thread(&Queues::work, shared_from_this(), vm).detach();
        ++queue.threads;
      }
    } catch (const std::system_error&) {
      if (queue.threads == 0) {
        queues_.erase(vm);
        return false;
      }
    }
    queue.waiting.emplace_back(make_job());
    return true;
  }

  void await_idle(std::chrono::milliseconds limit) {
    std::unique_lock lock(mutex_);
    idle_.wait_for(lock, limit, [this] { return queues_.empty(); });
  }

 private:
  using Job = std::packaged_task<void()>;
  struct Queue {
    std::deque<Job> waiting;
    size_t threads = 0;
  };

  void work(uint64_t vm) {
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

  std::mutex mutex_;
  std::condition_variable idle_;
  std::map<uint64_t, Queue> queues_;
};

HandBackService::HandBackService(const std::filesystem::path& state_folder)
    : notes_(state_folder / "hand-backs"),
      folder_(std::make_shared<Folder>(notes_)),
      queues_(std::make_shared<Queues>()) {}

std::vector<base::Descriptor> HandBackService::submit(Request request) {
  const uint64_t vm = namespace_of(request.connection.get());
  const auto make_job = [&] {
    // A new note must not be taken for an earlier agent's.
    return [vm, request = std::move(request), folder = old_notes_.valid() ? nullptr : folder_]() mutable {
      serve(vm, request, [&] { return folder != nullptr ? folder->for_next_note() : spare_folder(); });
    };
  };
  std::vector<base::Descriptor> refused;
  if (queues_->add(vm, kWaitingPerVm, make_job)) return refused;
  answer(request.connection, EAGAIN);
  for (base::Descriptor* each : {&request.connection, &request.socket, &request.memfd})
    refused.push_back(std::move(*each));
  return refused;
}

void HandBackService::take_over_notes(NamespaceFinder find_namespace, SocketFinder find_socket) {
  find_namespace_ = std::move(find_namespace);
  find_socket_ = std::move(find_socket);
  take_over_each(files_in(spare_folder()));
  old_notes_ = base::try_without_stalling([folder = notes_] { return files_in(folder); });
  act_on_notes();
}

void HandBackService::act_on_notes() {
  if (base::is_ready(old_notes_)) take_over_each(old_notes_.get());
}

void HandBackService::take_over_each(const std::vector<std::filesystem::path>& files) {
  for (const auto& path : files) {
    const uint64_t vm = NoteFile::vm_of(path);
    base::Descriptor netns = vm != 0 ? find_namespace_(vm) : base::Descriptor();
    queues_->add(vm, SIZE_MAX, [&] {
      return
          [path, netns = std::move(netns), find_socket = find_socket_] { finish(path, netns, find_socket); };
    });
  }
}

void HandBackService::await_idle(std::chrono::milliseconds limit) {
  queues_->await_idle(limit);
}

}  // namespace nearwire::sockets
