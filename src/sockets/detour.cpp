#include "sockets/detour.hpp"

#include <netinet/tcp.h>

#include <algorithm>
#include <cstring>
#include <fstream>
#include <map>
#include <sstream>
#include <thread>

#include "sockets/segment.hpp"
#include "sockets/tap.hpp"

namespace nearwire::sockets {
namespace {

using namespace std::chrono_literals;

constexpr int kStubsTimer = 3;  // marks what remains of a closed socket
constexpr size_t kBatch = 32;   // so few that their answers fit the tap beside other traffic
constexpr auto kLateAnswers = 20ms;

// An address is one or four words in hexadecimal, each in the machine's byte order. The port follows a colon.
Endpoint read_endpoint(std::istream& fields) {
  std::string text;
  fields >> text;
  const size_t colon = text.find(':');
  std::array<uint32_t, 4> words{};
  for (size_t word = 0; word < colon / 8; ++word)
    words.at(word) = std::stoul(text.substr(8 * word, 8), nullptr, 16);
  return {Address::from(colon == 8 ? AF_INET : AF_INET6, words.data()),
          static_cast<uint16_t>(std::stoul(text.substr(colon + 1), nullptr, 16))};
}

}  // namespace

std::vector<TableEntry> read_tcp_table() {
  std::vector<TableEntry> entries;
  for (const char* name : {"/proc/thread-self/net/tcp", "/proc/thread-self/net/tcp6"}) {
    std::ifstream table(name);
    std::string line;
    for (std::getline(table, line); std::getline(table, line);) {
      std::istringstream fields(line);
      std::string skipped;
      fields >> skipped;
      const Flow flow{read_endpoint(fields), read_endpoint(fields)};
      int state = 0;
      uint32_t unacknowledged = 0;
      int timer = 0;
      uint64_t inode = 0;
      // `skipped` takes the unread bytes, the timer's time, the repeats, the user and the probes.
      fields >> std::hex >> state >> unacknowledged >> skipped >> timer >> skipped >> skipped >> skipped >>
          skipped >> std::dec >> inode;
      if (state == TCP_LISTEN || (state == TCP_SYN_RECV && inode == 0) || timer == kStubsTimer) continue;
      entries.push_back({flow, state == TCP_SYN_SENT, state == TCP_CLOSE_WAIT && unacknowledged == 0,
                         inode != 0 || state == TCP_ESTABLISHED || state == TCP_CLOSE_WAIT});
    }
  }
  return entries;
}

size_t reset_with_packets(std::set<Flow> flows) {
  const std::vector<Flow> all(flows.begin(), flows.end());
  const Tap tap(Tap::kEveryInterface, Tap::Direction::kLeaving);
  Injectors injectors;
  const auto reset_those_that_answered = [&] {
    tap.receive([&](const Tap::Packet& packet) {
      tcphdr header{};
      if (packet.protocol != IPPROTO_TCP || packet.rest.size() < sizeof header) return;
      std::memcpy(&header, packet.rest.data(), sizeof header);
      const Flow flow{{packet.from, ntohs(header.th_sport)}, {packet.to, ntohs(header.th_dport)}};
      if ((header.th_flags & TH_ACK) != 0 && flows.erase(flow) != 0)
        injectors.try_to_send(flow.reversed(), {.flags = Segment::kReset, .sequence = ntohl(header.th_ack)});
    });
  };
  for (size_t sent = 0; const Flow& flow : all) {
    injectors.try_to_send(flow.reversed(), {.flags = Segment::kSyn});
    if (++sent % kBatch == 0 || sent == all.size()) reset_those_that_answered();
  }
  // A busy kernel leaves packets to a thread of its own.
  if (!flows.empty()) std::this_thread::sleep_for(kLateAnswers);
  reset_those_that_answered();
  return all.size() - flows.size();
}

}  // namespace nearwire::sockets
