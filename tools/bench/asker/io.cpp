#include "bench/asker/io.hpp"

#include <poll.h>
#include <sched.h>
#include <sys/sendfile.h>
#include <sys/socket.h>

#include <array>
#include <vector>

#include "bench/floor/queue.hpp"

namespace nearwire::bench {
namespace {

using base::check;

constexpr size_t kSmallestBuffer = size_t{64} << 10;
constexpr int kPipeSize = 1 << 20;

// As a header and a body would be.
std::array<iovec, 2> two_pieces(const char* bytes, size_t size) {
  const size_t head = std::min<size_t>(size, 16);
  return {{{const_cast<char*>(bytes), head}, {const_cast<char*>(bytes) + head, size - head}}};
}

class PlainIo : public Io {
 public:
  explicit PlainIo(size_t size) : buffer_(std::max(size, kSmallestBuffer)) {}

  void send(int socket, std::string_view bytes) final {
    while (!bytes.empty()) {
      const ssize_t sent = put(socket, bytes);
      if (sent < 0 && errno == EAGAIN) {
        pollfd room{socket, POLLOUT, 0};
        poll(&room, 1, -1);
      } else {
        bytes.remove_prefix(check(sent, "send"));
      }
    }
  }

  std::optional<std::string_view> receive(int socket) final {
    const ssize_t size = get(socket, buffer_.data(), buffer_.size());
    if (size == 0) return {};
    return std::string_view(buffer_.data(), size < 0 && errno == EAGAIN ? 0 : check(size, "receive"));
  }

 protected:
  virtual ssize_t put(int socket, std::string_view bytes) {
    return write(socket, bytes.data(), bytes.size());
  }
  virtual ssize_t get(int socket, char* buffer, size_t size) { return read(socket, buffer, size); }

 private:
  std::vector<char> buffer_;
};

class VectorIo final : public PlainIo {
 public:
  using PlainIo::PlainIo;

 private:
  ssize_t put(int socket, std::string_view bytes) override {
    return writev(socket, two_pieces(bytes.data(), bytes.size()).data(), 2);
  }
  ssize_t get(int socket, char* buffer, size_t size) override {
    return readv(socket, two_pieces(buffer, size).data(), 2);
  }
};

class MessageIo final : public PlainIo {
 public:
  using PlainIo::PlainIo;

 private:
  ssize_t put(int socket, std::string_view bytes) override {
    pieces_ = two_pieces(bytes.data(), bytes.size());
    return sendmsg(socket, &message_, MSG_NOSIGNAL);
  }
  ssize_t get(int socket, char* buffer, size_t size) override {
    pieces_ = two_pieces(buffer, size);
    return recvmsg(socket, &message_, 0);
  }

  std::array<iovec, 2> pieces_{};
  msghdr message_{nullptr, 0, pieces_.data(), pieces_.size(), nullptr, 0, 0};
};

class SendfileIo : public PlainIo {
 public:
  SendfileIo(size_t size, std::string_view payload) : PlainIo(size), payload_(payload) {
    check(write(file_.get(), payload.data(), payload.size()), "fill the file to send");
  }

 protected:
  ssize_t put(int socket, std::string_view bytes) override {
    off_t offset = bytes.data() - payload_.data();
    return sendfile(socket, file_.get(), &offset, bytes.size());
  }

  std::string_view payload_;
  base::Descriptor file_{check(memfd_create("payload", MFD_CLOEXEC), "memfd_create")};
};

// From the file through a pipe to the socket, and from the socket through the pipe to the buffer.
class SpliceIo final : public SendfileIo {
 public:
  SpliceIo(size_t size, std::string_view payload) : SendfileIo(size, payload) {
    std::array<int, 2> ends{};
    check(pipe2(ends.data(), O_CLOEXEC), "pipe");
    out_.reset(ends[0]);
    in_.reset(ends[1]);
    check(fcntl(in_.get(), F_SETPIPE_SZ, kPipeSize), "enlarge a pipe");
  }

 private:
  ssize_t put(int socket, std::string_view bytes) override {
    loff_t offset = bytes.data() - payload_.data();
    if (piped_ == 0)
      piped_ = check(splice(file_.get(), &offset, in_.get(), nullptr, bytes.size(), 0), "splice");
    const ssize_t sent = splice(out_.get(), nullptr, socket, nullptr, piped_, 0);
    if (sent > 0) piped_ -= sent;
    return sent;
  }
  ssize_t get(int socket, char* buffer, size_t size) override {
    const ssize_t moved = splice(socket, nullptr, in_.get(), nullptr, size, 0);
    return moved > 0 ? read(out_.get(), buffer, moved) : moved;
  }

  base::Descriptor in_;
  base::Descriptor out_;
  size_t piped_ = 0;
};

using PairQueue = Queue<size_t{512} << 10>;

// Ignores the socket, and spins.
class RingIo final : public Io {
 public:
  RingIo(std::array<PairQueue, 2>& rings, bool serving)
      : in_(rings[serving ? 0 : 1]), out_(rings[serving ? 1 : 0]) {}

  void send(int /*socket*/, std::string_view bytes) override {
    const iovec whole{const_cast<char*>(bytes.data()), bytes.size()};
    for (size_t sent = 0; sent < bytes.size(); sent += kLargestFrame) {
      spin([&] { return out_.put(0, {&whole, 1}, sent, std::min(bytes.size() - sent, sizeof buffer_)); });
    }
  }

  std::optional<std::string_view> receive(int /*socket*/) override {
    Frame frame{};
    spin([&] { return in_.take(frame, buffer_); });
    return std::string_view(buffer_, frame.size);
  }

 private:
  // Yields now and then, in case the peer is on this core.
  static void spin(const auto& done) {
    for (unsigned turn = 1; !done(); ++turn) {
      if (turn % 4096 == 0) sched_yield();
    }
  }

  PairQueue& in_;
  PairQueue& out_;
  alignas(64) char buffer_[kLargestFrame] = {};
};

}  // namespace

std::unique_ptr<Io> make_io(const AskerOptions& options, std::string_view payload, bool serving) {
  const size_t size = std::max(options.size, options.reply_size);
  if (!options.memory.empty()) {
    return std::make_unique<RingIo>(map_shared<std::array<PairQueue, 2>>(options.memory), serving);
  }
  if (options.io == "readv") return std::make_unique<VectorIo>(size);
  if (options.io == "recvmsg") return std::make_unique<MessageIo>(size);
  if (options.io == "sendfile") return std::make_unique<SendfileIo>(size, payload);
  if (options.io == "splice") return std::make_unique<SpliceIo>(size, payload);
  return std::make_unique<PlainIo>(size);
}

}  // namespace nearwire::bench
