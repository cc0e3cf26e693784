// Builds nftables rules, and sends them to the kernel.
#pragma once

#include <arpa/inet.h>
#include <libnftnl/chain.h>
#include <libnftnl/common.h>
#include <libnftnl/expr.h>
#include <libnftnl/rule.h>
#include <libnftnl/table.h>
#include <linux/netfilter.h>
#include <linux/netfilter/nf_tables.h>

#include <array>
#include <chrono>
#include <optional>
#include <system_error>

#include "sockets/netlink.hpp"
#include "sockets/segment.hpp"

namespace nearwire::sockets::nftables {

// Both hooks see the socket's own addresses: one comes before all translation and the other after.
struct Hook {
  const char* chain;
  uint32_t number;
  int32_t priority;
};
inline constexpr Hook kOutput{"output", NF_INET_LOCAL_OUT, -1000};
inline constexpr Hook kInput{"input", NF_INET_LOCAL_IN, 1000};

class Rule {
 public:
  Rule& marked(nft_cmp_ops comparison, uint32_t mark = Injector::kMark) {
    nftnl_expr* load = add("meta");
    nftnl_expr_set_u32(load, NFTNL_EXPR_META_KEY, NFT_META_MARK);
    nftnl_expr_set_u32(load, NFTNL_EXPR_META_DREG, NFT_REG_1);
    return compare(comparison, &mark, sizeof mark);
  }

  // Matches TCP from `flow.local` to `flow.remote`.
  Rule& along(const Flow& flow) {
    has(NFT_META_L4PROTO, IPPROTO_TCP);
    const uint32_t source_offset = offset_of_source(flow.local.address);
    const uint32_t size = flow.local.address.raw_size();
    holds(NFT_PAYLOAD_NETWORK_HEADER, source_offset, flow.local.address.raw(), size);
    holds(NFT_PAYLOAD_NETWORK_HEADER, source_offset + size, flow.remote.address.raw(), size);
    const std::array ports{htons(flow.local.port), htons(flow.remote.port)};
    return holds(NFT_PAYLOAD_TRANSPORT_HEADER, 0, ports.data(), sizeof ports);
  }

  // Matches a segment whose only flag is RST.
  Rule& bare_reset_from(const Address& address) {
    has(NFT_META_NFPROTO, address.is_v4() ? NFPROTO_IPV4 : NFPROTO_IPV6).has(NFT_META_L4PROTO, IPPROTO_TCP);
    holds(NFT_PAYLOAD_TRANSPORT_HEADER, kFlagsOffset, &kReset, sizeof kReset);
    return holds(NFT_PAYLOAD_NETWORK_HEADER, offset_of_source(address), address.raw(), address.raw_size());
  }

  // Matches a segment with RST that has come from outside the namespace.
  Rule& reset_from_outside() {
    constexpr uint32_t kLoopback = 1;
    constexpr uint8_t kNone = 0;
    nftnl_expr* link = add("meta");
    nftnl_expr_set_u32(link, NFTNL_EXPR_META_KEY, NFT_META_IIF);
    nftnl_expr_set_u32(link, NFTNL_EXPR_META_DREG, NFT_REG_1);
    compare(NFT_CMP_NEQ, &kLoopback, sizeof kLoopback).has(NFT_META_L4PROTO, IPPROTO_TCP);
    load(NFT_PAYLOAD_TRANSPORT_HEADER, kFlagsOffset, sizeof kReset);
    nftnl_expr* mask = add("bitwise");
    nftnl_expr_set_u32(mask, NFTNL_EXPR_BITWISE_SREG, NFT_REG_1);
    nftnl_expr_set_u32(mask, NFTNL_EXPR_BITWISE_DREG, NFT_REG_1);
    nftnl_expr_set_u32(mask, NFTNL_EXPR_BITWISE_LEN, sizeof kReset);
    nftnl_expr_set(mask, NFTNL_EXPR_BITWISE_MASK, &kReset, sizeof kReset);
    nftnl_expr_set(mask, NFTNL_EXPR_BITWISE_XOR, &kNone, sizeof kNone);
    return compare(NFT_CMP_EQ, &kReset, sizeof kReset);
  }

  Rule& before(std::optional<std::chrono::system_clock::time_point> lapse) {
    if (!lapse) return *this;
    nftnl_expr* load = add("meta");
    nftnl_expr_set_u32(load, NFTNL_EXPR_META_KEY, NFT_META_TIME_NS);
    nftnl_expr_set_u32(load, NFTNL_EXPR_META_DREG, NFT_REG_1);
    const uint64_t limit = htobe64(std::chrono::nanoseconds(lapse->time_since_epoch()).count());
    nftnl_expr* swap = add("byteorder");  // a comparison goes byte by byte
    nftnl_expr_set_u32(swap, NFTNL_EXPR_BYTEORDER_SREG, NFT_REG_1);
    nftnl_expr_set_u32(swap, NFTNL_EXPR_BYTEORDER_DREG, NFT_REG_1);
    nftnl_expr_set_u32(swap, NFTNL_EXPR_BYTEORDER_OP, NFT_BYTEORDER_HTON);
    nftnl_expr_set_u32(swap, NFTNL_EXPR_BYTEORDER_LEN, sizeof limit);
    nftnl_expr_set_u32(swap, NFTNL_EXPR_BYTEORDER_SIZE, sizeof limit);
    return compare(NFT_CMP_LT, &limit, sizeof limit);
  }

  nftnl_rule* drop() {
    nftnl_expr* verdict = add("immediate");
    nftnl_expr_set_u32(verdict, NFTNL_EXPR_IMM_DREG, NFT_REG_VERDICT);
    nftnl_expr_set_u32(verdict, NFTNL_EXPR_IMM_VERDICT, NF_DROP);
    return rule_.get();
  }

