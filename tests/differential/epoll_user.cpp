// Uses an inherited epoll set, and exits with 0 if all is as expected.
//
//   epoll_user SET none             it has no event
//   epoll_user SET only DATA        it has one, with that data
//   epoll_user SET add DESCRIPTOR   registers the descriptor for reading, with its number as the data
#include <sys/epoll.h>

#include <cstdlib>
#include <string_view>

int main(int argc, char** argv) {
  if (argc < 3) return 2;
  const int epoll = static_cast<int>(strtol(argv[1], nullptr, 10));
  const std::string_view verb = argv[2];
  const uint64_t number = argc > 3 ? strtoull(argv[3], nullptr, 10) : 0;
  epoll_event events[8] = {{EPOLLIN, {.u64 = number}}};
  if (verb == "add") return epoll_ctl(epoll, EPOLL_CTL_ADD, static_cast<int>(number), events) == 0 ? 0 : 1;
  const int count = epoll_wait(epoll, events, 8, 0);
  return (verb == "none" ? count == 0 : count == 1 && events[0].data.u64 == number) ? 0 : 1;
}
