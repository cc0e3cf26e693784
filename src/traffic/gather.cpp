#include "traffic/gather.hpp"

#include <asio/ip/tcp.hpp>
#include <future>

#include "base/error.hpp"
#include "control/client.hpp"
#include "traffic/merge.hpp"

namespace nearwire::traffic {
namespace {

using nlohmann::json;
using std::chrono::milliseconds;

// For the two readings, each of which an agent cuts short after 5 s.
constexpr std::chrono::seconds kPatience{12};

json get_sample(const sockets::Endpoint& endpoint, milliseconds length) {
  asio::ip::tcp::iostream stream;
  stream.expires_after(length + kPatience);
  stream.connect(asio::ip::tcp::endpoint(asio::ip::make_address(endpoint.address.text()), endpoint.port));
  stream << fmt::format("GET /traffic?ms={} HTTP/1.0\r\n\r\n", length.count()) << std::flush;
  const std::string answer(std::istreambuf_iterator<char>(stream ? stream.rdbuf() : nullptr), {});
  if (stream.error() != asio::error::eof) base::fail("{}", stream.error().message());
  const size_t head = answer.find("\r\n\r\n");
  if (head == std::string::npos) base::fail("it closed the connection with no answer");
  if (answer.starts_with("HTTP/1.1 404 ")) base::fail("it is no agent of release 0.5.0 or later");
  if (!answer.starts_with("HTTP/1.1 200 "))
    base::fail("it answered {:.80}", answer.substr(0, answer.find('\r')));
  return json::parse(answer.substr(head));
}

Sample checked(const json& answer) {
  auto sample = answer.get<Sample>();
  for (VmSample& vm : sample.vms) {
    for (std::string& address : vm.addresses) address = sockets::Address::parse(address).text();
    for (Link& link : vm.links) {
      link.peer = sockets::Address::parse(link.peer).text();
      if (!link.seen_as.empty()) link.seen_as = sockets::Address::parse(link.seen_as).text();
    }
  }
  return sample;
}

}  // namespace

Source agent_in(const std::filesystem::path& state_folder) {
  return {
      state_folder.filename(), [state_folder](milliseconds length) {
        control::Client::if_running(state_folder);
        return control::Client(state_folder, length + kPatience).call("traffic", {{"ms", length.count()}});
      }};
}

Source agent_at(const sockets::Endpoint& endpoint) {
  return {endpoint.text(), std::bind_front(get_sample, endpoint)};
}

View gather(const std::vector<Source>& sources, milliseconds length) {
  std::vector<std::future<Sample>> answers;
  answers.reserve(sources.size());
  for (const Source& source : sources)
    answers.push_back(
        std::async(std::launch::async, [&source, length] { return checked(source.ask(length)); }));
  std::vector<Sample> samples;
  std::vector<SilentHost> silent;
  for (size_t index = 0; index < sources.size(); ++index) {
    try {
      samples.push_back(answers[index].get());
    } catch (const std::exception& error) {
      silent.push_back({sources[index].name, error.what()});
    }
  }
  if (sources.empty()) base::fail("no agent is running");
  if (samples.empty()) base::fail("no host answered. {}: {}", silent.front().name, silent.front().error);
  View view = merge(samples);
  view.silent_hosts = std::move(silent);
  return view;
}

}  // namespace nearwire::traffic
