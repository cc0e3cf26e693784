// Ends of conversations that change hands and are killed at any instruction. test_mortals.py judges them.
//
//   mortal_end BOOK LANES [ADDRESS]    calls ADDRESS, or else answers, in so many lanes
//
// BOOK is a mapped file, so an end's record outlives it. A conversation's number decides all its sizes and
// acts. As a rule each has processes of its own. If the book says `is_brief`, a process has one conversation
// after another, so each finds a channel at its birth, and the acts come around its first calls.
#include <arpa/inet.h>
#include <fcntl.h>
#include <linux/sock_diag.h>
#include <netinet/tcp.h>
#include <poll.h>
#include <sys/epoll.h>
#include <sys/ioctl.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <cerrno>
#include <csignal>
#include <cstdio>
#include <cstdlib>
#include <cstring>
#include <ctime>
#include <string>
#include <utility>

namespace {

constexpr int64_t kPeriod = 1'000'003;
constexpr int64_t kMostAtOnce = 600'000;
constexpr uint16_t kPort = 7500;
// A caller's port tells its conversation's number.
constexpr int64_t kFirstPort = 10'000;
constexpr int64_t kPorts = 20'000;

// Any other ending is an errno.
enum Ending : int64_t { kClosed = -1, kEndOfFile = -2, kWrongByte = -3, kGaveUp = -4, kAborted = -5 };

enum Act {
  kNothing,
  kForkAndExit,
  kForkAndClose,
  kLendToChild,
  kForkIdleChild,
  kExec,
  kExecOutside,
  kPass,
  kAskError,
  kSpliceFromNowOn,
  kAbort,
  kDie,
  kDieSoon,
  kDieSoonBesideHeir,
  kActs
};

struct End {
  int64_t sent;     // by calls that have returned
  int64_t sending;  // with the call under way
  int64_t got;
  int64_t is_reading;
  int64_t ending;
  int64_t step;
  int64_t acted;         // the moment of the last act
  int64_t acts;          // a bit for each kind so far
  int64_t acts_on_ring;  // how many had bytes unread, and none of them in the kernel
  int64_t is_doomed;
  int64_t has_begun;
  int64_t is_gone;  // all its processes are
};

struct Book {
  int64_t count;
  int64_t is_closed;
  int64_t seed;
  int64_t allowed_acts;
  int64_t is_brief;
  unsigned char pattern[2 << 20];
  volatile End ends[1 << 18][2];
};

Book* book;
const char* book_path;
pid_t resident;  // the process that goes on to another conversation

struct Over {};

int64_t steps_between_acts() {
  return book->is_brief != 0 ? 1 : 24;
}

void need(bool condition, const char* what) {
  if (!condition) perror(what), abort();
}

class Conversation {
 public:
  Conversation(int socket, int64_t number, int side)
      : socket_(socket), number_(number), side_(side), own_(book->ends[number][side]) {}

  [[noreturn]] void go_on() {
    own_.has_begun = 1;
    if (book->is_brief != 0 && own_.acted == 0) act(1);
    while (own_.step <= last_step()) take_step();
    if (side_ != closer()) {
      while (true) receive(1);
    }
    const int64_t how = dice(own_.step, side_, 4) % (book->is_brief != 0 ? 128 : 4);
    if (how == 0) own_.ending = kClosed, _exit(0);
    if (how == 1 && may(kDieSoon)) die_within(150);
    if (how % 4 == 2) shutdown(socket_, SHUT_WR);
    close(std::exchange(socket_, -1));
    end(kClosed);
  }

 private:
  [[nodiscard]] int64_t dice(int64_t step, int side, int purpose) const {
    uint64_t mixed =
        (book->seed << 40 ^ number_ << 16 ^ step << 4 ^ side << 3 ^ purpose) * 0x9e3779b97f4a7c15;
    mixed = (mixed ^ mixed >> 29) * 0xbf58476d1ce4e5b9;
    return static_cast<int64_t>((mixed ^ mixed >> 32) >> 1);
  }
  // A process whose connections are all brief would soon keep them on TCP.
  [[nodiscard]] bool is_filler() const { return book->is_brief != 0 && number_ % 8 == 0; }
  [[nodiscard]] int64_t last_step() const {
    return is_filler() ? 200 : (1 + dice(0, 0, 1) % 4) * steps_between_acts();
  }
  [[nodiscard]] int closer() const { return static_cast<int>(dice(0, 0, 2) % 2); }
  static bool may(int64_t act) { return (book->allowed_acts >> act & 1) != 0; }

