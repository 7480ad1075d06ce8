#include "launch/name_watch.h"

#include "base/sleep.h"

namespace loomsplit::launch {
namespace {

using namespace std::chrono_literals;

constexpr std::string_view kQuestion = "who?";

}  // namespace

NameWatch::NameWatch(const Config& config)
    : named_(config.own_voter()->at(&Ports::keeper)),
      credentials_(config.member_credentials().among_coordinators()),
      server_({.address = config.listen_address(named_), .credentials = credentials_, .max_threads = 1},
              [this](ByteView request) {
                if (request != kQuestion) fail(ErrorKind::unavailable, "this machine is starting");
                return greeting_;
              }),
      thread_([this](const std::stop_token& stop) {
        while (sleep_for(1s, stop)) bearer_ = call();
      }) {}

/// An old connection would still lead to the old machine.
NameWatch::Bearer NameWatch::call() const {
  try {
    return net::RpcClient(named_, credentials_).call(kQuestion, 2s) == greeting_ ? Bearer::this_machine
                                                                                 : Bearer::another;
  } catch (const Error&) {
    return Bearer::unknown;
  }
}

}  // namespace loomsplit::launch
