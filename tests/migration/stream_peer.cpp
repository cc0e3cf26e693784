// Usage: stream_peer listen|connect ADDRESS PORT SEED
//
// One end of a two-way stream in which each byte is a function of its offset. A thread reads and checks all
// the time, and ends the program at the first wrong byte or error. The listening end makes blocking calls;
// the connecting end is non-blocking, with edge-triggered epoll. Commands come one a line on standard
// input, and each is answered with the number of bytes sent so far:
//
//   send N    writes N bytes
//   flow      starts a thread that writes pieces of random sizes
//   stall N   starts a thread that writes N bytes, and answers once it is stuck in the middle of copying them
//   join      frees or stops that thread, and waits for it
//   await N   waits until exactly N bytes have arrived in all
//
// At the end of the commands it shuts down its direction, and exits after the peer's end of file.

#include <arpa/inet.h>
#include <err.h>
#include <fcntl.h>
#include <linux/userfaultfd.h>
#include <netinet/tcp.h>
#include <sys/epoll.h>
#include <sys/ioctl.h>
#include <sys/mman.h>
#include <sys/syscall.h>

#include <algorithm>
#include <atomic>
#include <cstring>
#include <iostream>
#include <optional>
#include <random>
#include <span>
#include <string>
#include <thread>
#include <vector>

#include "base/descriptor.hpp"
#include "base/error.hpp"

namespace {

using nearwire::base::check;
using nearwire::base::Descriptor;
using Bytes = std::span<unsigned char>;

constexpr size_t kPage = 4096;
constexpr int kLargestPieceBits = 19;

// The stream's content: the words of a SplitMix64 sequence.
void fill(Bytes bytes, uint64_t seed, uint64_t offset) {
  while (!bytes.empty()) {
    uint64_t word = seed + (offset / 8) * 0x9e3779b97f4a7c15;
    word = (word ^ (word >> 30)) * 0xbf58476d1ce4e5b9;
    word = (word ^ (word >> 27)) * 0x94d049bb133111eb;
    word ^= word >> 31;
    const size_t size = std::min<size_t>(8 - offset % 8, bytes.size());
    std::memcpy(bytes.data(), reinterpret_cast<char*>(&word) + offset % 8, size);
    bytes = bytes.subspan(size);
    offset += size;
  }
}

size_t random_size(std::mt19937_64& random) {
  const size_t limit = size_t{1} << random() % (kLargestPieceBits + 1);
  return 1 + random() % limit;
}

// A buffer whose middle page is absent, so that a thread which copies it stops there until release(). Only
// faults in user mode are held: a copy by the kernel, as on TCP, fails with EFAULT instead.
class TrappedBuffer {
 public:
  explicit TrappedBuffer(const std::vector<unsigned char>& content)
      : bytes_(static_cast<unsigned char*>(
                   mmap(nullptr, content.size(), PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0)),
               content.size()),
        hole_(bytes_.subspan(content.size() / 2 / kPage * kPage, kPage)),
        faults_(check(syscall(SYS_userfaultfd, UFFD_USER_MODE_ONLY), "userfaultfd")) {
    std::ranges::copy(content, bytes_.begin());
    missing_.assign(hole_.begin(), hole_.end());
    uffdio_api api{UFFD_API, 0, 0};
    check(ioctl(faults_.get(), UFFDIO_API, &api), "UFFDIO_API");
    uffdio_register trap{{address(hole_), kPage}, UFFDIO_REGISTER_MODE_MISSING, 0};
    check(ioctl(faults_.get(), UFFDIO_REGISTER, &trap), "UFFDIO_REGISTER");
    check(madvise(hole_.data(), kPage, MADV_DONTNEED), "madvise");
  }
  ~TrappedBuffer() { munmap(bytes_.data(), bytes_.size()); }

  [[nodiscard]] Bytes bytes() const { return bytes_; }

  void await_fault() {
    uffd_msg fault{};
    check(read(faults_.get(), &fault, sizeof fault), "reading a fault");
  }

  void release() {
    uffdio_copy page{address(hole_), address(missing_), kPage, 0, 0};
    check(ioctl(faults_.get(), UFFDIO_COPY, &page), "UFFDIO_COPY");
  }

 private:
  static uintptr_t address(Bytes bytes) { return reinterpret_cast<uintptr_t>(bytes.data()); }

  Bytes bytes_;
  Bytes hole_;
  Descriptor faults_;
  std::vector<unsigned char> missing_;
};

// One direction's wait for a non-blocking socket.
class Edge {
 public:
  Edge(int socket, uint32_t event, bool used) {
    if (!used) return;
    epoll_.reset(check(epoll_create1(0), "epoll_create1"));
    epoll_event interest{event | EPOLLET, {}};
    check(epoll_ctl(epoll_.get(), EPOLL_CTL_ADD, socket, &interest), "epoll_ctl");
  }

