// A program that breaks the rules from inside a lab VM, to test the product's guards. It talks only to that
// VM's agent and to the server that it is given.
//
//   rogue offer SERVER [LOCAL REMOTE COOKIE]   offers its own connection, or one so described; prints the
//   outcome
//   rogue scribble|claim|flood|hoard SERVER    prints its counts as it goes, until it is killed
#include <fmt/format.h>
#include <linux/futex.h>
#include <sys/syscall.h>

#include <climits>
#include <cstring>
#include <deque>
#include <random>
#include <thread>

#include "base/passing.hpp"
#include "mock_guest.hpp"
#include "protocol/channel/claim.hpp"
#include "protocol/channel/waking.hpp"

namespace {

using namespace nearwire;
using namespace nearwire::isolation;
using namespace std::chrono_literals;
using sockets::Endpoint;

std::mt19937_64 draw(1);

void say(const std::string& line) {
  fmt::print("{}\n", line);
  std::fflush(stdout);
}

wire::Endpoint on_the_wire(const std::string& text) {
  const Endpoint endpoint = Endpoint::parse(text);
  wire::Endpoint result{{0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0xff, 0xff}, endpoint.port, 0};
  std::memcpy(&result.address[12], endpoint.address.raw(), 4);
  return result;
}

void offer(const Endpoint& server, std::span<char*> claim) {
  MockGuest guest;
  const base::Descriptor connection = dial(server);
  wire::Offer message = offer_of(connection.get());
  if (claim.size() == 3) {
    message.local = on_the_wire(claim[0]);
    message.remote = on_the_wire(claim[1]);
    if (const uint64_t cookie = std::stoull(claim[2])) message.cookie = cookie;
  }
  guest.send(message);
  const auto answer = guest.await_answer(2s);
  if (guest.channels.empty()) return say(answer ? "refused" : "unanswered");
  const int memfd = guest.channels[0].descriptors[0].get();
  const bool resized = ftruncate(memfd, 0) == 0 || ftruncate(memfd, 2 * sizeof(channel::Channel)) == 0;
  say(resized ? "granted, and resized" : "granted");
}

void fill_at_random(std::span<std::byte> bytes) {
  for (std::byte& byte : bytes) byte = static_cast<std::byte>(draw());
}

template <typename Part>
void spoil(Part& part) {
  const auto bytes = std::as_writable_bytes(std::span(&part, 1));
  const size_t offset = draw() % bytes.size();
  fill_at_random(bytes.subspan(offset, std::min<size_t>(1 + draw() % 8, bytes.size() - offset)));
}

// Mostly the words that are in use, and at times a record that is well formed, so that the peer goes on
// reading.
void scribble_once(Granted& granted, wire::Mailbox& mailbox) {
  channel::Channel& memory = *granted.memory;
  const uint32_t peer = 1 - granted.grant.side;
  channel::Ring& ring = memory.slots[0].ring[peer];
  switch (draw() % 9) {
    case 6:
      spoil(memory.cell(draw() % 2));
      break;
    case 0:
      spoil(memory.header);
      break;
    case 1:
      spoil(memory.doorbell);
      break;
    case 2:
      spoil(memory.free_chunks[draw() % 4]);
      break;
    case 3:
      spoil(memory.slots[0]);
      break;
    case 4:
      spoil(memory.early_ends[0]);
      break;
    case 5:
      spoil(mailbox);
      break;
    default: {
      const channel::RecordHeader header{static_cast<uint16_t>(1 + draw() % 2000),
                                         static_cast<uint16_t>(draw() % 8), static_cast<uint16_t>(draw() % 8),
                                         0};
      const uint64_t chunk = draw() % 8;
      std::memcpy(memory.pool[chunk], &header, sizeof header);
      const uint32_t written = channel::Tail{ring.tail.load()}.written() + header.length;
      ring.tail.store(channel::Tail::kArmed | (chunk << channel::Tail::kNewestShift) | written);
    }
  }
  channel::announce(memory.doorbell[peer], draw() % 2 == 0 ? 0 : draw() % channel::kSlots, ring);
  channel::bell_is_wanted(memory.doorbell[peer], channel::Requests::kClaim);
  shutdown(granted.descriptors[2].get(), SHUT_RD);
  syscall(SYS_futex, &ring.sleeping, FUTEX_WAKE, INT_MAX, nullptr, nullptr, 0);
}

void scribble_on(MockGuest& guest, uint64_t cookie, int number) {
  Granted& granted = guest.channels.at(0);
  granted.memory->end(0, granted.grant.side).hold.store(channel::Hold::kAttached);
  std::this_thread::sleep_for(10ms);
  for (int count = 0; count < 300; ++count) {
    scribble_once(granted, *guest.mailbox);
    // The agent then acts on whatever the slot says.
    if (number % 2 == 0 && count >= 200) guest.send(wire::RecallSocket{.cookie = cookie});
    if (count % 10 == 0) std::this_thread::sleep_for(100us);
  }
  say(fmt::format("scribbled on {}", number));
}

[[noreturn]] void scribble(const Endpoint& server) {
  for (int channels = 0;;) {
    MockGuest guest;
    const base::Descriptor connection = dial(server);
    const uint64_t cookie = offer_of(connection.get()).cookie;
    guest.send(offer_of(connection.get()));
    std::optional<wire::Type> answer;
    for (int bytes = 0; bytes < 10 && !answer; ++bytes) {
      send(connection.get(), "x", 1, MSG_NOSIGNAL);  // a guest reads its Grant only in a call
      answer = guest.await_answer(20ms);
    }
    if (answer != wire::Type::kAttach) continue;
    scribble_on(guest, cookie, ++channels);
  }
}

// The same in a channel whose slots are claimed. Each round has a new session, and so a new channel.
[[noreturn]] void scribble_on_claims(const Endpoint& server) {
  for (int channels = 0;;) {
    MockGuest guest;
    const base::Descriptor connection = dial(server, true);
    wire::Ticket ticket{};
    const auto joins = [&](const Granted& granted) {
      return channel::join_slot(*granted.memory, 0, granted.grant.side, ticket.peers_cookie);
    };
    bool has_joined = false;
    for (int bytes = 0; bytes < 100 && !has_joined; ++bytes) {
      ticket = ask_for_ticket(connection.get(), wire::Question::kSign);
      if (guest.channels.empty() && ticket.peers_name != 0)
        guest.send(wire::Meet{.may_be_itself = 0, .name = ticket.peers_name, .netns = ticket.peers_netns});
      send(connection.get(), "x", 1, MSG_NOSIGNAL);
      guest.await_answer(5ms);
      has_joined = !guest.channels.empty() && joins(guest.channels[0]);
    }
    if (!has_joined) continue;
    scribble_on(guest, ticket.cookie, ++channels);
  }
}

// Sessions that never read their answers, callers that never speak, and messages that make no sense.
[[noreturn]] void flood(const Endpoint& server) {
  const base::Descriptor connection = dial(server);
  std::deque<MockGuest> guests;
  std::deque<base::Descriptor> silent;
  for (uint64_t round = 1, sent = 0;; ++round) {
    MockGuest& guest = guests.emplace_back();
    wire::Offer message = offer_of(connection.get());
    for (int count = 0; count < 300; ++count) {
      message.descriptor = static_cast<int32_t>(draw() % 1'000'000);
      message.flags = draw() % 4;
      message.remote.port = static_cast<uint16_t>(draw());
      if (draw() % 8 == 0) spoil(message.local);
      sent += guest.send(message) ? 1 : 0;
    }
    silent.push_back(dial_agent());
    std::array<std::byte, 100> noise{};
    fill_at_random(noise);
    const auto type = static_cast<uint32_t>(draw() % 12);
    std::memcpy(noise.data(), &type, sizeof type);
    base::send_message(dial_agent().get(), std::span(noise).first(draw() % noise.size()),
                       std::vector<int>(draw() % 4, connection.get()));
    if (guests.size() > 300) guests.pop_front();
    if (silent.size() > 300) silent.pop_front();
    if (round % 100 == 0) say(fmt::format("sent {}", sent));
  }
}

// A lane for each connection gets it a channel for each. It grows them all, and leaves no chunk free.
[[noreturn]] void hoard(const Endpoint& server) {
  MockGuest guest;
  std::vector<base::Descriptor> connections;
  for (int refusals = 0;; std::this_thread::sleep_for(2ms)) {
    if (connections.size() < wire::kMostChannels) {
      wire::Offer message = offer_of(connections.emplace_back(dial(server)).get());
      message.lane = connections.size();
      guest.send(message);
      if (guest.await_answer(1s) == wire::Type::kRefuse)
        say(fmt::format("refused {} with {} held", ++refusals, guest.channels.size()));
    }
    for (Granted& granted : guest.channels) {
      for (auto& word : granted.memory->free_chunks) word.store(0);
      granted.memory->header.mapped_blocks[granted.grant.side].store(channel::kBlocks);
      guest.send(wire::Grow{.channel = granted.grant.channel});
    }
  }
}

}  // namespace

int main(int argc, char** argv) {
  const std::span arguments(argv, argc);
  if (argc < 3) return say("usage: rogue offer|scribble|claim|flood|hoard SERVER"), 2;
  const std::string mode = arguments[1];
  const Endpoint server = Endpoint::parse(arguments[2]);
  if (mode == "scribble") scribble(server);
  if (mode == "claim") scribble_on_claims(server);
  if (mode == "flood") flood(server);
  if (mode == "hoard") hoard(server);
  offer(server, arguments.subspan(3));
}
