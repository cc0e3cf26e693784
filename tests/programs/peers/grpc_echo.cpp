// Usage: grpc_echo serve|check ADDRESS:PORT
//
// The client checks unary and streamed echoes until standard input closes. gRPC reconnects silently, but
// its one stream lasts for the whole run, so a broken connection still shows.

#include <err.h>
#include <grpcpp/grpcpp.h>
#include <poll.h>

#include <algorithm>
#include <iostream>
#include <random>
#include <string>

#include "echo.grpc.pb.h"

namespace {

using echo::Body;

class Service final : public echo::Echo::Service {
  grpc::Status Once(grpc::ServerContext*, const Body* request, Body* reply) override {
    *reply = *request;
    return grpc::Status::OK;
  }

  grpc::Status Stream(grpc::ServerContext*, grpc::ServerReaderWriter<Body, Body>* stream) override {
    for (Body body; stream->Read(&body);) stream->Write(body);
    return grpc::Status::OK;
  }
};

void serve(const std::string& address) {
  Service service;
  grpc::ServerBuilder builder;
  builder.AddListeningPort(address, grpc::InsecureServerCredentials()).RegisterService(&service);
  builder.BuildAndStart()->Wait();
}

void require(const grpc::Status& status) {
  if (!status.ok()) errx(1, "%s", status.error_message().c_str());
}

void check(const std::string& address) {
  grpc::ChannelArguments direct;
  direct.SetInt(GRPC_ARG_ENABLE_HTTP_PROXY, 0);
  const auto stub =
      echo::Echo::NewStub(grpc::CreateCustomChannel(address, grpc::InsecureChannelCredentials(), direct));
  grpc::ClientContext stream_context;
  const auto stream = stub->Stream(&stream_context);
  std::minstd_rand random{std::random_device{}()};
  size_t checked = 0;
  for (pollfd input{0, POLLIN, 0}; poll(&input, 1, 0) <= 0;) {
    Body request, once, streamed;
    std::string& data = *request.mutable_data();
    data.resize(1 + random() % (1 << random() % 20));
    std::ranges::generate(data, std::ref(random));
    if (!stream->Write(request)) errx(1, "the stream broke in a write");
    grpc::ClientContext context;
    require(stub->Once(&context, request, &once));
    if (!stream->Read(&streamed)) errx(1, "the stream broke in a read");
    if (once.data() != data || streamed.data() != data) errx(1, "wrong reply after %zu bytes", checked);
    checked += 2 * data.size();
  }
  stream->WritesDone();
  require(stream->Finish());
  std::cout << checked << " bytes checked\n";
}

}  // namespace

int main(int argc, char** argv) {
  if (argc != 3) errx(2, "usage: grpc_echo serve|check ADDRESS:PORT");
  (std::string(argv[1]) == "serve" ? serve : check)(argv[2]);
}
