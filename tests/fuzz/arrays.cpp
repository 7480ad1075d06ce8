// Targets for NumPy's files.
#include <absl/cleanup/cleanup.h>
#include <absl/strings/str_replace.h>
#include <sys/mman.h>
#include <unistd.h>

#include "arrays/npz.h"
#include "base/error.h"
#include "base/file.h"
#include "fuzz/targets.h"

namespace loomsplit::fuzz {
namespace {

const arrays::Arrays kArrays{{"matrix", {{DType::float64, {2, 3}}, Bytes(48, '\x3f')}},
                             {"cube", {{DType::int32, {2, 1, 2}}, Bytes(16, '\2')}},
                             {"flag", {{DType::boolean, {}}, "\1"}},
                             {"none", {{DType::int64, {0, 4}}, ""}}};

void check(const arrays::Array& array) {
  ensure(std::ssize(array.data) == array.type.bytes(), "an array's data doesn't fit its type");
}

void parse_npy(ByteView input) {
  check(arrays::read_npy([&](std::span<char> buffer) {
    const size_t count = input.copy(buffer.data(), buffer.size());
    input.remove_prefix(count);
    return count;
  }));
}

std::vector<Bytes> npy_seeds() {
  std::vector<Bytes> seeds;
  for (const auto& [name, array] : kArrays) {
    const Bytes header = arrays::npy_header(array.type);
    seeds.push_back(header + array.data);
    seeds.push_back(absl::StrReplaceAll(header, {{"False", "True "}, {"'<", "'>"}}) + array.data);
  }
  return seeds;
}

void parse_npz(ByteView input) {
  const Descriptor file(memfd_create("input.npz", MFD_CLOEXEC));
  ensure(write(file.get(), input.data(), input.size()) == std::ssize(input), "can't write a file in memory");
  for (const auto& [name, array] : arrays::load_npz(fmt::format("/proc/self/fd/{}", file.get()))) check(array);
}

std::vector<Bytes> npz_seeds() {
  const auto path = std::filesystem::temp_directory_path() / fmt::format("loomsplit-seed-{}.npz", getpid());
  const absl::Cleanup tidy = [&] { unlink(path.c_str()); };
  arrays::save_npz(path, kArrays);
  return {read_file(path)};
}

}  // namespace

const Target kNpy{"npy", parse_npy, npy_seeds};
const Target kNpz{"npz", parse_npz, npz_seeds};

}  // namespace loomsplit::fuzz
