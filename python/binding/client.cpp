// The C++ client, for Python. Whatever can take long is a `Task`, which Python itself waits for: so signals are handled
// at once, and no thread of ours needs the interpreter, not even while that exits.
#include "client.h"

#include <pybind11/stl.h>
#include <sys/eventfd.h>

#include <future>
#include <thread>

#include "base/file.h"
#include "base/system.h"
#include "client/transfer.h"

namespace loomsplit {
namespace {

namespace py = pybind11;
using client::TransferOptions;
using Session = std::shared_ptr<client::Session>;

/// Work on a thread of its own.
class Task {
 public:
  using Work = std::function<Bytes(const TransferOptions&)>;

  /// `borrowed` owns the memory that the work uses. Brief work is done at once, since a thread would take longer.
  explicit Task(Work work, py::object borrowed = {}, bool is_brief = false)
      : borrowed_(std::move(borrowed)), ended_(::eventfd(0, EFD_CLOEXEC)), work_(std::move(work)) {
    if (!ended_) fail_with_errno("make an event descriptor");
    const auto run = [this](const std::stop_token& stop) {
      const auto note = [this](uint64_t done, uint64_t total) { done_ = done, total_ = total; };
      work_({note, stop});
      ::eventfd_write(ended_.get(), 1);
    };
    if (is_brief) {
      run({});
    } else {
      thread_ = std::jthread(run);
    }
  }

  /// Readable once the work has ended.
  int fileno() const { return ended_.get(); }
  std::pair<uint64_t, uint64_t> progress() const { return {done_, total_}; }
  py::bytes result() { return work_.get_future().get(); }
  /// Returns once the work has ended, which is soon.
  void stop() { thread_ = {}; }

 private:
  py::object borrowed_;
  Descriptor ended_;
  std::packaged_task<Bytes(const TransferOptions&)> work_;
  std::atomic<uint64_t> done_ = 0, total_ = 0;
  std::jthread thread_;
};

std::unique_ptr<Task> start(Task::Work work, py::object borrowed = {}, bool is_brief = false) {
  return std::make_unique<Task>(std::move(work), std::move(borrowed), is_brief);
}

/// Valid for as long as the object lives, which must be bytes or a memoryview.
std::span<char> memory_of(const py::buffer& buffer, bool writable) {
  const py::buffer_info info = buffer.request(writable);
  require(PyBuffer_IsContiguous(info.view(), 'C') != 0, "an array is not contiguous");
  return {static_cast<char*>(info.ptr), static_cast<size_t>(info.view()->len)};
}

struct Upload {
  client::Upload chunks;
  py::list owners;
};

void bind_upload(py::module_& module) {
  py::class_<Upload>(module, "Upload")
      .def(py::init())
      .def(
          "add",
          [](Upload& upload, const py::buffer& data, bool is_graph) {
            upload.owners.append(data);
            const std::span<char> memory = memory_of(data, false);
            const auto add = [&upload, is_graph, bytes = ByteView(memory.data(), memory.size())](const auto& options) {
              return api::to_text(upload.chunks.add((is_graph ? client::cut_graph : client::cut)(bytes, options.stop)));
            };
            constexpr size_t kBriefBytes = 64 << 10;
            return start(add, py::cast(&upload), memory.size() <= kBriefBytes);
          })
      .def("add_all", [](Upload& upload, const Upload& other) {
        upload.owners.append(other.owners);
        upload.chunks.add(other.chunks);
      });
}

Session open_session(std::string url, std::string token, const std::string& ca, std::string user,
                     std::optional<size_t> first) {
  return std::make_shared<client::Session>(
      client::SessionOptions{std::move(url), std::move(token), ca, std::move(user), first});
}

auto check_release(const Session& session) {
  return start([=](const TransferOptions& options) {
    session->check_release(options.stop);
    return Bytes();
  });
}

auto get(const Session& session, const std::string& target, double extra_seconds) {
  return start([=](const TransferOptions& options) {
    return session->exchange({.target = target, .extra_time = from_seconds(extra_seconds), .stop = options.stop});
  });
}

auto change(const Session& session, const std::string& method, const std::string& target, const py::bytes& body) {
  const auto send = [=, text = ByteView(body)](const TransferOptions& options) {
    return session->change({.method = method, .target = target, .body = text, .stop = options.stop});
  };
  return start(send, body);
}

auto post(const Session& session, const std::string& target, const py::bytes& body, const Upload& upload) {
  const auto send = [=, &upload, text = ByteView(body)](const TransferOptions& options) {
    return upload.chunks.post(*session, {.method = "POST", .target = target, .body = text, .stop = options.stop},
                              options);
  };
  return start(send, py::make_tuple(body, &upload));
}

auto send_all(const Session& session, const Upload& upload) {
  const auto send = [=, &upload](const TransferOptions& options) {
    upload.chunks.send_all(*session, options);
    return Bytes();
  };
  return start(send, py::cast(&upload));
}

auto download_chunks(const Session& session, const std::string& path, uint64_t first,
                     const std::vector<std::pair<py::buffer, std::string>>& wanted) {
  std::vector<client::Destination> destinations;
  destinations.reserve(wanted.size());
  for (const auto& [memory, chunks] : wanted) {
    destinations.push_back({memory_of(memory, true), api::blob_from(api::Json::parse(chunks))});
  }
  const auto fetch = [=](const TransferOptions& options) {
    client::download_chunks(*session, path, first, destinations, options);
    return Bytes();
  };
  return start(fetch, py::cast(wanted));
}

auto download_parts(const Session& session, const std::string& target, const py::buffer& array) {
  const auto fetch = [=, memory = memory_of(array, true)](const TransferOptions& options) {
    client::download_parts(*session, target, memory, options);
    return Bytes();
  };
  return start(fetch, array);
}

}  // namespace

void bind_client(py::module_& module) {
  module.attr("POLL_SECONDS") = to_seconds(client::kPollPeriod);
  module.attr("LAST_ANSWER_SECONDS") = to_seconds(client::kLastAnswer);
  py::class_<Task>(module, "Task")
      .def("fileno", &Task::fileno)
      .def("progress", &Task::progress)
      .def("result", &Task::result)
      .def("stop", &Task::stop);
  bind_upload(module);
  py::class_<client::Session, Session>(module, "Session")
      .def(py::init(&open_session))
      .def("give_up_after",
           [](client::Session& session, double seconds) { session.give_up_after(from_seconds(seconds)); })
      .def("check_release", &check_release)
      .def("get", &get)
      .def("change", &change)
      .def("post", &post)
      .def("send_all", &send_all)
      .def("download_chunks", &download_chunks)
      .def("download_parts", &download_parts);
}

}  // namespace loomsplit
