// Attaches the programs of other_hooks.bpf.c to a new cgroup, and shows what each way changes and costs.
//
// Usage: other_hooks OBJECT NEW_CGROUP none|getsockopt|setsockopt|bind
#include <arpa/inet.h>
#include <bpf/libbpf.h>
#include <err.h>
#include <errno.h>
#include <fcntl.h>
#include <linux/netlink.h>
#include <stdio.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <sys/wait.h>
#include <time.h>
#include <unistd.h>

static void show(const char* call, int result) {
  printf("  %s: %s\n", call, result == 0 ? "0" : strerror(errno));
}

static void make_mistakes(void) {
  int value = 1;
  const int six = socket(AF_INET6, SOCK_STREAM, 0), link = socket(AF_NETLINK, SOCK_RAW, NETLINK_ROUTE);
  show("get, negative length", getsockopt(six, IPPROTO_IPV6, IPV6_V6ONLY, &value, &(socklen_t){-1}));
  value = 1;
  setsockopt(link, SOL_NETLINK, NETLINK_ADD_MEMBERSHIP, &value, sizeof value);
  show("get, null buffer", getsockopt(link, SOL_NETLINK, NETLINK_LIST_MEMBERSHIPS, NULL, &(socklen_t){2}));
  show("set, null buffer", setsockopt(six, IPPROTO_IPV6, IPV6_V6ONLY, NULL, sizeof value));
  char* pages = mmap(NULL, 8192, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  mprotect(pages + 4096, 4096, PROT_NONE);
  show("set, length past the page", setsockopt(six, SOL_SOCKET, SO_KEEPALIVE, pages + 4092, 8));
}

static void ask_by_bind(int end) {
  const struct sockaddr_in question = {.sin_family = AF_INET, .sin_addr = {inet_addr("240.0.0.1")}};
  if (bind(end, (const void*)&question, sizeof question) == 0) errx(1, "the question was bound");
}

static struct sockaddr_in name_of(int end) {
  struct sockaddr_in name;
  getsockname(end, (void*)&name, &(socklen_t){sizeof name});
  return name;
}

static int has_ticket(int end, int by_bind, __u64 cookie) {
  if (!by_bind) {
    __u64 ticket[10] = {};
    getsockopt(end, SOL_SOCKET, SO_COOKIE, ticket, &(socklen_t){73});
    return ticket[1] == cookie;
  }
  ask_by_bind(end);
  int right = 0;
  for (int piece = 0; piece < 12; ++piece) right += name_of(end).sin_addr.s_addr == (__u32)cookie;
  return right == 12;
}

static void ask(int by_bind) {
  const int listener = socket(AF_INET, SOCK_STREAM, 0), end = socket(AF_INET, SOCK_STREAM, 0);
  struct sockaddr_in name = {.sin_family = AF_INET, .sin_addr = {htonl(INADDR_LOOPBACK)}};
  if (bind(listener, (void*)&name, sizeof name) || listen(listener, 1)) err(1, "listen");
  name = name_of(listener);
  if (connect(end, (void*)&name, sizeof name)) err(1, "connect");
  __u64 cookie;
  getsockopt(end, SOL_SOCKET, SO_COOKIE, &cookie, &(socklen_t){sizeof cookie});
  enum { kTimes = 50000 };
  int right = 0;
  const clock_t start = clock();
  for (int time = 0; time < kTimes; ++time) right += has_ticket(end, by_bind, cookie);
  printf("  %d of %d tickets, %.2f us each\n", right, kTimes, (double)(clock() - start) / kTimes);
  if (!by_bind) return;
  ask_by_bind(end);
  printf("  own address amid a question: %s\n", inet_ntoa(name_of(end).sin_addr));
}

static void attach(struct bpf_object* object, const char* name, int cgroup) {
  if (!bpf_program__attach_cgroup(bpf_object__find_program_by_name(object, name), cgroup)) err(1, "%s", name);
}

int main(int count, char** words) {
  if (count != 4) errx(2, "usage: other_hooks OBJECT NEW_CGROUP WAY");
  if (mkdir(words[2], 0700) != 0) err(1, "%s", words[2]);
  if (fork() != 0) return wait(NULL), rmdir(words[2]);
  const int cgroup = open(words[2], O_RDONLY | O_DIRECTORY), by_bind = strcmp(words[3], "bind") == 0;
  struct bpf_object* object = bpf_object__open(words[1]);
  if (!object || bpf_object__load(object) != 0) err(1, "%s", words[1]);
  if (write(openat(cgroup, "cgroup.procs", O_WRONLY), "0", 1) != 1) err(1, "cgroup.procs");
  if (strcmp(words[3], "getsockopt") == 0) attach(object, "by_getsockopt", cgroup);
  if (strcmp(words[3], "setsockopt") == 0) attach(object, "by_setsockopt", cgroup);
  if (by_bind) attach(object, "by_bind", cgroup), attach(object, "by_getsockname", cgroup);
  printf("%s\n", words[3]);
  make_mistakes();
  if (by_bind || strcmp(words[3], "getsockopt") == 0) ask(by_bind);
}
