#include "state/quota.h"

#include "state/gateway.h"

namespace loomsplit::state {

/// For gigabytes.
constexpr Duration kTimeToRewrite = std::chrono::minutes(10);

bool clear_quota_alarm(const EtcdOptions& options) {
  Gateway gateway(options);
  const auto read = [&](const char* path, const Json& request) {
    return gateway.read(path, request, Clock::now() + options.timeout);
  };
  const auto rewrite = [&](const char* path, const Json& request) {
    gateway.read(path, request, Clock::now() + kTimeToRewrite);  // Harmless to repeat, and a read can be stopped.
  };
  // Unlike the list of alarms, the status adds nothing to the log.
  const Json status = read("/v3/maintenance/status", Json::object());
  if (status.value("errors", Json::array()).dump().find("NOSPACE") == std::string::npos) return false;

  try {
    // Before etcd 3.4.32, a crash in a compaction of the newest revision can set revisions back.
    rewrite("/v3/kv/compaction", {{"revision", integer_at(status.at("header"), "revision") - 1}, {"physical", true}});
  } catch (const Error& error) {
    if (error.kind() != ErrorKind::invalid) throw;  // That is, unless another has done it.
  }
  rewrite("/v3/maintenance/defragment", Json::object());
  for (Json& alarm : read("/v3/maintenance/alarm", {{"action", "GET"}}).value("alarms", Json::array())) {
    alarm["action"] = "DEACTIVATE";
    if (alarm.value("alarm", "") == "NOSPACE") read("/v3/maintenance/alarm", alarm);
  }
  return true;
}

}  // namespace loomsplit::state
