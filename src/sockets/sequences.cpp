#include "sockets/sequences.hpp"

#include <arpa/inet.h>
#include <linux/bpf.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <cerrno>
#include <cstddef>
#include <cstring>
#include <vector>

#include "base/descriptor.hpp"
#include "base/netns.hpp"

namespace nearwire::sockets {
namespace {

// The made-up packet that carries the question in and the answer out.
struct Packet {
  uint8_t ethernet[16];
  uint8_t tuple[sizeof(bpf_sock_tuple)];  // as an arriving segment has it
  uint32_t state;                         // stays 0 if there is no socket
  uint32_t interface;
  Sequences sequences;
};

using Code = std::vector<bpf_insn>;

// A call takes its arguments from register 1 on, returns in register 0, and keeps those from 6 on.
enum Register : uint8_t { kResult, kFirst, kSecond, kThird, kFourth, kFifth, kPacket, kSocket };

bpf_insn load(Register to, Register from, int16_t at, uint8_t width = BPF_W) {
  return {static_cast<uint8_t>(BPF_LDX | BPF_MEM | width), to, from, at, 0};
}

bpf_insn answer(int16_t at, Register from) {
  return {BPF_STX | BPF_MEM | BPF_W, kPacket, from, at, 0};
}

bpf_insn copy(Register to, Register from) {
  return {BPF_ALU64 | BPF_MOV | BPF_X, to, from, 0, 0};
}

bpf_insn with_number(uint8_t operation, Register to, int32_t number) {
  return {static_cast<uint8_t>(BPF_ALU64 | operation), to, 0, 0, number};
}

bpf_insn call(bpf_func_id helper) {
  return {BPF_JMP | BPF_CALL, 0, 0, 0, helper};
}

// `before` ends with a jump, which is aimed past `skipped`.
Code around(Code before, const Code& skipped, const Code& after) {
  before.back().off = static_cast<int16_t>(skipped.size());
  before.insert(before.end(), skipped.begin(), skipped.end());
  before.insert(before.end(), after.begin(), after.end());
  return before;
}

Code lookup_code(int32_t tuple_size) {
  constexpr bpf_insn kIfNull{BPF_JMP | BPF_JEQ, kResult, 0, 0, 0};
  const Code report{load(kFirst, kSocket, offsetof(bpf_sock, state)),
                    answer(offsetof(Packet, state), kFirst),
                    load(kFirst, kSocket, offsetof(bpf_sock, bound_dev_if)),
                    answer(offsetof(Packet, interface), kFirst),
                    load(kFirst, kResult, offsetof(bpf_tcp_sock, snd_una)),
                    load(kSecond, kResult, offsetof(bpf_tcp_sock, bytes_acked), BPF_DW),
                    load(kThird, kResult, offsetof(bpf_tcp_sock, rcv_nxt)),
                    load(kFourth, kResult, offsetof(bpf_tcp_sock, bytes_received), BPF_DW),
                    answer(offsetof(Packet, sequences.unacknowledged), kFirst),
                    answer(offsetof(Packet, sequences.acknowledged), kSecond),
                    answer(offsetof(Packet, sequences.expected), kThird),
                    answer(offsetof(Packet, sequences.received), kFourth)};
  const Code examine =
      around({copy(kSocket, kResult), copy(kFirst, kSocket), call(BPF_FUNC_tcp_sock), kIfNull}, report,
             {copy(kFirst, kSocket), call(BPF_FUNC_sk_release)});
  const Code look_up =
      around({copy(kSecond, kPacket), with_number(BPF_ADD, kSecond, offsetof(Packet, tuple)),
              with_number(BPF_MOV, kThird, tuple_size), with_number(BPF_MOV, kFourth, BPF_F_CURRENT_NETNS),
              with_number(BPF_MOV, kFifth, 0), call(BPF_FUNC_sk_lookup_tcp), kIfNull},
             examine, {});
  return around({load(kPacket, kFirst, offsetof(__sk_buff, data)),
                 load(kSecond, kFirst, offsetof(__sk_buff, data_end)),
                 copy(kThird, kPacket),
                 with_number(BPF_ADD, kThird, sizeof(Packet)),
                 {BPF_JMP | BPF_JGT | BPF_X, kThird, kSecond, 0, 0}},
                look_up, {with_number(BPF_MOV, kResult, 0), {BPF_JMP | BPF_EXIT, 0, 0, 0, 0}});
}

// The kernel wants every unused byte to be zero, and braces clear only the union's first member.
bpf_attr blank_request() {
  bpf_attr request;
  std::memset(&request, 0, sizeof request);
  return request;
}

class Lookup {
 public:
  explicit Lookup(int32_t tuple_size) {
    const Code code = lookup_code(tuple_size);
    bpf_attr request = blank_request();
    request.prog_type = BPF_PROG_TYPE_SCHED_CLS;
    request.insn_cnt = code.size();
    request.insns = reinterpret_cast<uintptr_t>(code.data());
    request.license = reinterpret_cast<uintptr_t>("");
    std::string_view("nearwire").copy(request.prog_name, sizeof request.prog_name - 1);
    long program = 0;
    // The verifier gives up if a signal is pending.
    while ((program = syscall(SYS_bpf, BPF_PROG_LOAD, &request, sizeof request)) < 0 && errno == EAGAIN) {
    }
    program_ = base::Descriptor(static_cast<int>(program));
    if (Packet trial{}; program < 0 || !run(trial, 0)) refusal_ = errno;
  }

