// The agent's side of a process's mailbox and bell.
#pragma once

#include <chrono>
#include <set>
#include <vector>

#include "agent/channels/waking.hpp"
#include "agent/common/running_totals.hpp"
#include "protocol/wire/mailbox.hpp"

namespace nearwire::agent {

bool is_bell(int descriptor);

void note_network_change(wire::Mailbox& mailbox, std::chrono::steady_clock::time_point time);

// The operator's switches. The guest hears when one ends.
void keep_on_tcp(wire::Mailbox& mailbox, bool is_kept);
void keep_ports_on_tcp(wire::Mailbox& mailbox, std::set<uint16_t> ports);

// Adds to the VM's account whatever the process has written that no agent has counted yet.
void count_bytes(wire::Mailbox& mailbox, RunningTotals& totals, const std::string& vm);

// Those in use among the first `count` records. Reading the file, unlike the mapping, makes no page exist.
std::vector<wire::SocketRecord> read_socket_records(int memfd, uint32_t count);

}  // namespace nearwire::agent
