#include <iostream>

#include "base/error.hpp"
#include "chaos/stream.hpp"

int main(int argc, char** argv) try {
  using namespace nearwire::chaos;
  const StreamSettings settings = parse_stream_settings(argc, argv);
  const std::string_view style = settings.program.style.data();
  if (style == "blocking" || settings.program.changes_hands())
    serve_with_threads(settings, settings.program.changes_hands());
  if (style == "poll") serve_with_events(settings, Readiness::kPoll);
  if (style == "epoll") serve_with_events(settings, Readiness::kEpollLevel);
  if (style == "edge") serve_with_events(settings, Readiness::kEpollEdge);
  nearwire::base::fail("--style must be blocking, hands, poll, epoll or edge, not '{}'", style);
} catch (const std::exception& error) {
  std::cerr << "chaos-stream: " << error.what() << '\n';
  return 1;
}
