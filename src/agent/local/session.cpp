#include "agent/local/session.hpp"

#include <poll.h>
#include <sys/epoll.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>

#include "base/log.hpp"
#include "base/passing.hpp"

namespace nearwire::agent {
namespace {

// Unread answers, beyond which a guest whose VM has spent its quota is hung up on.
constexpr size_t kToleratedLetters = 64;

// Unread descriptors count against their sender's real user on the whole machine, whose other processes can
// then pass none. A guest may sleep on them for any time. So the thread sends them under a real id that is in
// nobody's range (systemd's UIDS-GIDS.md), and keeps its rights.
class AsNobody {
 public:
  explicit AsNobody(bool is_needed) : is_changed_(is_needed && set_real_user(kUnusedId)) {}
  AsNobody(const AsNobody&) = delete;
  AsNobody& operator=(const AsNobody&) = delete;
  ~AsNobody() {
    if (is_changed_) set_real_user(0);
  }

 private:
  static constexpr uid_t kUnusedId = INT32_MAX - 1;

  // libc's would change every thread's.
  static bool set_real_user(uid_t id) { return syscall(SYS_setresuid, id, -1, -1) == 0; }

  bool is_changed_;
};

ino_t inode_of(const base::Descriptor& file) {
  struct stat status {};
  fstat(file.get(), &status);
  return status.st_ino;
}

}  // namespace

Session::Session(Hearing& hearing, SessionId id, Site& site, Handler& handler, Greeting greeting)
    : hearing_(hearing),
      id_(id),
      site_(site),
      handler_(handler),
      is_absent_(!greeting.socket),
      socket_(is_absent_ ? greeting.process->pidfd() : std::move(greeting.socket)),
      process_(std::move(greeting.process)),
      mailbox_file_(std::move(greeting.mailbox_file)),
      pager_(std::move(greeting.pager)),
      descriptors_(site.descriptors, kDescriptors),
      letters_(site.offers) {}

// With no pidfd, the process has ended already.
void Session::start() {
  if (!hearing_.add(socket_.get(), *this)) hear(EPOLLHUP);
}

void Session::hear(uint32_t events) {
  if ((events & EPOLLOUT) != 0) flush();
  is_hung_up_ |= is_absent_ || (events & EPOLLHUP) != 0;
  if (events != EPOLLOUT) take_turn();
}

bool Session::is_continued_by(const Greeting& greeting) const {
  return greeting.keeps_channels && inode_of(greeting.mailbox_file) == inode_of(mailbox_file_);
}

void Session::resume(Greeting greeting) {
  is_absent_ = false;
  is_hung_up_ = false;
  hearing_.remove(socket_.get());
  socket_ = std::move(greeting.socket);
  pager_->swap_bells(*greeting.pager);
  start();
  if (!outbox_.empty()) flush();
}

void Session::close() {
  // A guest that has closed this session may be in a new one, with the same mailbox.
  const bool must_be_told = !has_ended();
  if (!is_absent_) shutdown(socket_.get(), SHUT_RDWR);
  // Only now, since a guest that has the notice looks for the end of the stream.
  if (must_be_told) pager_->post(wire::Mailbox::kHungUp);
  pager_.reset();
  mailbox_file_.reset();
  outbox_.clear();
  hearing_.remove(socket_.get());
  site_.discard(std::move(socket_));
}

// Not POLLRDHUP, which a living guest's socket has too if a closing door has shut it for reading.
bool Session::has_ended() {
  pollfd end{socket_.get(), static_cast<short>(is_absent_ ? POLLIN : POLLHUP), 0};
  return !socket_ || poll(&end, 1, 0) > 0;
}

void Session::take_turn() {
  if (!is_heard_ || std::exchange(has_turn_, true)) return;
  site_.turns->add([self = shared_from_this()] {
    self->has_turn_ = false;
    if (self->is_heard_) self->handle_request();
  });
}

void Session::handle_request() {
  if (is_absent_) return handler_.ended(*this);
  std::vector<base::Descriptor> strays;
  const Request request = receive_request(socket_.get(), strays);
  site_.discard(std::move(strays));
  const bool is_nothing = std::holds_alternative<Nothing>(request);
  if (is_nothing && !is_hung_up_) return;
  if (is_nothing || std::holds_alternative<Ended>(request)) return handler_.ended(*this);
  // A guest that has closed the session may have left a queue of offers, and made them again in a new one.
  if (is_hung_up_ && std::holds_alternative<wire::Offer>(request)) return take_turn();

  if (std::holds_alternative<wire::Offer>(request) && outbox_.size() > kToleratedLetters &&
      site_.offers->room() == 0) {
    log::debug("guest_dropped", {{"vm", site_.name}, {"pid", process_->pid()}, {"flooding", true}});
    return handler_.ended(*this);
  }
  handler_.said(*this, request);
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
    const AsNobody sender(!numbers.empty());
    // Any other failure means that the guest has gone, which the reading side will find.
    if (base::send_message(socket_.get(), bytes, numbers, MSG_DONTWAIT) < 0 && errno == EAGAIN) break;
    outbox_.pop_front();
    letters_.add(-1);
  }
  if (std::exchange(wants_room_, !outbox_.empty()) != !outbox_.empty())
    hearing_.set_wants_room(socket_.get(), *this, wants_room_);
  pager_->post(wire::Mailbox::kMessages);
}

}  // namespace nearwire::agent
