// A call to a hung mount can't be interrupted. So it is made on a thread of its own, which its caller can leave behind.
#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <stop_token>

#include "base/error.h"
#include "base/time.h"

namespace loomsplit {

/// A storage is silent or down, which says nothing about the data or the machine.
struct StorageOutage : Error {
  StorageOutage(std::string name, const std::string& message)
      : Error(ErrorKind::unavailable, message), storage(std::move(name)) {}
  std::string storage;
};

struct LaneLimits {
  Duration silence = std::chrono::seconds(20);  ///< A call is left behind once it hasn't moved for so long.
  Duration probing = std::chrono::seconds(2);   ///< From a probe's start, other callers wait so long for its outcome.
  size_t threads = 32;                          ///< With those that were left behind. Further callers wait.
  /// If a call that fell silent ends after all, its storage may only be slow. For a while, the silence that is allowed
  /// then doubles, up to this.
  Duration most_silence{};
};

struct LaneCall {
  std::string
      subject;  ///< Such as a file. One that hangs by itself is tried only until it has an eighth of the threads.
  Duration extra_silence{};
};

/// One process's way to one storage. Thread-safe, and it may end before the calls that were left behind.
///
/// It is down once a call has fallen silent or thrown a `StorageOutage`, and until any call moves or ends otherwise.
/// Meanwhile one call at a time goes through, as a probe, and the others fail at once.
class Lane {
 public:
  /// What a call knows of its lane. Thread-safe.
  class Visit {
   public:
    /// The storage has answered. The next step may take `extra` more than the lane's silence.
    virtual void moved(Duration extra = {}) = 0;
    /// Is requested once the caller has left. The work should then do nothing more.
    virtual std::stop_token stop() const = 0;
    /// Lets `use`, which must not block, touch what the caller owns. Throws if the caller has left.
    virtual void borrow(const std::function<void()>& use) = 0;
    void expect_caller() {
      borrow([] {});
    }

   protected:
    ~Visit() = default;
  };

  /// `name` is the subject of errors, such as "the site's store".
  explicit Lane(std::string name, LaneLimits limits = {});

  const std::string& name() const;
  /// Why it is down, if it is.
  std::optional<std::string> outage() const;
  /// Whether no call is under way, or left behind.
  bool is_idle() const;
  /// Whether it allows more silence than usual.
  bool is_slow() const;

  /// Gives or throws what `work(visit)` does, or throws `StorageOutage`. The caller's thread calls `check` often, which
  /// may throw to leave. `work` may outlive this call, so it must own all that it uses. It is destroyed on its own
  /// thread, as is a result that comes too late, since even closing a file can hang.
  template <class Work>
  auto run(
      Work work, const std::function<void()>& check = [] {}, const LaneCall& about = {}) {
    using Result = std::invoke_result_t<Work&, Visit&>;
    auto owned = std::make_shared<Work>(std::move(work));
    if constexpr (std::is_void_v<Result>) {
      carry([owned = std::move(owned)](Visit& visit) { return (*owned)(visit), Outcome(); }, check, about);
    } else {
      const Outcome outcome = carry(
          [owned = std::move(owned)](Visit& visit) { return std::make_shared<Result>((*owned)(visit)); }, check, about);
      return std::move(*static_cast<Result*>(outcome.get()));
    }
  }

 private:
  struct State;
  struct Call;
  using Outcome = std::shared_ptr<void>;

  Outcome carry(std::function<Outcome(Visit&)> work, const std::function<void()>& check, const LaneCall& about);

  const std::shared_ptr<State> state_;
};

}  // namespace loomsplit
