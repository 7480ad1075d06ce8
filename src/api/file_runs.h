#pragma once

#include <future>
#include <map>
#include <mutex>
#include <thread>

#include "api/budget.h"
#include "api/drafts.h"
#include "coordinator/coordinator.h"
#include "coordinator/service/pinning.h"
#include "net/http_server.h"

namespace loomsplit::api {

/// Tells the client to repeat its request.
struct StillReading : Error {
  explicit StillReading(const coordinator::PinProgress& progress)
      : Error(ErrorKind::unavailable, "the workers are still reading the files: repeat the request"),
        bytes_done(progress.bytes_done),
        bytes(progress.bytes) {}

  uint64_t bytes_done, bytes;
};

class GraphChecker;

/// Completes the submissions that name files. Pinning those can take longer than any request should, so it goes on
/// between the tries of one request, and ends soon after they do. Thread-safe.
class FileRuns {
 public:
  using Submissions = std::vector<coordinator::Submission>;

  struct Order {
    coordinator::Caller caller;
    files::Access access;
    std::vector<Draft> drafts;  ///< They have one graph, which is in the store.
    bool only_checks = false;   ///< No values are read, and it gives no submissions.
  };

  FileRuns(coordinator::Coordinator& owner, GraphChecker& graphs);

  Type describe(const net::HttpRequest& request, const files::Access& access, const files::Reference& reference);
  Bytes read(const net::HttpRequest& request, const files::Access& access, const protocol::errand::ReadBox& task);
  files::Stamp stamp(const net::HttpRequest& request, const files::Access& access,
                     const protocol::errand::StampBox& task);

  /// Starts on the order, unless it has for this request, and waits for a moment. Throws `StillReading` if that wasn't
  /// enough. No other request shares the result: a file can change without a trace in its times.
  Submissions complete(const coordinator::RequestId& request, const Order& order);
  /// Likewise, has the workers read an array, and gives its checksum.
  files::Checksum checksum(const coordinator::RequestId& request, const coordinator::Caller& caller,
                           const files::Access& access, const files::Reference& reference);
  /// Once the request has its answer.
  void forget(const coordinator::RequestId& request);

 private:
  using Outcome = std::variant<Submissions, files::Checksum>;
  using Work = std::function<Outcome(const std::stop_token&, coordinator::PinProgress&)>;

  struct Job {
    std::string user;
    files::Access access;
    Instant wanted_until;
    coordinator::PinProgress progress;
    std::shared_future<Outcome> result;
    std::jthread thread;
  };

  std::shared_ptr<Job> find_or_start(const coordinator::RequestId& request, const std::string& user,
                                     const files::Access& access, Work work);
  Outcome await(const coordinator::RequestId& request, const std::string& user, const files::Access& access, Work work);
  void drop_unwanted(const std::stop_token& stop);

  coordinator::Coordinator& owner_;
  GraphChecker& graphs_;
  Budget memory_{"memory for pinning files", size_t{1} << 30, size_t{1} << 20};
  std::mutex mutex_;
  std::map<coordinator::RequestId, std::shared_ptr<Job>> jobs_;
  std::jthread tidier_;  ///< Starts with the first job.
};

}  // namespace loomsplit::api
