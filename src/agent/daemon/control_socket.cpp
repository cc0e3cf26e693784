#include "agent/daemon/control_socket.hpp"

#include <sys/stat.h>

#include "base/error.hpp"
#include "base/files.hpp"
#include "base/log.hpp"
#include "base/passing.hpp"
#include "control/places.hpp"

namespace nearwire::agent {
namespace {

constexpr std::chrono::milliseconds kPatienceWithDisk{250};

base::Descriptor listen_at(const std::filesystem::path& path) {
  const base::UnixAddress address(path.native());
  base::Descriptor listener(
      base::check(socket(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0), "cannot make a socket"));
  // The name takes its permissions from the socket.
  base::check(fchmod(listener.get(), S_IRWXU), "cannot keep {} for root", path.native());
  base::make_lockable_folder(path.parent_path());
  if (unlink(path.c_str()) != 0 && errno == EROFS) base::fail_errno("cannot listen at {}", path.native());
  base::check(bind(listener.get(), address.get(), address.size()), "cannot listen at {}", path.native());
  base::check(listen(listener.get(), SOMAXCONN), "cannot listen at {}", path.native());
  return listener;
}

}  // namespace

ControlSocket::ControlSocket(asio::io_context& loop, std::filesystem::path path, base::Descriptor inherited,
                             Server::Protocol protocol, std::function<void()> renewed)
    : loop_(loop),
      path_(std::move(path)),
      protocol_(std::move(protocol)),
      renewed_(std::move(renewed)),
      disk_(loop) {
  serve(std::move(inherited));
  is_checking_ = true;
  std::packaged_task<base::Descriptor()> job([path = path_, may_be_its_own = server_.has_value()] {
    return may_be_its_own && control::has_listener(path) ? base::Descriptor() : listen_at(path);
  });
  const auto listener = std::make_shared<std::future<base::Descriptor>>(job.get_future());
  disk_.add(std::move(job), [this, listener](const auto&) {
    if (!listener->valid()) return;
    serve(listener->get());
    renewed_();
  });
  if (listener->wait_for(kPatienceWithDisk) == std::future_status::ready) serve(listener->get());
}

void ControlSocket::serve(base::Descriptor listener) {
  is_checking_ = false;
  if (!listener || is_closed_) return;
  descriptor_ = listener.get();
  server_.emplace(loop_, std::move(listener), protocol_);
}

void ControlSocket::check() {
  if (is_closed_ || std::exchange(is_checking_, true)) return;
  disk_.add([path = path_] { return control::has_listener(path) ? base::Descriptor() : listen_at(path); },
            [this](std::future<base::Descriptor> result) {
              base::Descriptor listener;
              try {
                listener = result.get();
              } catch (const std::exception& error) {
                log::warning("control_socket_not_renewed", {{"error", error.what()}});
              }
              const bool is_new = static_cast<bool>(listener);
              serve(std::move(listener));
              if (!is_new) return;
              log::warning("state_folder_emptied");
              renewed_();
            });
}

void ControlSocket::close(bool has_successor) {
  is_closed_ = true;
  server_.reset();
  if (!has_successor) disk_.start([path = path_] { unlink(path.c_str()); }).wait_for(kPatienceWithDisk);
}

}  // namespace nearwire::agent
