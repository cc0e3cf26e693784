#include "chaos/stalls.hpp"

#include <fcntl.h>
#include <linux/userfaultfd.h>
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <poll.h>
#include <sys/ioctl.h>
#include <sys/mman.h>
#include <sys/syscall.h>

#include <memory>
#include <string>

#include "base/files.hpp"
#include "base/netns.hpp"
#include "sockets/options.hpp"

namespace nearwire::chaos {
namespace {

constexpr size_t kPage = 4096;
constexpr uint16_t kDiscardPort = 9;
constexpr int kPatienceMs = 30'000;

}  // namespace

Stalls::Stalls()
    : pager_(base::check(static_cast<int>(syscall(SYS_userfaultfd, O_CLOEXEC | O_NONBLOCK)),
                         "cannot use userfaultfd")) {
  uffdio_api api{UFFD_API, 0, 0};
  base::check(ioctl(pager_.get(), UFFDIO_API, &api), "cannot use userfaultfd");
}

Stalls::~Stalls() {
  const std::string spaces(kPage, ' ');
  for (void* page : pages_) {
    uffdio_copy copy{reinterpret_cast<uintptr_t>(page), reinterpret_cast<uintptr_t>(spaces.data()), kPage, 0,
                     0};
    ioctl(pager_.get(), UFFDIO_COPY, &copy);
  }
  pager_.reset();
  callers_.clear();
  for (void* page : pages_) munmap(page, kPage);
}

void Stalls::stall_file(const std::filesystem::path& file) {
  const auto opened = std::make_shared<base::Descriptor>(base::open_file(file, O_WRONLY | O_APPEND));
  withhold_page_from([opened](void* page) { std::ignore = write(opened->get(), page, 1); });
}

void Stalls::stall_folder(const std::filesystem::path& folder) {
  const auto opened = std::make_shared<base::Descriptor>(base::open_file(folder, O_RDONLY | O_DIRECTORY));
  withhold_page_from([opened](void* page) { syscall(SYS_getdents64, opened->get(), page, kPage); });
}

void Stalls::stall_socket(const std::filesystem::path& netns, const sockets::Address& peer) {
  const auto made =
      std::make_shared<base::Descriptor>(base::in_netns(base::open_file(netns, O_RDONLY).get(), [&] {
        return base::check(socket(peer.family(), SOCK_STREAM | SOCK_CLOEXEC, 0), "cannot make a socket");
      }));
  sockets::set_option(made->get(), IPPROTO_TCP, TCP_REPAIR, 1);
  const sockaddr_storage name = sockets::Endpoint{peer, kDiscardPort}.name(peer.family());
  base::check(connect(made->get(), reinterpret_cast<const sockaddr*>(&name), sizeof name),
              "cannot connect to {}", peer.text());
  sockets::set_option<int>(made->get(), IPPROTO_TCP, TCP_REPAIR_QUEUE, TCP_SEND_QUEUE);
  withhold_page_from([made](void* page) { send(made->get(), page, 1, MSG_NOSIGNAL); });
}

void Stalls::withhold_page_from(std::function<void(void*)> call) {
  void* page = mmap(nullptr, kPage, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  if (page == MAP_FAILED) base::fail_errno("cannot map a page");
  pages_.push_back(page);
  uffdio_register range{{reinterpret_cast<uintptr_t>(page), kPage}, UFFDIO_REGISTER_MODE_MISSING, 0};
  base::check(ioctl(pager_.get(), UFFDIO_REGISTER, &range), "cannot withhold a page");
  // A call that fails early, as on a socket that was reset, still reports here by touching the page.
  callers_.emplace_back([call = std::move(call), page] {
    call(page);
    [[maybe_unused]] const char touched = *static_cast<const volatile char*>(page);
  });
  pollfd faulted{pager_.get(), POLLIN, 0};
  uffd_msg fault{};
  if (TEMP_FAILURE_RETRY(poll(&faulted, 1, kPatienceMs)) != 1 || read(pager_.get(), &fault, sizeof fault) < 0)
    base::fail("a stall did not begin");
}

}  // namespace nearwire::chaos