  nftnl_rule* untrack() {
    add("notrack");
    return rule_.get();
  }

 private:
  static constexpr uint32_t kFlagsOffset = 13;
  static constexpr uint8_t kReset = 4;

  nftnl_expr* add(const char* kind) {
    nftnl_expr* expression = nftnl_expr_alloc(kind);
    nftnl_rule_add_expr(rule_.get(), expression);
    return expression;
  }

  static uint32_t offset_of_source(const Address& address) { return address.is_v4() ? 12 : 8; }

  Rule& has(nft_meta_keys key, uint8_t value) {
    nftnl_expr* load = add("meta");
    nftnl_expr_set_u32(load, NFTNL_EXPR_META_KEY, key);
    nftnl_expr_set_u32(load, NFTNL_EXPR_META_DREG, NFT_REG_1);
    return compare(NFT_CMP_EQ, &value, sizeof value);
  }

  Rule& holds(nft_payload_bases header, uint32_t offset, const void* value, uint32_t size) {
    return load(header, offset, size).compare(NFT_CMP_EQ, value, size);
  }

  Rule& load(nft_payload_bases header, uint32_t offset, uint32_t size) {
    nftnl_expr* load = add("payload");
    nftnl_expr_set_u32(load, NFTNL_EXPR_PAYLOAD_BASE, header);
    nftnl_expr_set_u32(load, NFTNL_EXPR_PAYLOAD_OFFSET, offset);
    nftnl_expr_set_u32(load, NFTNL_EXPR_PAYLOAD_LEN, size);
    nftnl_expr_set_u32(load, NFTNL_EXPR_PAYLOAD_DREG, NFT_REG_1);
    return *this;
  }

  Rule& compare(nft_cmp_ops comparison, const void* value, uint32_t size) {
    nftnl_expr* test = add("cmp");
    nftnl_expr_set_u32(test, NFTNL_EXPR_CMP_SREG, NFT_REG_1);
    nftnl_expr_set_u32(test, NFTNL_EXPR_CMP_OP, comparison);
    nftnl_expr_set(test, NFTNL_EXPR_CMP_DATA, value, size);
    return *this;
  }

  std::unique_ptr<nftnl_rule, void (*)(const nftnl_rule*)> rule_{nftnl_rule_alloc(), nftnl_rule_free};
};

// Changes that the kernel makes all or not at all.
class Transaction {
 public:
  // The kernel only checks a rehearsal, and loads the modules that its rules need. No hook is attached.
  explicit Transaction(uint16_t family, bool is_rehearsal = false)
      : family_(family), is_rehearsal_(is_rehearsal) {
    nftnl_batch_begin(buffer_.data(), 0);
  }

  // The table that the calls after this one change.
  void select(const std::string& table) { table_ = table.c_str(); }

  void table(uint16_t action, uint32_t flags = 0) {
    const std::unique_ptr<nftnl_table, void (*)(const nftnl_table*)> table(nftnl_table_alloc(),
                                                                           nftnl_table_free);
    nftnl_table_set_str(table.get(), NFTNL_TABLE_NAME, table_);
    nftnl_table_set_u32(table.get(), NFTNL_TABLE_FLAGS, flags);
    nftnl_table_nlmsg_build_payload(begin(action), table.get());
  }

  void chain(const Hook& hook) {
    const std::unique_ptr<nftnl_chain, void (*)(const nftnl_chain*)> chain(nftnl_chain_alloc(),
                                                                           nftnl_chain_free);
    nftnl_chain_set_str(chain.get(), NFTNL_CHAIN_TABLE, table_);
    nftnl_chain_set_str(chain.get(), NFTNL_CHAIN_NAME, hook.chain);
    if (!is_rehearsal_) {
      nftnl_chain_set_u32(chain.get(), NFTNL_CHAIN_HOOKNUM, hook.number);
      nftnl_chain_set_s32(chain.get(), NFTNL_CHAIN_PRIO, hook.priority);
    }
    nftnl_chain_nlmsg_build_payload(begin(NFT_MSG_NEWCHAIN), chain.get());
  }

  void rule(const Hook& hook, nftnl_rule* rule) {
    nftnl_rule_set_str(rule, NFTNL_RULE_TABLE, table_);
    nftnl_rule_set_str(rule, NFTNL_RULE_CHAIN, hook.chain);
    nftnl_rule_nlmsg_build_payload(begin(NFT_MSG_NEWRULE), rule);
  }

  void commit(Netlink& netlink) {
    last_->nlmsg_flags |= NLM_F_ACK;
    if (!is_rehearsal_) nftnl_batch_end(advance(), 0);
    if (const int error = netlink.ask(buffer_.data(), advance() - buffer_.data())) {
      throw std::system_error(error, std::generic_category(), "nftables refused a guard");
    }
  }

 private:
  char* advance() {
    last_ = static_cast<nlmsghdr*>(mnl_nlmsg_get_payload_tail(last_));
    return reinterpret_cast<char*>(last_);
  }

  nlmsghdr* begin(uint16_t action) {
    return nftnl_nlmsg_build_hdr(advance(), action, family_, action == NFT_MSG_DELTABLE ? 0 : NLM_F_CREATE,
                                 0);
  }

  uint16_t family_;
  bool is_rehearsal_;
  const char* table_ = nullptr;
  alignas(nlmsghdr) std::array<char, 16384> buffer_{};  // a flow takes about 1.5 KiB in each table
  nlmsghdr* last_ = reinterpret_cast<nlmsghdr*>(buffer_.data());
};

}  // namespace nearwire::sockets::nftables
