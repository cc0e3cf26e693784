#pragma once

#include "agent/broker/registry.hpp"

namespace nearwire::agent {

// The agent's part for one host: its VMs, and the pairing and the budget of their processes. It reaches them
// only by the messages of messages/messages.hpp.
struct Broker {
  struct Surroundings {
    Rota& rota;
    to_local::Line local;
    Quotas quotas;
    RecordTable& records;
    RunningTotals& totals;
    fleet::CrashMonitor& crashes;
    LeaseSigner signer;
    std::chrono::seconds probe_interval;
    std::function<void()> changed;  // see Registry
    Registry::NoticeMaker earlier_crash_notice;
  };

  explicit Broker(Surroundings surroundings) : with(std::move(surroundings)) {}

  void hear(to_broker::Message message);

  Surroundings with;
  AddressBook addresses;
  Parties parties{with.rota.loop(), with.local,          with.quotas, with.totals,
                  addresses,        with.probe_interval, with.signer};
  Registry registry{{with.rota, with.local, with.quotas, with.records, addresses, parties, with.crashes,
                     with.changed, with.earlier_crash_notice}};
};

}  // namespace nearwire::agent
