#include <algorithm>

#include "kernels/families.h"
#include "kernels/scalar.h"

namespace loomsplit::kernels {
namespace {

struct Run {
  int64_t first, number;
};

/// Finds an index's run through a directory of equal stretches of indices, about one for each run. A table that isn't
/// ascending gives odd runs, but only its own.
class RunFinder {
 public:
  RunFinder(std::span<const Run> runs, int64_t* directory) : runs_(runs), directory_(directory) {
    const uint64_t span = distance(runs.back().first);
    while (shift_ < 63 && span >> shift_ >= runs.size()) ++shift_;
    for (size_t stretch = 0, run = 0; stretch < runs.size(); ++stretch) {
      while (run + 1 < runs.size() && distance(runs[run + 1].first) >> shift_ < stretch) ++run;
      directory[stretch] = static_cast<int64_t>(run);
    }
    directory[runs.size()] = std::ssize(runs) - 1;
  }

  const Run& find(int64_t index) const {
    const uint64_t stretch = std::min<uint64_t>(distance(index) >> shift_, runs_.size() - 1);
    const Run* run = &runs_[directory_[stretch]];
    // With no branch to mispredict, the searches of several indices overlap.
    for (int64_t left = directory_[stretch + 1] - directory_[stretch] + 1; left > 1; left -= left / 2) {
      run += left / 2 & -int64_t{run[left / 2].first <= index};
    }
    return *run;
  }

 private:
  uint64_t distance(int64_t index) const { return scalar::sub(std::max(index, runs_[0].first), runs_[0].first); }

  std::span<const Run> runs_;
  const int64_t* directory_;
  int shift_ = 0;
};

template <class From, class To>
KernelPtr make_typed(const Signature& signature) {
  const size_t count = signature.result.elements(), rows = signature.operands[1].shape[0];
  return kernel_from([=](void* result, Operands in, void* workspace) {
    const std::span runs(static_cast<const Run*>(in[1]), rows);
    const std::span indices(static_cast<const From*>(in[0]), count);
    const auto number_in = [](const Run& run, int64_t index) {
      return static_cast<To>(scalar::add(scalar::sub(index, run.first), run.number));
    };
    if (rows == 1) {
      std::ranges::transform(indices, static_cast<To*>(result),
                             [&, run = runs[0]](int64_t index) { return number_in(run, index); });
      return;
    }
    const RunFinder finder(runs, static_cast<int64_t*>(workspace));
    std::ranges::transform(indices, static_cast<To*>(result),
                           [&](int64_t index) { return number_in(finder.find(index), index); });
  });
}

}  // namespace

KernelPtr make_renumber(const Signature& signature) {
  const auto from = [&]<class From>(From) {
    return signature.result.dtype == DType::int32 ? make_typed<From, int32_t>(signature)
                                                  : make_typed<From, int64_t>(signature);
  };
  return signature.operands[0].dtype == DType::int32 ? from(int32_t{}) : from(int64_t{});
}

/// It trusts its table, so no graph file may hold it.
KernelPtr make_take_runs(const Signature& signature) {
  const int64_t rows = signature.result.shape[0], row_bytes = signature.result.bytes() / rows;
  return kernel_from([=, count = signature.operands[1].shape[0]](void* result, Operands in, void*) {
    const Run* runs = static_cast<const Run*>(in[1]);
    for (int64_t run = 0; run < count; ++run) {
      const auto [first, number] = runs[run];
      const int64_t size = (run + 1 < count ? runs[run + 1].number : rows) - number;
      std::copy_n(bytes(in[0]) + first * row_bytes, size * row_bytes, bytes(result) + number * row_bytes);
    }
  });
}

}  // namespace loomsplit::kernels
