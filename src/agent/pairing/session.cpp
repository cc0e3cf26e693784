#include "agent/pairing/session.hpp"

#include <poll.h>
#include <sys/stat.h>

#include <algorithm>

#include "agent/pairing/requests.hpp"
#include "base/log.hpp"
#include "base/passing.hpp"

namespace nearwire::agent {
namespace {

// Unread answers, beyond which a guest whose VM has spent its quota is hung up on.
constexpr size_t kToleratedLetters = 64;
constexpr uint32_t kRequestsBetweenChecks = 16;

ino_t inode_of(const base::Descriptor& file) {
  struct stat status {};
  fstat(file.get(), &status);
  return status.st_ino;
}

}  // namespace

Session::Session(asio::io_context& loop, Vm& vm, Handler& handler, Greeting greeting)
    : vm_(vm),
      handler_(handler),
      is_absent_(!greeting.socket),
      socket_(loop),
      process_(std::move(greeting.process)),
      mailbox_file_(std::move(greeting.mailbox_file)),
      pager_(std::move(greeting.pager)),
      descriptors_(vm.descriptors, kDescriptors),
      letters_(vm.offers) {
  base::Descriptor watched = is_absent_ ? process_->pidfd() : std::move(greeting.socket);
  if (watched) socket_.assign(watched.release());
}

void Session::start() {
  if (!is_absent_) return await_request();
  // With no pidfd the process has ended already, and this fails at once.
  socket_.async_wait(asio::posix::descriptor_base::wait_read, [self = shared_from_this()](std::error_code) {
    if (self->is_open() && self->is_absent_) self->handler_.end(*self);
  });
}

bool Session::is_continued_by(const Greeting& greeting) const {
  return greeting.keeps_channels && inode_of(greeting.mailbox_file) == inode_of(mailbox_file_);
}

void Session::resume(Greeting greeting) {
  is_absent_ = false;
  socket_.close();
  socket_.assign(greeting.socket.release());
  pager_->swap_bells(*greeting.pager);
  if (!outbox_.empty()) flush();
  await_request();
}

void Session::close() {
  // A guest that has closed this session may be in a new one, with the same mailbox.
  const bool must_be_told = !has_ended();
  if (!is_absent_) shutdown(socket_.native_handle(), SHUT_RDWR);
  // Only now, since a guest that has the notice looks for the end of the stream.
  if (must_be_told) pager_->post(wire::Mailbox::kHungUp);
  pager_.reset();
  mailbox_file_.reset();
  outbox_.clear();
  if (socket_.is_open()) vm_.discard(base::Descriptor(socket_.release()));
}

// Not POLLRDHUP, which a living guest's socket has too if a closing door has shut it for reading.
bool Session::has_ended() {
  pollfd end{socket_.native_handle(), static_cast<short>(is_absent_ ? POLLIN : POLLHUP), 0};
  return !socket_.is_open() || poll(&end, 1, 0) > 0;
}

MemoryGroup& Session::memory_group() {
  if (!memory_group_) memory_group_ = MemoryGroup::of(*process_);
  return *memory_group_;
}

void Session::await_request() {
  socket_.async_wait(asio::posix::descriptor_base::wait_read, [self = shared_from_this()](std::error_code) {
    if (self->is_open()) self->take_turn();
  });
}

void Session::take_turn() {
  vm_.turns->add([self = shared_from_this()] {
    if (self->is_open()) self->handle_request();
  });
}

void Session::handle_request() {
  // A guest that has closed the session may have left a queue of offers, and made them again in a new one.
  if (requests_++ % kRequestsBetweenChecks == 0 && has_ended()) return handler_.end(*this);
  std::vector<base::Descriptor> strays;
  const Request request = receive_request(socket_.native_handle(), strays);
  vm_.discard(std::move(strays));
  if (std::holds_alternative<Nothing>(request)) return await_request();
  if (std::holds_alternative<Ended>(request)) return handler_.end(*this);

  const bool flooding = outbox_.size() > kToleratedLetters && vm_.offers->room() == 0;
  if (const auto* offer = std::get_if<wire::Offer>(&request); offer != nullptr && !flooding) {
    handler_.offer(*this, *offer);
  } else if (const auto* mapped = std::get_if<wire::Mapped>(&request)) {
    handler_.mapped(*this, *mapped);
  } else if (const auto* grow = std::get_if<wire::Grow>(&request)) {
    handler_.grow(*this, *grow);
  } else if (const auto* unread = std::get_if<wire::Unread>(&request)) {
    handler_.unread(*this, *unread);
  } else if (const auto* widen = std::get_if<wire::Widen>(&request)) {
    handler_.widen(*this, *widen);
  } else if (const auto* probe = std::get_if<wire::Probe>(&request)) {
    handler_.probe(*this, *probe);
  } else {
    log::debug("guest_dropped", {{"vm", vm_.spec.name}, {"pid", process_->pid()}, {"flooding", flooding}});
    return handler_.end(*this);
  }
  take_turn();
}

void Session::enqueue(std::span<const std::byte> message, const Enclosures& enclosures) {
  Letter& letter = outbox_.emplace_back(Letter{{}, message.size(), enclosures});
  std::ranges::copy(message, letter.bytes.begin());
  letters_.add(1);
  if (outbox_.size() == 1 && !is_absent_) flush();
}

void Session::flush() {
  while (!outbox_.empty()) {
    const Letter& letter = outbox_.front();
    std::vector<int> numbers;
    for (const auto& enclosure : letter.enclosures) numbers.push_back(enclosure->get());
    const auto bytes = std::span(letter.bytes).first(letter.size);
    // Any other failure means that the guest has gone, which the reading side will find.
    if (base::send_message(socket_.native_handle(), bytes, numbers, MSG_DONTWAIT) < 0 && errno == EAGAIN) {
      socket_.async_wait(asio::posix::descriptor_base::wait_write,
                         [self = shared_from_this()](std::error_code) {
                           if (self->is_open()) self->flush();
                         });
      break;
    }
    outbox_.pop_front();
    letters_.add(-1);
  }
  pager_->post(wire::Mailbox::kMessages);
}

}  // namespace nearwire::agent
