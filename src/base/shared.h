#pragma once

#include <functional>
#include <memory>
#include <mutex>
#include <utility>

namespace loomsplit {

/// A value that never changes, so that a copy costs nothing however large it is. It is encoded as a `T`. Thread-safe.
template <class T>
class Shared {
 public:
  Shared(T value = {}) { state_->value = std::move(value); }  // NOLINT(google-explicit-constructor)

  /// The first thread to look at the value makes it.
  static Shared lazily(std::function<T()> make) {
    Shared shared;
    shared.state_->make = std::move(make);
    return shared;
  }

  const T& operator*() const {
    const std::lock_guard lock(state_->mutex);
    if (state_->make) state_->value = state_->make();
    state_->make = nullptr;
    return state_->value;
  }
  const T* operator->() const { return &**this; }

  template <class Archive>
  void serialize(Archive& archive) {
    if constexpr (Archive::is_loading::value) {
      *this = {};
      archive(state_->value);
    } else {
      archive(**this);
    }
  }

 private:
  struct State {
    std::mutex mutex;
    std::function<T()> make;
    T value;
  };

  std::shared_ptr<State> state_ = std::make_shared<State>();
};

}  // namespace loomsplit
