// Uses an inherited epoll set, and exits with 0 if all is as expected.
//
//   epoll_user SET none             it has no event
//   epoll_user SET only DATA        it has one, with that data
//   epoll_user SET await DATA       the same, once it has read a byte of its input, and within 5 s
//   epoll_user SET close            closes it, writes a byte to its input, and waits for one back
//   epoll_user SET add DESCRIPTOR   registers the descriptor for reading, with its number as the data
#include <sys/epoll.h>
#include <unistd.h>

#include <cerrno>
#include <cstdlib>
#include <string_view>

int main(int argc, char** argv) {
  if (argc < 3) return 2;
  const int epoll = static_cast<int>(strtol(argv[1], nullptr, 10));
  const std::string_view verb = argv[2];
  const uint64_t number = argc > 3 ? strtoull(argv[3], nullptr, 10) : 0;
  epoll_event events[8] = {{EPOLLIN, {.u64 = number}}};
  if (verb == "add") return epoll_ctl(epoll, EPOLL_CTL_ADD, static_cast<int>(number), events) == 0 ? 0 : 1;
  if (char byte = 'x'; verb == "close")
    return close(epoll) == 0 && write(STDIN_FILENO, &byte, 1) == 1 && read(STDIN_FILENO, &byte, 1) == 1 ? 0
                                                                                                        : 1;
  if (char byte = 0; verb == "await" && TEMP_FAILURE_RETRY(read(STDIN_FILENO, &byte, 1)) != 1) return 2;
  const long count = TEMP_FAILURE_RETRY(epoll_wait(epoll, events, 8, verb == "await" ? 5000 : 0));
  return (verb == "none" ? count == 0 : count == 1 && events[0].data.u64 == number) ? 0 : 1;
}
