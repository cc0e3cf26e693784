#include "libvirt/domain.hpp"

#include <iterator>
#include <map>
#include <set>
#include <sstream>

#include "agent/qemu/ivshmem.hpp"
#include "agent/serial/messages.hpp"
#include "base/error.hpp"

namespace nearwire::libvirt {
namespace {

using nlohmann::json;
using pugi::xml_node;

constexpr char kVmUri[] = "urn:nearwire:vm";
constexpr char kDepartureUri[] = "urn:nearwire:departure";
constexpr char kMonitorId[] = "nearwire-monitor";
constexpr char kPort[] = "devices/channel[alias/@name = 'ua-nearwire-port']";
constexpr char kRootPorts[] = "devices/controller[starts-with(alias/@name, 'ua-nearwire')]";

xml_node ensure(xml_node parent, const char* name) {
  return parent.child(name).empty() ? parent.append_child(name) : parent.child(name);
}

void set(xml_node node, const char* name, const std::string& value) {
  (node.attribute(name).empty() ? node.append_attribute(name) : node.attribute(name)) = value.c_str();
}

void append(xml_node parent, const std::string& xml) {
  parent.append_buffer(xml.data(), xml.size());
}

std::string text_of(const xml_node& node) {
  std::ostringstream text;
  node.print(text, "  ", pugi::format_indent | pugi::format_attribute_single_quote);
  return text.str();
}

}  // namespace

Domain::Domain(const std::string& xml) {
  const auto result = document_.load_string(
      xml.c_str(), pugi::parse_default | pugi::parse_comments | pugi::parse_ws_pcdata_single);
  if (!result) base::fail("cannot read the domain's XML: {}", result.description());
}

Domain Domain::named(const std::string& name, Words flags) {
  flags.insert(flags.begin(), {"dumpxml", "--domain", name});
  return Domain(virsh(flags));
}

std::string Domain::text() const {
  return text_of(root());
}

xml_node Domain::metadata(const char* uri) const {
  return root().select_node(fmt::format("metadata/*[namespace-uri() = '{}']", uri).c_str()).node();
}

void Domain::remove(const std::string& xpath) {
  for (const pugi::xpath_node& found : root().select_nodes(xpath.c_str()))
    found.parent().remove_child(found.node());
}

void Domain::add_option(const char* option, const std::string& value) {
  for (const char* word : {option, value.c_str()})
    set(ensure(root(), "qemu:commandline").append_child("qemu:arg"), "value", word);
}

// Those whose ids begin so, and a monitor on that chardev.
void Domain::remove_options(const char* id) {
  const std::string values = fmt::format(
      R"(qemu:commandline/qemu:arg[contains(@value, 'id={0}') or contains(@value, '"id":"{0}') or @value = 'chardev:{0}'])",
      id);
  remove(fmt::format("{0} | {0}/preceding-sibling::*[1]", values));
}

void Domain::check_fitness() const {
  for (const auto& [xpath, complaint] : {
           std::pair{"not(contains(os/type/@machine, 'q35'))", "its machine type is not q35"},
           {"devices/iommu[@model != 'intel']", "it has an IOMMU whose model is not intel"},
           {"launchSecurity", "its memory is encrypted, so it can share none"},
           {"@type = 'qemu' and vcpu < 2",
            "an emulated VM's instructions are atomic only if it has room for a second processor. Give it "
            "<vcpu current='1'>2</vcpu>"},
       }) {
    if (pugi::xpath_query(xpath).evaluate_boolean(root()))
      base::fail("{} cannot have Nearwire: {}", name(), complaint);
  }
}

void Domain::prepare(const control::VmSpec& vm, unsigned port_count) {
  check_fitness();
  drop_leftovers();
  set(root(), "xmlns:qemu", "http://libvirt.org/schemas/domain/qemu/1.0");
  const xml_node note = ensure(ensure(root(), "metadata"), "nearwire:vm");
  set(note, "xmlns:nearwire", kVmUri);
  set(note, "addresses", fmt::format("{}", fmt::join(vm.addresses, " ")));
  set(note, "tenant", vm.tenant);

  ensure(ensure(root(), "features"), "acpi");
  set(ensure(root().child("features"), "ioapic"), "driver", "qemu");
  const xml_node iommu = ensure(root().child("devices"), "iommu");
  set(iommu, "model", "intel");
  set(ensure(iommu, "driver"), "intremap", "on");
  // libvirt will add the controller, which would take the domain's spare root port, or one of Nearwire's.
  if (!root().select_node("devices/controller[@type = 'virtio-serial']"))
    append(root().child("devices"), "<controller type='pci' model='pcie-root-port'/>");
  if (!root().select_node(kPort)) {
    append(
        root().child("devices"),
        fmt::format("<channel type='unix'><target type='virtio' name='{}'/><alias name='ua-nearwire-port'/>"
                    "</channel>",
                    agent::serial::kPortName));
  }
  for (Words ports = root_ports(); ports.size() > port_count; ports.pop_back())
    remove_root_port(ports.back());
  for (unsigned number = 0; root().select_nodes(kRootPorts).size() < port_count; ++number) {
    if (!root().select_node(fmt::format("devices/*/alias[@name = 'ua-nearwire{}']", number).c_str()))
      add_root_port(number);
  }
  // Release 0.5.0 wrote -mon, which QEMU 11.1 deprecates.
  const std::string old_form = fmt::format("qemu:commandline/*[starts-with(@value, 'id={},')]", kMonitorId);
  if (has_own_monitor() && !root().select_node(old_form.c_str())) return;
  remove_options(kMonitorId);
  add_option("-chardev", fmt::format("socket,id={},path={},server=on,wait=off", kMonitorId, monitor()));
  add_option("-qmp", fmt::format("chardev:{}", kMonitorId));
}

// libvirt never learns what the agent plugs in. It is told that the port takes no hot plug, so that it puts
// nothing there itself.
void Domain::add_root_port(unsigned number) {
  append(root().child("devices"),
         fmt::format("<controller type='pci' model='pcie-root-port'><target hotplug='off'/>"
                     "<alias name='ua-nearwire{}'/></controller>",
                     number));
  append(ensure(root(), "qemu:override"),
         fmt::format("<qemu:device alias='ua-nearwire{}'><qemu:frontend>"
                     "<qemu:property name='hotplug' type='bool' value='true'/>"
                     "<qemu:property name='io-reserve' type='unsigned' value='0'/>"
                     "</qemu:frontend></qemu:device>",
                     number));
}

void Domain::remove_root_port(const std::string& id) {
  remove(fmt::format("devices/controller[alias/@name = '{0}'] | qemu:override/*[@alias = '{0}']", id));
}

Words Domain::taken_root_ports() const {
  std::set<unsigned> buses_in_use;
  for (const pugi::xpath_node& bus : root().select_nodes("devices/*/address[@type = 'pci']/@bus"))
    buses_in_use.insert(bus.attribute().as_uint());
  Words ids;
  for (const pugi::xpath_node& port : root().select_nodes(kRootPorts)) {
    if (buses_in_use.contains(port.node().attribute("index").as_uint()))
      ids.emplace_back(port.node().child("alias").attribute("name").value());
  }
  return ids;
}

// A definition may have been copied from a run.
void Domain::drop_leftovers() {
  root().child("metadata").remove_child(metadata(kDepartureUri));
  remove_device_options();
  for (const std::string& id : taken_root_ports()) {
    xml_node port = root().select_node(fmt::format("devices/*[alias/@name = '{}']", id).c_str()).node();
    port.remove_child("alias");
    port.child("target").remove_attribute("hotplug");
    remove_root_port(id);  // only its properties are left to find
  }
}

void Domain::remove_device_options() {
  remove_options("nearwire-device");
  remove_options(agent::qemu::kBellList);
}

void Domain::undo_preparation() {
  drop_leftovers();
  for (const std::string& id : root_ports()) remove_root_port(id);
  remove(kPort);
  root().child("metadata").remove_child(metadata(kVmUri));
  remove_options(kMonitorId);
  remove("(metadata | qemu:commandline | qemu:override)[not(*)]");
}

bool Domain::is_prepared() const {
  return !metadata(kVmUri).empty();
}

control::VmSpec Domain::vm() const {
  const xml_node note = metadata(kVmUri);
  std::istringstream addresses(note.attribute("addresses").value());
  return {name(), "", Words(std::istream_iterator<std::string>(addresses), {}),
          note.attribute("tenant").value()};
}

// It begins with the name of the domain's AppArmor profile, so one rule gives each QEMU only its own.
std::string Domain::socket(const char* purpose) const {
  return fmt::format("{}/libvirt-{}.nearwire-{}", kSocketFolder, root().child_value("uuid"), purpose);
}

bool Domain::has_own_monitor() const {
  return text_of(root().child("qemu:commandline")).find(monitor()) != std::string::npos;
}

Words Domain::root_ports() const {
  std::map<std::pair<unsigned, unsigned>, std::string> by_address;
  for (const pugi::xpath_node& port : root().select_nodes(kRootPorts)) {
    const xml_node address = port.node().child("address");
    by_address[{address.attribute("slot").as_uint(), address.attribute("function").as_uint()}] =
        port.node().child("alias").attribute("name").value();
  }
  Words ids;
  for (const auto& [address, id] : by_address) ids.push_back(id);
  return ids;
}

void Domain::store_departure(const json& departure) const {
  pugi::xml_document note;
  note.append_child("departure").text() = departure.dump().c_str();
  virsh({"metadata", "--domain", name(), "--live", "--uri", kDepartureUri, "--key", "nearwire", "--set",
         text_of(note)});
}

json Domain::departure() const {
  const xml_node note = metadata(kDepartureUri);
  return note.empty() ? json() : json::parse(note.child_value());
}

}  // namespace nearwire::libvirt
