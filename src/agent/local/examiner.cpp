#include "agent/local/examiner.hpp"

#include <sched.h>

#include <algorithm>
#include <list>

#include "base/error.hpp"
#include "base/log.hpp"
#include "sockets/references.hpp"

namespace nearwire::agent {
namespace {

using sockets::Conntrack;
using sockets::Flow;
using to_broker::Finding;

// The loop can pair no more than about four threads examine.
size_t examining_threads() {
  cpu_set_t cores;
  return sched_getaffinity(0, sizeof cores, &cores) == 0 ? std::clamp(CPU_COUNT(&cores) / 2, 2, 4) : 4;
}

Flow flow_of(const wire::Offer& offer) {
  return {sockets::Endpoint::from(offer.local), sockets::Endpoint::from(offer.remote)};
}

// In the VM's namespace.
Finding examine_as_named(Network& vm, const std::shared_ptr<const Process>& process, Ticket ticket,
                         const wire::Offer& offer) {
  Finding found{ticket, offer, true};
  const auto interface = static_cast<uint32_t>(offer.interface);
  // This comes first, so that the check of the cookie shows whose numbers were read.
  found.sequences = sockets::read_sequences(flow_of(offer), interface);
  found.is_shared =
      offer.references.descriptors != 0 && !sockets::has_only(offer.references, flow_of(offer), interface);
  const auto socket =
      vm.find_socket(TcpTable::Claimed{flow_of(offer), offer.cookie, interface, process, offer.descriptor});
  found.is_named_right = socket.has_value();
  const auto held = socket && socket->established ? process->socket_at(offer.descriptor) : std::nullopt;
  found.is_true = held && socket->inode == held->inode && socket->uid == held->uid;
  if (found.is_true && found.sequences)
    vm.restored().correct(*found.sequences, flow_of(offer), *process, offer.descriptor, socket->inode);
  return found;
}

// Searches one firewall's other zones for helpers, once for each port of a batch.
class OtherZones {
 public:
  template <typename Search>
  void amend(Finding::Translation& entry, const Flow& flow, Search search) {
    const int family = flow.local.address.family();
    for (const uint16_t port : {flow.local.port, flow.remote.port}) {
      if ((entry && entry->is_rewritten) || !Conntrack::is_helpers_port(port)) continue;
      const auto [known, is_new] = helped_.try_emplace({family, port});
      if (is_new) known->second = search(family, port);
      if (known->second.contains(flow)) entry = Conntrack::Entry{flow, false, true};
    }
  }

 private:
  std::map<std::pair<int, uint16_t>, std::set<Flow>> helped_;
};

// The firewalls that had any entry after the offers had come.
struct Tables {
  bool is_in_vm;
  Conntrack* host;  // or null
  OtherZones vms_zones{};
  OtherZones hosts_zones{};
};

// Every offer is translated, not only those to unknown addresses: to avoid a clash with a translated
// connection, the firewall can give a plain one the ports that a third believes it has.
Finding examine_one(Network& vm, Tables& tables, const Examiner::Case& one) {
  Finding found = examine_as_named(vm, one.process, one.item.ticket, one.item.offer);
  for (const sockets::Endpoint& peer : one.item.guesses) {
    if (found.is_named_right) break;
    wire::Offer renamed = one.item.offer;
    std::ranges::copy(peer.address.bytes, renamed.remote.address);
    renamed.remote.port = peer.port;
    const Finding guessed = examine_as_named(vm, one.process, one.item.ticket, renamed);
    if (guessed.is_named_right) found = guessed;
  }
  if (!one.item.wants_translations) return found;
  const Flow flow = flow_of(found.offer);
  if (tables.is_in_vm) {
    found.in_vm = vm.find_translation(flow);
    tables.vms_zones.amend(found.in_vm, flow, [&](int family, uint16_t port) {
      return vm.with_firewall([&](Conntrack& table) { return table.helped(family, port); });
    });
  }
  if (tables.host != nullptr) {
    const Flow outside = found.in_vm ? found.in_vm->beyond : flow;
    found.in_host = tables.host->find(outside);
    tables.hosts_zones.amend(found.in_host, outside, std::bind_front(&Conntrack::helped, tables.host));
  }
  return found;
}

constexpr auto kNever = std::chrono::seconds::max();

template <typename Read>
std::chrono::seconds timeout_from(Read read) try {
  return read().value_or(kNever);
} catch (const std::exception& error) {
  log::warning("firewall_not_read", {{"error", error.what()}});
  return kNever;
}

}  // namespace

// The host's, once for each job that can be running, so that they do not take turns.
class Examiner::HostFirewalls {
 public:
  explicit HostFirewalls(size_t count) {
    while (free_.size() < count) free_.emplace_back(netns_.get());
  }