  // Half of the steps with an act go one way, so that a killed end has often read everything. A new channel
  // has little room, so some conversations rehearse each burst.
  [[nodiscard]] int64_t size(int64_t step, int side) const {
    constexpr int64_t kSizes[] = {0, 0, 0, 0, 100, 5000, 60'000, 262'144, kMostAtOnce};
    if (book->is_brief != 0) return brief_size(step, side);
    const bool rehearses = dice(0, 1, 1) % 3 == 0 && step % 3 == 0;
    if (step == 0 || (step % steps_between_acts() != 0 && !rehearses)) return 1 + dice(step, side, 0) % 200;
    step += (steps_between_acts() - step % steps_between_acts()) % steps_between_acts();
    if (step == last_step() && side != closer()) return 0;
    return kSizes[dice(step, side, 0) % std::size(kSizes)];
  }
  [[nodiscard]] int64_t brief_size(int64_t step, int side) const {
    constexpr int64_t kSizes[] = {0, 0, 0, 1, 31, 100, 100, 200, 5000, 60'000};
    if (step == last_step() && side != closer()) return 0;
    return is_filler() ? 1 : kSizes[dice(step, side, 0) % std::size(kSizes)];
  }
  [[nodiscard]] int64_t total(int side) const {
    int64_t sum = 0;
    for (int64_t step = 0; step <= own_.step; ++step) sum += size(step, side);
    return sum;
  }
  [[nodiscard]] const unsigned char* bytes_at(int side, int64_t position) const {
    return book->pattern + (dice(0, side, 3) % kPeriod + position) % kPeriod;
  }

  [[noreturn]] void end(int64_t ending) {
    own_.ending = ending;
    leave();
  }

  [[noreturn]] void leave() const {
    if (getpid() != resident || own_.is_doomed != 0) _exit(0);
    close(socket_);
    throw Over();
  }

  void take_step() {
    const int64_t to_send = total(side_);
    const int64_t to_get = total(1 - side_);
    while (own_.sent < to_send) {
      if (transmit(std::min(to_send - own_.sent, kMostAtOnce))) continue;
      pollfd wait{socket_, static_cast<short>(POLLOUT | (own_.got < to_get ? POLLIN : 0)), 0};
      if (poll(&wait, 1, -1) == 1 && (wait.revents & POLLIN) != 0) receive(to_get - own_.got);
    }
    const int64_t moment = own_.step + 2 * book->is_brief;
    if (own_.step % steps_between_acts() == 0 && own_.acted < moment && !is_filler()) act(moment);
    while (own_.got < to_get) receive(to_get - own_.got);
    own_.step = own_.step + 1;
  }

  bool transmit(int64_t count) {
    own_.sending = own_.sent + count;
    const ssize_t result = send(socket_, bytes_at(side_, own_.sent), count, MSG_DONTWAIT | MSG_NOSIGNAL);
    if (result < 0 && errno != EAGAIN) end(errno);
    own_.sent = own_.sent + std::max(result, 0L);
    own_.sending = own_.sent;
    return result > 0;
  }

  // Each end has its own way to wait, if it does not leave that to its read.
  void await_bytes() const {
    const int64_t way = dice(1, side_, 1) % 4;
    if (pollfd wait{socket_, POLLIN, 0}; way == 1) poll(&wait, 1, -1);
    if (way != 2) return;
    const int set = epoll_create1(EPOLL_CLOEXEC);
    epoll_event event{EPOLLIN | EPOLLET, {}};
    need(epoll_ctl(set, EPOLL_CTL_ADD, socket_, &event) == 0, "epoll_ctl");
    epoll_wait(set, &event, 1, -1);
    close(set);
  }

  ssize_t take(unsigned char* bytes, int64_t most) {
    await_bytes();
    if ((own_.acts >> kSpliceFromNowOn & 1) == 0) return read(socket_, bytes, most);
    int ends[2];
    need(pipe(ends) == 0, "pipe");
    ssize_t result = splice(socket_, nullptr, ends[1], nullptr, most, 0);
    if (result > 0) result = read(ends[0], bytes, result);
    close(ends[0]), close(ends[1]);
    return result;
  }

  void receive(int64_t most) {
    static unsigned char bytes[100'000];
    own_.is_reading = 1;
    const ssize_t result = take(bytes, std::min<int64_t>(most, sizeof bytes));
    if (result <= 0) end(result == 0 ? int64_t{kEndOfFile} : errno);
    if (memcmp(bytes, bytes_at(1 - side_, own_.got), result) != 0) end(kWrongByte);
    own_.got = own_.got + result;
    own_.is_reading = 0;
  }

  [[nodiscard]] bool has_unread_in_ring() const {
    int unread = 0;
    uint32_t memory[SK_MEMINFO_VARS] = {};
    socklen_t length = sizeof memory;
    return ioctl(socket_, FIONREAD, &unread) == 0 && unread > 0 &&
           getsockopt(socket_, SOL_SOCKET, SO_MEMINFO, memory, &length) == 0 &&
           memory[SK_MEMINFO_RMEM_ALLOC] == 0;
  }

  void die_within(int64_t microseconds) {
    own_.is_doomed = 1;
    sigevent event{};
    event.sigev_signo = SIGKILL;
    timer_t timer{};
    const itimerspec when{{}, {0, 1 + dice(own_.step, side_, 5) % (microseconds * 1000)}};
    need(timer_create(CLOCK_MONOTONIC, &event, &timer) == 0 && timer_settime(timer, 0, &when, nullptr) == 0,
         "timer");
  }

  // Each of these returns in the process that goes on.

  void fork_and_leave(bool closes) const {
    if (fork() == 0) return;
    if (!closes) _exit(0);
    if (getpid() != resident) close(socket_);
    leave();
  }

  void lend_to_child() {
    const int64_t step = own_.step;
    if (const pid_t child = fork(); child != 0) {
      waitpid(child, nullptr, 0);
      if (own_.ending != 0) leave();
      return;
    }
    while (may_read_ && own_.step == step && own_.got < total(1 - side_))
      receive(total(1 - side_) - own_.got);
    _exit(0);
  }

  void pass_to_child() {
    int ends[2];
    need(socketpair(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0, ends) == 0, "socketpair");
    alignas(cmsghdr) char control[CMSG_SPACE(sizeof socket_)] = {};
    char byte = 0;
    iovec part{&byte, 1};
    msghdr message{nullptr, 0, &part, 1, control, sizeof control, 0};
    auto* rights = CMSG_FIRSTHDR(&message);
    if (fork() == 0) {
      close(socket_), close(ends[0]);
      if (recvmsg(ends[1], &message, 0) != 1) _exit(0);
      memcpy(&socket_, CMSG_DATA(rights), sizeof socket_);
      return;
    }
    *rights = {CMSG_LEN(sizeof socket_), SOL_SOCKET, SCM_RIGHTS};
    memcpy(CMSG_DATA(rights), &socket_, sizeof socket_);
    need(sendmsg(ends[0], &message, 0) == 1, "sendmsg");
    close(ends[0]), close(ends[1]);
    leave();
  }

  // The heir goes on only if it knows where its parent stopped.
  void die_beside_heir() {
    const pid_t parent = getpid();
    if (fork() != 0) return die_within(300);
    while (getppid() == parent) usleep(300);
    if (own_.ending != 0) _exit(0);
    if (own_.is_reading != 0 || own_.sending != own_.sent) end(kGaveUp);
  }

  // Most brief conversations have no act, so that their processes live long enough to have a channel.
  void act(int64_t moment) {
    constexpr useconds_t kRests[] = {0, 0, 300, 3000, 30'000};
    own_.acted = moment;
    may_read_ = book->is_brief == 0 || moment > 1;
    const useconds_t rest = kRests[dice(moment, side_, 6) % std::size(kRests)];
    if (rest != 0) usleep(book->is_brief != 0 ? rest / 100 : rest);
    const int64_t act = dice(moment, side_, 7) % (book->is_brief != 0 ? 24 * kActs : kActs);
    if (act >= kActs || !may(act) || own_.is_doomed != 0) return;
    own_.acts = own_.acts | 1 << act;
    own_.acts_on_ring = own_.acts_on_ring + (has_unread_in_ring() ? 1 : 0);
    if (act == kForkAndExit || act == kForkAndClose) fork_and_leave(act == kForkAndClose);
    if (act == kLendToChild) lend_to_child();
    if (act == kForkIdleChild && fork() == 0) usleep(5000), _exit(0);
    if (act == kPass) pass_to_child();
    if (act == kDie) own_.is_doomed = 1, raise(SIGKILL);
    if (act == kDieSoon) die_within(400);
    if (act == kDieSoonBesideHeir) die_beside_heir();
    if (act == kAskError) {
      int error = 0;
      socklen_t length = sizeof error;
      if (getsockopt(socket_, SOL_SOCKET, SO_ERROR, &error, &length) == 0 && error != 0) end(error);
      if (may(kLendToChild)) lend_to_child();
    }
    if (act == kAbort) {
      const linger resets{1, 0};
      setsockopt(socket_, SOL_SOCKET, SO_LINGER, &resets, sizeof resets);
      end(kAborted);
    }
    if (act == kExecOutside) clearenv();
    if (act == kExec || act == kExecOutside) {
      execl("/proc/self/exe", "mortal_end", book_path, std::to_string(socket_).c_str(),
            std::to_string(number_).c_str(), std::to_string(side_).c_str(), nullptr);
      need(false, "exec");
    }
  }

  int socket_;
  int64_t number_;
  int side_;
  volatile End& own_;
  bool may_read_ = true;  // not before its first write, for which the peer may be waiting
};

int call(const sockaddr_in& address, int64_t number) {
  const int connection = socket(AF_INET, SOCK_STREAM, 0);
  const sockaddr_in own{AF_INET, htons(kFirstPort + number % kPorts), {}, {}};
  const int on = 1;
  setsockopt(connection, SOL_SOCKET, SO_REUSEADDR, &on, sizeof on);
  need(bind(connection, reinterpret_cast<const sockaddr*>(&own), sizeof own) == 0, "bind");
  // An abort may come before the call has returned.
  if (connect(connection, reinterpret_cast<const sockaddr*>(&address), sizeof address) == 0)
    return connection;
  book->ends[number][0].ending = errno;
  _exit(0);
}

int answer(int listener, volatile int64_t& number) {
  sockaddr_in caller{};
  socklen_t size = sizeof caller;
  const int connection = accept(listener, reinterpret_cast<sockaddr*>(&caller), &size);
  need(connection >= 0, "accept");
  const int64_t last = __atomic_load_n(&book->count, __ATOMIC_SEQ_CST);
  number = last - (last + kPorts + kFirstPort - ntohs(caller.sin_port)) % kPorts;
  return connection;
}

bool has_more(int listener) {
  return listener >= 0 || (__atomic_load_n(&book->is_closed, __ATOMIC_SEQ_CST) == 0 &&
                           __atomic_load_n(&book->count, __ATOMIC_SEQ_CST) < std::ssize(book->ends) - 1000);
}

void await_holders(const volatile int64_t& number, int listener) {
  while (wait(nullptr) > 0) {
  }
  book->ends[number][listener < 0 ? 0 : 1].is_gone = 1;
}

[[noreturn]] void converse(int listener, const sockaddr_in& address, volatile int64_t& number) {
  if (book->is_brief != 0) resident = getpid(), prctl(PR_SET_CHILD_SUBREAPER, 1);
  while (has_more(listener)) try {
      const bool calls = listener < 0;
      if (calls) number = __atomic_add_fetch(&book->count, 1, __ATOMIC_SEQ_CST);
      const int connection = calls ? call(address, number) : answer(listener, number);
      const int on = 1;
      setsockopt(connection, IPPROTO_TCP, TCP_NODELAY, &on, sizeof on);
      Conversation(connection, number, calls ? 0 : 1).go_on();
    } catch (Over) {
      await_holders(number, listener);
    }
  _exit(0);
}

[[noreturn]] void run_lane(int listener, const sockaddr_in& address) {
  prctl(PR_SET_CHILD_SUBREAPER, 1);
  auto& number = *static_cast<volatile int64_t*>(
      mmap(nullptr, sizeof(int64_t), PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0));
  while (has_more(listener)) {
    if (fork() == 0) converse(listener, address, number);
    await_holders(number, listener);
  }
  _exit(0);
}

}  // namespace

int main(int count, char** words) {
  book_path = words[1];
  const int file = open(book_path, O_RDWR | O_CLOEXEC);
  book = static_cast<Book*>(mmap(nullptr, sizeof(Book), PROT_READ | PROT_WRITE, MAP_SHARED, file, 0));
  need(book != MAP_FAILED, book_path);
  if (count == 5) Conversation(atoi(words[2]), atoi(words[3]), atoi(words[4])).go_on();
  const sockaddr_in address{AF_INET, htons(kPort), {count == 4 ? inet_addr(words[3]) : INADDR_ANY}, {}};
  const int listener = count == 4 ? -1 : socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0);
  need(count == 4 || (bind(listener, reinterpret_cast<const sockaddr*>(&address), sizeof address) == 0 &&
                      listen(listener, SOMAXCONN) == 0),
       "listen");
  for (int lanes = atoi(words[2]); lanes > 0; --lanes) {
    if (fork() == 0) run_lane(listener, address);
  }
  while (wait(nullptr) > 0) {
  }
}