  [[nodiscard]] int refusal() const { return refusal_; }

  bool run(Packet& packet, uint32_t interface) const {
    __sk_buff context{};
    context.ifindex = interface;
    bpf_attr request = blank_request();
    request.test.prog_fd = program_.get();
    request.test.data_in = request.test.data_out = reinterpret_cast<uintptr_t>(&packet);
    request.test.data_size_in = request.test.data_size_out = sizeof packet;
    request.test.ctx_in = reinterpret_cast<uintptr_t>(&context);
    request.test.ctx_size_in = sizeof context;
    return syscall(SYS_bpf, BPF_PROG_TEST_RUN, &request, sizeof request) == 0;
  }

 private:
  base::Descriptor program_;
  int refusal_ = 0;
};

// Never destroyed, since a detached thread may be using one as the process ends.
const Lookup& lookup_for(int family) {
  static const Lookup& v4 = *new Lookup(sizeof(bpf_sock_tuple{}.ipv4));
  static const Lookup& v6 = *new Lookup(sizeof(bpf_sock_tuple{}.ipv6));
  return family == AF_INET ? v4 : v6;
}

std::optional<Sequences> read_at(const SocketPlace& place) {
  const base::NetnsVisit visit(place.netns);
  return read_sequences(place.flow, place.interface);
}

// The end that called counts its SYN among what has been acknowledged, and no reader counts one.
bool began_alike(const Sequences& writer, const Sequences& reader) {
  return (reader.expected - reader.received) - (writer.unacknowledged - writer.acknowledged) <= 1;
}

}  // namespace

int bpf_refusal() {
  const int of_v4 = lookup_for(AF_INET).refusal();
  return of_v4 != 0 ? of_v4 : lookup_for(AF_INET6).refusal();
}

std::optional<Sequences> read_sequences(const Flow& flow, uint32_t interface) {
  const auto& [local, remote] = flow;
  const Lookup& lookup = lookup_for(local.address.family());
  const size_t size = local.address.raw_size();
  const uint16_t ports[] = {htons(remote.port), htons(local.port)};
  Packet packet{};
  std::memcpy(packet.tuple, remote.address.raw(), size);
  std::memcpy(packet.tuple + size, local.address.raw(), size);
  std::memcpy(packet.tuple + 2 * size, ports, sizeof ports);
  if (lookup.refusal() != 0 || !lookup.run(packet, interface)) return std::nullopt;
  // With no such connection, the kernel finds the listener that would accept it.
  const bool is_connected =
      packet.state != 0 && packet.state != BPF_TCP_LISTEN && packet.state != BPF_TCP_SYN_SENT;
  return is_connected && packet.interface == interface ? std::optional(packet.sequences) : std::nullopt;
}

// Nearness proves nothing. A first number is a hash of the addresses plus a clock, so two connections with
// the same addresses begin only as far apart as they were opened.
bool are_one_connection(const SocketPlace& one, const SocketPlace& other) {
  const auto ones = read_at(one);
  const auto others = read_at(other);
  return ones && others && began_alike(*ones, *others) && began_alike(*others, *ones);
}

}  // namespace nearwire::sockets
