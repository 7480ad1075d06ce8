#include "files/machine.h"

#include <future>
#include <thread>

#include "s3/account.h"
#include "s3/client.h"

namespace loomsplit::files {
namespace {

constexpr Duration kCheckEvery = std::chrono::milliseconds(100);

std::string first_set(std::initializer_list<const char*> names, const std::string& otherwise = "") {
  for (const char* name : names) {
    if (const char* value = std::getenv(name); value != nullptr && *value != '\0') return value;
  }
  return otherwise;
}

s3::Client client_from_environment(const Access& /*access*/) {
  const s3::Server server{{first_set({"AWS_ENDPOINT_URL_S3", "AWS_ENDPOINT_URL"})},
                          first_set({"AWS_REGION", "AWS_DEFAULT_REGION"}, s3::Server().region),
                          first_set({"AWS_CA_BUNDLE"})};
  const s3::Keys keys{first_set({"AWS_ACCESS_KEY_ID"}), first_set({"AWS_SECRET_ACCESS_KEY"}),
                      first_set({"AWS_SESSION_TOKEN"})};
  require(!server.endpoints[0].empty() && !keys.access_key.empty() && !keys.secret_key.empty(),
          "this machine lacks AWS_ENDPOINT_URL, AWS_ACCESS_KEY_ID or AWS_SECRET_ACCESS_KEY: set them, or leave it to a "
          "cluster, as `client.file` does");
  if (s3::is_unchecked(server) && first_set({"LOOMSPLIT_UNCHECKED_HTTP"}) != "1")
    fail(ErrorKind::denied, "{}: use https, or set LOOMSPLIT_UNCHECKED_HTTP=1", s3::kHttpIsUnchecked);
  const auto link = std::make_shared<s3::Link>(server);
  return {link, s3::signing_with(link, keys)};
}

}  // namespace

Machine Machine::of_client(const std::filesystem::path& program) { return {program, {}, client_from_environment}; }

void run_checked(const Check& check, const std::function<void(const std::stop_token&)>& work) {
  std::packaged_task<void(std::stop_token)> task(work);
  std::future<void> done = task.get_future();
  check();
  const std::jthread thread(std::move(task));
  while (done.wait_for(kCheckEvery) != std::future_status::ready) check();
  done.get();
}

}  // namespace loomsplit::files