  // `use` must not throw.
  template <typename Use>
  void lend(Use use) {
    std::list<Conntrack> lent;
    std::unique_lock lock(mutex_);
    lent.splice(lent.end(), free_, free_.begin());
    lock.unlock();
    use(lent.front());
    lock.lock();
    free_.splice(free_.end(), lent);
  }

 private:
  base::Descriptor netns_ = base::current_netns();
  std::mutex mutex_;
  std::list<Conntrack> free_;
};

Examiner::Examiner(asio::io_context& loop, const to_broker::Line& broker)
    : loop_(loop),
      broker_(broker),
      threads_(examining_threads()),
      host_(std::make_shared<HostFirewalls>(threads_ + 1)),
      batches_(loop, threads_, Errands::Growth::kAtOnce),
      askings_(loop) {
  if (const int refusal = sockets::bpf_refusal())
    log::warning("bpf_refused", {{"error", std::generic_category().message(refusal)}});
  // Loaded now, so that no offer waits for it and a shortage of descriptors cannot fail it for good.
  if (const int refusal = sockets::counting_refusal())
    log::info("holders_not_counted", {{"error", std::generic_category().message(refusal)}});
}

// Small batches that come together share a job.
void Examiner::examine(const Site& site, std::vector<Case> cases) {
  constexpr size_t kWorthAJob = 128;
  gathered_cases_ += cases.size();
  gathered_.push_back({site.id, site.network, std::move(cases)});
  if (gathered_cases_ >= kWorthAJob) return start_job();
  if (gathered_.size() == 1) asio::post(loop_, [this] { start_job(); });
}

void Examiner::start_job() {
  if (gathered_.empty()) return;
  gathered_cases_ = 0;
  auto job = [hosts = host_, batches = std::exchange(gathered_, {})] {
    std::vector<to_broker::Examined> answers;
    hosts->lend([&](Conntrack& host) { answers = examine_all(batches, host); });
    return answers;
  };
  batches_.add(std::move(job), [this](std::future<std::vector<to_broker::Examined>> answers) {
    for (to_broker::Examined& answer : answers.get()) broker_(std::move(answer));
  });
}

// Every offer gets a finding, even if the kernel fails to answer.
std::vector<to_broker::Examined> Examiner::examine_all(const std::vector<Batch>& batches, Conntrack& host) {
  std::vector<to_broker::Examined> answers;
  std::optional<base::NetnsVisit> visit;
  std::optional<bool> host_is_empty;
  for (const auto& [vm, network, cases] : batches) {
    std::vector<Finding>& findings = answers.emplace_back(to_broker::Examined{vm, {}}).findings;
    for (const Case& each : cases) findings.push_back({each.item.ticket, each.item.offer});
    if (sockets::bpf_refusal() != 0) continue;
    try {
      const int netns = network->netns().descriptor.get();
      visit ? void(base::check(setns(netns, CLONE_NEWNET), "cannot enter a VM")) : void(visit.emplace(netns));
      if (!host_is_empty) host_is_empty = host.is_empty();
      Tables tables{cases.size() == 1 || !network->with_firewall(std::mem_fn(&Conntrack::is_empty)),
                    *host_is_empty ? nullptr : &host};
      for (size_t index = 0; index < cases.size(); ++index) {
        if (cases[index].process) findings[index] = examine_one(*network, tables, cases[index]);
      }
    } catch (const std::exception& error) {
      log::warning("offers_not_examined", {{"error", error.what()}});
    }
  }
  return answers;
}

void Examiner::ask_firewalls(std::map<VmId, std::shared_ptr<Network>> networks) {
  auto job = [hosts = host_, networks = std::move(networks)] {
    std::chrono::seconds of_host{};
    hosts->lend([&](Conntrack& host) { of_host = timeout_from([&] { return host.idle_timeout(); }); });
    to_broker::Firewalls answer;
    for (const auto& [vm, network] : networks) {
      const auto own = [&its = *network] { return its.with_firewall(std::mem_fn(&Conntrack::idle_timeout)); };
      if (const auto timeout = std::min(of_host, timeout_from(own)); timeout != kNever)
        answer.timeouts.emplace(vm, timeout);
    }
    return answer;
  };
  askings_.add(std::move(job), [this](std::future<to_broker::Firewalls> answer) { broker_(answer.get()); });
}

}  // namespace nearwire::agent