  // Repeats `call` until it does not fail with EAGAIN.
  template <typename Call>
  size_t retry(const char* name, Call call) {
    for (;;) {
      const ssize_t result = call();
      if (result >= 0) return result;
      if (errno != EAGAIN || !epoll_) err(1, "%s", name);
      epoll_event event;
      if (epoll_wait(epoll_.get(), &event, 1, -1) < 0 && errno != EINTR) err(1, "epoll_wait");
    }
  }

 private:
  Descriptor epoll_;
};

class Peer {
 public:
  Peer(int socket, bool listener, uint64_t seed)
      : socket_(socket),
        send_seed_(seed + listener),
        receive_seed_(seed + !listener),
        random_(send_seed_),
        readable_(socket, EPOLLIN, !listener),
        writable_(socket, EPOLLOUT, !listener),
        reader_([this] { read_all(); }) {}

  void obey_commands() {
    for (std::string command; std::cin >> command; std::cout << sent_ << std::endl) {
      if (command == "send") {
        std::vector bytes = next_bytes(argument());
        write_all(bytes);
      } else if (command == "flow") {
        writer_ = std::jthread([this](const std::stop_token& stop) { flow(stop); });
      } else if (command == "stall") {
        trap_.emplace(next_bytes(argument()));
        writer_ = std::jthread([this] { write_all(trap_->bytes()); });
        trap_->await_fault();
      } else if (command == "join") {
        if (trap_) trap_->release();
        writer_ = {};
        trap_.reset();
      } else if (command == "await") {
        await(argument());
      } else {
        errx(2, "unknown command %s", command.c_str());
      }
    }
    check(shutdown(socket_, SHUT_WR), "shutdown");
    reader_.join();
    std::cout << received_ << std::endl;
  }

 private:
  static uint64_t argument() {
    uint64_t value = 0;
    std::cin >> value;
    return value;
  }

  std::vector<unsigned char> next_bytes(size_t size) {
    std::vector<unsigned char> bytes(size);
    fill(bytes, send_seed_, sent_);
    return bytes;
  }

  void write_all(Bytes bytes) {
    while (!bytes.empty()) {
      const size_t size =
          writable_.retry("send", [&] { return send(socket_, bytes.data(), bytes.size(), MSG_NOSIGNAL); });
      sent_ += size;
      bytes = bytes.subspan(size);
    }
  }

  void flow(const std::stop_token& stop) {
    while (!stop.stop_requested()) {
      std::vector bytes = next_bytes(random_size(random_));
      write_all(bytes);
    }
  }

  void read_all() {
    std::mt19937_64 random(receive_seed_);
    std::vector<unsigned char> got(1 << kLargestPieceBits), expected(got.size());
    while (const size_t size =
               readable_.retry("recv", [&] { return recv(socket_, got.data(), random_size(random), 0); })) {
      fill({expected.data(), size}, receive_seed_, received_);
      if (std::memcmp(got.data(), expected.data(), size) != 0)
        errx(1, "wrong byte at offset %zu",
             received_ + (std::ranges::mismatch(got, expected).in1 - got.begin()));
      received_ += size;
      received_.notify_one();
    }
  }

  void await(uint64_t total) {
    for (uint64_t seen = 0; (seen = received_) != total; received_.wait(seen))
      if (seen > total) errx(1, "received %zu bytes of %zu sent", seen, total);
  }

  const int socket_;
  const uint64_t send_seed_, receive_seed_;
  std::mt19937_64 random_;
  std::atomic<uint64_t> sent_ = 0, received_ = 0;
  Edge readable_, writable_;
  std::optional<TrappedBuffer> trap_;
  std::jthread writer_, reader_;
};

int open_connection(bool listener, const char* host, int port) {
  sockaddr_in address{AF_INET, htons(port), {inet_addr(host)}, {}};
  const auto* generic = reinterpret_cast<sockaddr*>(&address);
  const int end = check(socket(AF_INET, SOCK_STREAM, 0), "socket");
  const int on = 1;
  check(setsockopt(end, IPPROTO_TCP, TCP_NODELAY, &on, sizeof on), "TCP_NODELAY");
  if (listener) {
    check(bind(end, generic, sizeof address), "bind");
    check(listen(end, 1), "listen");
    return check(accept(end, nullptr, nullptr), "accept");
  }
  check(connect(end, generic, sizeof address), "connect");
  check(fcntl(end, F_SETFL, O_NONBLOCK), "fcntl");
  return end;
}

}  // namespace

int main(int argc, char** argv) {
  if (argc != 5) errx(2, "usage: stream_peer listen|connect ADDRESS PORT SEED");
  const bool listener = std::string(argv[1]) == "listen";
  Peer(open_connection(listener, argv[2], std::stoi(argv[3])), listener, std::stoull(argv[4]))
      .obey_commands();
}
