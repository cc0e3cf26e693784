#include "agent/repair/hand_back_service.hpp"

#include <fcntl.h>
#include <netinet/in.h>
#include <poll.h>
#include <sys/stat.h>

#include <algorithm>
#include <optional>
#include <thread>

#include "agent/repair/exclusive.hpp"
#include "agent/repair/hand_back.hpp"
#include "agent/repair/note.hpp"
#include "agent/repair/probe.hpp"
#include "agent/repair/spare_folder.hpp"
#include "base/log.hpp"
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

struct Prober {
  base::JobQueue queue;
  std::filesystem::path folder;
  std::weak_ptr<const base::Descriptor> netns;

  void operator()(const Probe& probe) const { keep_probing(queue, probe, probe.store(folder), netns); }
};

void serve(uint64_t vm, HandBackService::Request& request, const std::filesystem::path& notes,
           const Prober& unanswered, Guard::Spares& spares) {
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
    hand_back(socket, content_of(memfd), request.message.error,
              {notes, is_wanted, [&] { reply(0); }, std::cref(unanswered), &spares});
  } catch (const std::exception& error) {
    log::warning("hand_back_failed", {{"error", error.what()}});
    const auto* system = dynamic_cast<const std::system_error*>(&error);
    reply(system != nullptr ? system->code().value() : EINVAL);
  }
}

// A program that hands back socket after socket would otherwise wait for a closing each time. The time is
// short, since the spares keep their namespace alive.
void keep_for_next(const base::JobQueue& closings, std::shared_ptr<Guard::Spares> spares) {
  constexpr std::chrono::milliseconds kKept{20};
  closings.add([spares = std::move(spares), end = std::chrono::steady_clock::now() + kKept] {
    std::this_thread::sleep_until(end);
  });
}

// With no namespace, the file is no note or its VM has gone, and it is only removed.
void finish(const std::filesystem::path& path, const base::Descriptor* netns,
            const HandBackService::SocketFinder& find_socket, const Prober& unanswered) try {
  NoteFile file(path);
  if (!netns) return;
  Note note = NoteFile::read(path);
  std::optional<Exclusive> exclusive(std::in_place, note.cookie);
  base::Descriptor socket = find_socket(netns->get(), note.inode, note.cookie);
  log::info("hand_back_taken_over", {{"local", note.image.flow.local.text()},
                                     {"remote", note.image.flow.remote.text()},
                                     {"is_held", static_cast<bool>(socket)}});
  const auto done = [&] {
    socket.reset();
    exclusive.reset();
  };
  take_over(note, file, netns->get(), socket.get(), {.done = done, .unanswered = std::cref(unanswered)});
} catch (const std::exception& error) {
  log::warning("hand_back_failed", {{"note", path}, {"error", error.what()}});
}

std::vector<std::filesystem::path> files_in(const std::filesystem::path& folder) {
  std::error_code no_folder;
  return {std::filesystem::directory_iterator(folder, no_folder), {}};
}

}  // namespace

HandBackService::HandBackService(const std::filesystem::path& store)
    : notes_(store / kFolderName), probes_(store / "probes") {}

HandBackService::Queues& HandBackService::queues_of(uint64_t vm) {
  std::erase_if(queues_, [](const auto& entry) {
    const Queues& queues = entry.second;
    return queues.requests.await_idle({}) && queues.probes.await_idle({}) && queues.closings.await_idle({});
  });
  return queues_[vm];
}

std::vector<base::Descriptor> HandBackService::submit(Request request) {
  const uint64_t vm = namespace_of(request.connection.get());
  std::vector<base::Descriptor> refused;
  if (Queues& queues = queues_of(vm); queues.requests.waiting() < kWaitingPerVm) {
    const Prober prober{queues.probes, probes_, request.netns};
    auto spares = queues.spares.lock();
    if (!spares) queues.spares = spares = std::make_shared<Guard::Spares>();
    queues.requests.add([vm, request = std::move(request), notes = notes_, prober, spares = std::move(spares),
                         closings = queues.closings]() mutable {
      serve(vm, request, notes, prober, *spares);
      keep_for_next(closings, std::move(spares));
    });
    return refused;
  }
  answer(request.connection, EAGAIN);
  for (base::Descriptor* each : {&request.connection, &request.socket, &request.memfd})
    refused.push_back(std::move(*each));
  return refused;
}

void HandBackService::take_over_notes(const NamespaceFinder& find_namespace,
                                      const SocketFinder& find_socket) {
  for (const auto& path : files_in(probes_)) {
    const std::optional<Probe> probe = Probe::read(path);
    probe ? keep_probing(queues_of(probe->vm()).probes, *probe, path, find_namespace(probe->vm()))
          : void(unlink(path.c_str()));
  }
  std::vector<std::filesystem::path> notes = files_in(notes_);
  std::ranges::copy(files_in(spare_folder()), std::back_inserter(notes));
  for (const auto& path : notes) {
    const uint64_t vm = NoteFile::vm_of(path);
    const auto netns = vm != 0 ? find_namespace(vm) : nullptr;
    const Queues& queues = queues_of(vm);
    queues.requests.add([path, netns, find_socket, prober = Prober{queues.probes, probes_, netns}] {
      finish(path, netns.get(), find_socket, prober);
    });
  }
}

void HandBackService::await_idle(std::chrono::milliseconds limit) {
  const auto end = std::chrono::steady_clock::now() + limit;
  for (const auto& [vm, queues] : queues_)
    queues.requests.await_idle(
        std::chrono::ceil<std::chrono::milliseconds>(end - std::chrono::steady_clock::now()));
}

}  // namespace nearwire::sockets
