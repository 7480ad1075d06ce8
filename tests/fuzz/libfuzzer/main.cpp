// fuzzer --target=NAME CORPUS [libFuzzer's options]. It adds the target's seeds to the folder first.
// With no arguments, it lists the targets.
#include <fmt/core.h>

#include <algorithm>
#include <cstdlib>
#include <filesystem>
#include <fstream>

#include "fuzz/targets.h"

namespace {

using namespace loomsplit;

const fuzz::Target* chosen = nullptr;

}  // namespace

extern "C" int LLVMFuzzerInitialize(const int* argc, char*** argv) {
  for (const fuzz::Target* target : fuzz::kTargets) {
    if (*argc == 1) fmt::print("{}\n", target->name);
    if (*argc > 2 && (*argv)[1] == fmt::format("--target={}", target->name)) chosen = target;
  }
  if (chosen == nullptr) {
    if (*argc > 1) fmt::print(stderr, "usage: fuzzer --target=NAME CORPUS_OR_FILE [options]\n");
    std::exit(*argc > 1);
  }
  const std::filesystem::path corpus = (*argv)[2];
  if (!std::filesystem::is_directory(corpus)) return 0;
  size_t number = 0;
  for (const Bytes& seed : chosen->seeds()) std::ofstream(corpus / fmt::format("seed-{}", number++)) << seed;
  return 0;
}

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  fuzz::try_input(*chosen, {reinterpret_cast<const char*>(data), size});
  return 0;
}
