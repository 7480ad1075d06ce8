#pragma once

#include "base/time.h"
#include "transport/mesh.h"

namespace loomsplit::transport {

/// How the compute thread waits for packets. Waking a sleeper costs far more than a hop through shared memory, so it
/// polls for a moment first, yielding its core between looks.
class Waiter {
 public:
  explicit Waiter(Mesh& mesh) : mesh_(mesh) {}

  /// Returns once bytes have moved, `interrupt` is set, or `deadline` has passed, and perhaps sooner.
  /// Whoever sets `interrupt` must then wake the mesh.
  void wait(Instant now, Instant deadline, const std::atomic<bool>& interrupt);

 private:
  Mesh& mesh_;
};

}  // namespace loomsplit::transport
