#include "agent/pairing/session.hpp"

#include <poll.h>

#include <algorithm>

#include "agent/pairing/requests.hpp"
#include "base/log.hpp"
#include "base/passing.hpp"

namespace nearwire::agent {
namespace {

using std::chrono_literals::operator""ms;
using std::chrono_literals::operator""s;

// Unread answers, beyond which a guest whose VM has spent its quota is hung up on.
constexpr size_t kToleratedLetters = 64;
constexpr uint32_t kRequestsBetweenChecks = 16;

}  // namespace

Session::Session(asio::io_context& loop, Vm& vm, Handler& handler, Greeting greeting)
    : vm_(vm),
      handler_(handler),
      socket_(loop, greeting.socket.release()),
      process_(std::move(greeting.process)),
      mailbox_file_(std::move(greeting.mailbox_file)),
      mailbox_(std::move(greeting.mailbox)),
      bell_(std::move(greeting.bell)),
      descriptors_(vm.descriptors, kDescriptors),
      letters_(vm.offers) {}

void Session::close() {
  // A guest that has closed this session may be in a new one, with the same mailbox.
  if (!has_ended()) mailbox_->notices.fetch_or(wire::Mailbox::kHungUp);
  shutdown(socket_.native_handle(), SHUT_RDWR);
  mailbox_.reset();
  mailbox_file_.reset();
  outbox_.clear();
  vm_.discard(base::Descriptor(socket_.release()));
  vm_.discard(std::move(bell_));
}

bool Session::has_ended() {
  pollfd hang_up{socket_.native_handle(), POLLRDHUP, 0};
  return poll(&hang_up, 1, 0) > 0;
}

void Session::announce_seal() {
  mailbox_->notices.fetch_or(wire::Mailbox::kSeals);
  ring_bell(bell_.get());
}

void Session::pass_inspection() {
  const auto now = Clock::now();
  inspection_expiry_ = now + std::clamp<Clock::duration>(now - began_, 100ms, 60s);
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
  } else {
    log::debug("guest_dropped", {{"vm", vm_.spec.name}, {"pid", process_.pid()}, {"flooding", flooding}});
    return handler_.end(*this);
  }
  take_turn();
}

void Session::enqueue(std::span<const std::byte> message, const Enclosures& enclosures) {
  Letter& letter = outbox_.emplace_back(Letter{{}, message.size(), enclosures});
  std::ranges::copy(message, letter.bytes.begin());
  letters_.add(1);
  if (outbox_.size() == 1) flush();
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
  mailbox_->notices.fetch_or(wire::Mailbox::kMessages);
}

}  // namespace nearwire::agent
