#include "sockets/diag.hpp"

#include <arpa/inet.h>
#include <linux/inet_diag.h>
#include <linux/sock_diag.h>

#include <algorithm>
#include <cerrno>
#include <cstring>
#include <system_error>

namespace nearwire::sockets {
namespace {

constexpr uint8_t kRetransmissionTimer = 1;  // as sock_diag(7) numbers the timers
constexpr uint8_t kInfo = 1 << (INET_DIAG_INFO - 1) | 1 << (INET_DIAG_TOS - 1) | 1 << (INET_DIAG_TCLASS - 1);

template <typename Body>
struct DiagRequest {
  DiagRequest(uint16_t type, uint16_t flags)
      : header{sizeof *this, type, static_cast<uint16_t>(NLM_F_REQUEST | flags), 0, 0} {}

  nlmsghdr header;
  Body body{};
};

constexpr uint32_t bit(State state) {
  return 1U << static_cast<int>(state);
}

// The kernel files IPv6 sockets with mapped addresses under IPv4, so the address alone decides the family.
DiagRequest<inet_diag_req_v2> request_for(uint16_t type, const Flow& flow, uint64_t cookie,
                                          uint32_t interface) {
  DiagRequest<inet_diag_req_v2> request(type, NLM_F_ACK);
  request.body.sdiag_family = flow.local.address.family();
  request.body.sdiag_protocol = IPPROTO_TCP;
  inet_diag_sockid& id = request.body.id;
  id.idiag_sport = htons(flow.local.port);
  id.idiag_dport = htons(flow.remote.port);
  std::memcpy(id.idiag_src, flow.local.address.raw(), flow.local.address.raw_size());
  std::memcpy(id.idiag_dst, flow.remote.address.raw(), flow.remote.address.raw_size());
  id.idiag_if = interface;
  std::memcpy(id.idiag_cookie, &cookie, sizeof cookie);
  return request;
}

int read_attribute(const nlattr* attribute, void* data) {
  auto& socket = *static_cast<TcpSocket*>(data);
  if (mnl_attr_get_type(attribute) == INET_DIAG_INFO) {
    const size_t size = std::min<size_t>(mnl_attr_get_payload_len(attribute), sizeof(tcp_info));
    std::memcpy(&socket.info, mnl_attr_get_payload(attribute), size);
  } else if (mnl_attr_get_type(attribute) == INET_DIAG_CGROUP_ID) {
    socket.cgroup = mnl_attr_get_u64(attribute);
  } else if (mnl_attr_get_type(attribute) == INET_DIAG_MARK) {
    socket.mark = mnl_attr_get_u32(attribute);
  } else if (mnl_attr_get_type(attribute) ==
             (socket.flow.remote.address.is_v4() ? INET_DIAG_TOS : INET_DIAG_TCLASS)) {
    socket.service = mnl_attr_get_u8(attribute);
  } else if (mnl_attr_get_type(attribute) == INET_DIAG_ULP_INFO) {
    const auto* name = static_cast<const nlattr*>(mnl_attr_get_payload(attribute));
    socket.is_subflow =
        mnl_attr_get_type(name) == INET_ULP_INFO_NAME && std::strcmp(mnl_attr_get_str(name), "mptcp") == 0;
  }
  return MNL_CB_OK;
}

TcpSocket decode(const nlmsghdr& message) {
  const auto& record = *static_cast<const inet_diag_msg*>(mnl_nlmsg_get_payload(&message));
  TcpSocket socket{};
  socket.flow.local = {Address::from(record.idiag_family, record.id.idiag_src), ntohs(record.id.idiag_sport)};
  socket.flow.remote = {Address::from(record.idiag_family, record.id.idiag_dst),
                        ntohs(record.id.idiag_dport)};
  std::memcpy(&socket.cookie, record.id.idiag_cookie, sizeof socket.cookie);
  socket.interface = record.id.idiag_if;
  socket.state = static_cast<State>(record.idiag_state);
  socket.inode = record.idiag_inode;
  socket.uid = record.idiag_uid;
  socket.unread = record.idiag_rqueue;
  socket.unacknowledged = record.idiag_wqueue;
  socket.resend_in_ms = record.idiag_timer == kRetransmissionTimer ? record.idiag_expires : 0;
  mnl_attr_parse(&message, sizeof record, read_attribute, &socket);
  return socket;
}

// The kernel's filter is a program of forward jumps, which accepts a socket by landing exactly on its end.
struct Clause {
  inet_diag_bc_op test{INET_DIAG_BC_D_COND, offsetof(Clause, accept), sizeof(Clause)};
  uint8_t family = 0;  // with the next three, an inet_diag_hostcond
  uint8_t prefix_bits = 0;
  int32_t port = -1;
  std::array<uint8_t, 16> address{};
  inet_diag_bc_op accept{INET_DIAG_BC_JMP, sizeof(inet_diag_bc_op), 0};  // left off the last clause
};

std::vector<Clause> filter_for(std::span<const Address> peers) {
  std::vector<Clause> clauses;
  for (const Address& peer : peers) {
    Clause& clause = clauses.emplace_back();
    clause.family = peer.family();
    clause.prefix_bits = 8 * peer.raw_size();
    std::copy_n(peer.raw(), peer.raw_size(), clause.address.begin());
    clause.accept.no = (peers.size() - clauses.size()) * sizeof(Clause);
  }
  return clauses;
}

// False for "no such socket".
bool found(int error, const char* what) {
  if (error == 0 || error == ENOENT || error == ESTALE) return error == 0;
  throw std::system_error(error, std::generic_category(), what);
}

}  // namespace

Diag::Diag() : netlink_(NETLINK_SOCK_DIAG) {}

std::optional<TcpSocket> Diag::find(const Flow& flow, uint64_t cookie, uint32_t interface, bool with_info) {
  auto request = request_for(SOCK_DIAG_BY_FAMILY, flow, cookie, interface);
  request.body.idiag_ext = with_info ? kInfo : 0;
  TcpSocket socket{};
  const int error =
      netlink_.ask(&request, sizeof request, [&](const nlmsghdr& message) { socket = decode(message); });
  // With no such connection, the kernel answers with the listener that would accept it.
  if (!found(error, "cannot look up a TCP socket") || socket.flow != flow || socket.state == State::kListen) {
    return std::nullopt;
  }
  return socket;
}

std::vector<TcpSocket> Diag::list(bool with_info, std::span<const Address> peers) {
  std::vector<TcpSocket> sockets;
  visit(with_info, peers, [&](const TcpSocket& socket) { sockets.push_back(socket); });
  return sockets;
}

void Diag::visit(bool with_info, std::span<const Address> peers,
                 const std::function<void(const TcpSocket&)>& show) {
  // A request that waits for the last ACK is no socket yet. One with Fast Open is, and may have been
  // accepted.
  dump(with_info, peers, [&](const TcpSocket& socket) {
    if (socket.state != State::kSynReceived || socket.inode != 0 || socket.info.tcpi_state != 0) show(socket);
  });
}

std::vector<Flow> Diag::flows() {
  std::vector<Flow> flows;
  dump(false, {}, [&](const TcpSocket& socket) { flows.push_back(socket.flow); });
  return flows;
}

std::vector<TcpSocket> Diag::listeners_and_time_waits() {
  DiagRequest<inet_diag_req> request(TCPDIAG_GETSOCK, NLM_F_DUMP);
  request.body.idiag_states = bit(State::kListen) | bit(State::kTimeWait);
  std::vector<TcpSocket> sockets;
  const int error = netlink_.ask(&request, sizeof request,
                                 [&](const nlmsghdr& message) { sockets.push_back(decode(message)); });
  if (error != 0) throw std::system_error(error, std::generic_category(), "cannot list TCP sockets");
  return sockets;
}

void Diag::dump(bool with_info, std::span<const Address> peers,
                const std::function<void(const TcpSocket&)>& show) {
  // The older request covers both families in one walk of the table.
  DiagRequest<inet_diag_req> request(TCPDIAG_GETSOCK, NLM_F_DUMP);
  request.body.idiag_ext = with_info ? kInfo : 0;
  request.body.idiag_states = bit(State::kEstablished) | bit(State::kSynSent) | bit(State::kFinWait1) |
                              bit(State::kFinWait2) | bit(State::kCloseWait) | bit(State::kLastAck) |
                              bit(State::kClosing) | bit(State::kSynReceived);
  alignas(nlmsghdr) std::array<char, sizeof request + MNL_ATTR_HDRLEN + kMostPeers * sizeof(Clause)> bytes{};
  auto* header = static_cast<nlmsghdr*>(std::memcpy(bytes.data(), &request, sizeof request));
  if (peers.size() > kMostPeers) throw std::length_error("too many peers for one filter");
  if (!peers.empty()) {
    const std::vector<Clause> clauses = filter_for(peers);
    mnl_attr_put(header, INET_DIAG_REQ_BYTECODE, clauses.size() * sizeof(Clause) - sizeof(inet_diag_bc_op),
                 clauses.data());
  }
  const int error =
      netlink_.ask(header, header->nlmsg_len, [&](const nlmsghdr& message) { show(decode(message)); });
  if (error != 0) throw std::system_error(error, std::generic_category(), "cannot list TCP sockets");
}

bool Diag::destroy(const TcpSocket& socket) {
  return destroy(std::array{SocketName{socket.flow, socket.cookie, socket.interface}}) != 0;
}

size_t Diag::destroy(std::span<const SocketName> sockets) {
  constexpr size_t kBatch = 64;  // so few that a complaint about each fits the receive buffer
  size_t gone = 0;
  for (size_t start = 0; start < sockets.size(); start += kBatch) {
    std::vector<DiagRequest<inet_diag_req_v2>> requests;
    for (const auto& [flow, cookie, interface] :
         sockets.subspan(start, std::min(kBatch, sockets.size() - start)))
      requests.emplace_back(request_for(SOCK_DESTROY, flow, cookie, interface)).header.nlmsg_flags =
          NLM_F_REQUEST;
    for (const int error : netlink_.tell(requests.data(), std::span(requests).size_bytes()))
      gone += found(error, "cannot reset a TCP socket") ? 0 : 1;
  }
  return sockets.size() - gone;
}

}  // namespace nearwire::sockets
