#include "cli/report_page.hpp"

#include <fmt/format.h>

#include <map>

#include "cli/traffic_tables.hpp"

namespace nearwire::cli {
namespace {

constexpr size_t kMostHosts = 100;
constexpr size_t kMostRows = 200;

constexpr char kHead[] = R"(<!DOCTYPE html>
<html lang="en">
<meta charset="utf-8">
<meta name="viewport" content="width=device-width, initial-scale=1">
<meta http-equiv="Content-Security-Policy" content="default-src 'none'; style-src 'unsafe-inline'">
<title>Nearwire: traffic and advice</title>
<style>
:root { color-scheme: light dark; --rings: #1b9e77; --local: #e69f00; --remote: #8a93a3; }
body { font: 15px/1.45 system-ui, sans-serif; max-width: 76rem; margin: 2rem auto; padding: 0 1rem; }
h2 { margin-top: 2.2rem; }
#map { display: grid; gap: .8rem; grid-template-columns: repeat(auto-fill, minmax(16rem, 1fr)); }
.host { border: 1px solid #8886; border-radius: .5rem; padding: .6rem; overflow-wrap: anywhere; }
.host h3 { margin: 0 0 .4rem; font-size: 1rem; }
.host small { float: right; font-weight: normal; }
.host ul { display: flex; flex-wrap: wrap; gap: .4rem; margin: 0; padding: 0; list-style: none; }
.host li { background: #8882; border-radius: .25rem; padding: .15rem .4rem .3rem; min-width: 3rem; }
.host li.leaves { outline: 2px dashed; }
.bar { display: flex; height: .4rem; background: var(--remote); }
body > .bar { height: 1.2rem; }
.key { display: inline-block; width: .8em; height: .8em; }
.rings { background: var(--rings); } .local { background: var(--local); } .remote { background: var(--remote); }
.silent { border-left: .3rem solid #d55e00; padding-left: .6rem; }
.table { overflow: auto; max-height: 32rem; }
table { border-collapse: collapse; font-variant-numeric: tabular-nums; }
th, td { padding: .2rem .7rem; text-align: left; border-bottom: 1px solid #8883; white-space: nowrap; }
th { font-size: .8rem; position: sticky; top: 0; background: Canvas; }
.number { text-align: right; }
</style>
<h1>Traffic and advice</h1>
)";

constexpr char kKey[] = R"(<p>Messages: <span class="key rings"></span> on rings,
<span class="key local"></span> on TCP within a host, <span class="key remote"></span> to or from elsewhere.</p>
)";

std::string html(const std::string& text) {
  std::string safe;
  for (const char letter : text) {
    const bool is_special = std::string_view("&<>\"'").find(letter) != std::string_view::npos;
    safe += is_special ? fmt::format("&#{:d};", letter) : std::string(1, letter);
  }
  return safe;
}

std::string paragraph(const std::string& text, const char* style = "") {
  return fmt::format("<p class=\"{}\">{}</p>\n", style, html(text));
}

std::string bar_of(const traffic::Shares& shares) {
  return fmt::format(
      R"(<div class="bar" role="img" title="{0:.0f}% on rings, {1:.0f}% on TCP within a host">)"
      R"(<div class="rings" style="width:{0:.1f}%"></div><div class="local" style="width:{1:.1f}%"></div></div>)",
      100 * shares.ring_share(), 100 * (shares.local_share() - shares.ring_share()));
}

std::string html(const char* id, const Table& table) {
  std::string text = fmt::format("<div class=\"table\"><table id=\"{}\">\n", id);
  for (const Row& row : table.rows) {
    text += "<tr>";
    for (size_t column = 0; column < row.size(); ++column) {
      text += fmt::format("<{0}{1}>{2}</{0}>", &row == table.rows.data() ? "th" : "td",
                          table.alignment[column] == '>' ? " class=\"number\"" : "", html(row[column]));
    }
    text += "</tr>\n";
  }
  return text + "</table></div>\n" +
         (table.left_out == 0
              ? ""
              : paragraph(fmt::format("{} more are left out here. --json lists them.", table.left_out)));
}

struct HostBox {
  struct Service {
    size_t vms = 0;
    bool leaves = false;
    traffic::Shares shares;
  };

  std::string name;
  traffic::Shares shares;
  std::map<std::string, Service> services;
};

std::string map_of(const traffic::View& view, const advice::Advice& advice) {
  std::set<std::string_view> leaving;
  for (const advice::Move& move : advice.moves) leaving.insert(move.vm);
  std::vector<HostBox> hosts;
  for (const traffic::Host& host : view.hosts) hosts.emplace_back().name = host.name;
  for (const traffic::Vm& vm : view.vms) {
    HostBox::Service& service = hosts[vm.host].services[vm.service];
    ++service.vms;
    service.leaves |= leaving.contains(vm.name);
  }
  for (const traffic::Flow& flow : view.flows) {
    for (const traffic::Party* end : {&flow.client, &flow.server}) {
      if (!end->is_vm()) continue;
      const traffic::Vm& vm = view.vms[end->vm];
      hosts[vm.host].shares.add(view, flow);
      hosts[vm.host].services[vm.service].shares.add(view, flow);
    }
  }
  std::string text = paragraph("A dashed line marks a service of which the advice moves a VM.");
  if (hosts.size() > kMostHosts) {
    text += paragraph(fmt::format("These are the busiest {} of {} hosts.", kMostHosts, hosts.size()));
    std::ranges::stable_sort(hosts, std::greater(), [](const HostBox& host) { return host.shares.all; });
    hosts.resize(kMostHosts);
  }
  text += "<div id=\"map\">\n";
  for (const HostBox& host : hosts) {
    text += fmt::format("<section class=\"host\"><small>{:.0f}% on rings</small><h3>{}</h3><ul>\n",
                        100 * host.shares.ring_share(), html(host.name));
    for (const auto& [name, service] : host.services) {
      text +=
          fmt::format("<li class=\"{}\">{}{}{}</li>\n", service.leaves ? "leaves" : "", html(name),
                      service.vms > 1 ? fmt::format(" &times;{}", service.vms) : "", bar_of(service.shares));
    }
    text += "</ul></section>\n";
  }
  return text + "</div>\n";
}

}  // namespace

std::string report_page(const traffic::View& view, const advice::Advice& advice) {
  const traffic::Summary summary = traffic::summarize(view);
  std::string page = kHead + paragraph(sentence_on(view, summary)) + bar_of(summary.messages) + kKey;
  for (const auto& [name, error] : view.silent_hosts)
    page += paragraph(fmt::format("{} is left out, since it did not answer: {}", name, error), "silent");
  page += "<h2>Services by host</h2>\n" + map_of(view, advice);
  page += "<h2>Advice</h2>\n" + paragraph(sentence_on(advice));
  for (size_t index = 0; index < std::min(advice.settings.size(), kMostRows); ++index)
    page += paragraph(sentence_on(advice.settings[index]));
  if (!advice.moves.empty()) page += html("moves", table_of_moves(advice, kMostRows));
  page += "<h2>Services</h2>\n" + html("services", table_of_services(summary, kMostRows));
  return page + "<h2>Who talks to whom</h2>\n" + html("pairs", table_of_pairs(summary, kMostRows)) +
         "</html>\n";
}

}  // namespace nearwire::cli
