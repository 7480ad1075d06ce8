#include "formats/parser.h"

#include <malloc.h>
#include <sys/prctl.h>
#include <unistd.h>

#include <csignal>

#include "arrays/npy.h"
#include "base/process.h"
#include "formats/confinement.h"
#include "formats/format.h"

namespace loomsplit::formats {
namespace {

/// For a file's metadata. The reader adds what the chunks need.
constexpr uint64_t kFirstBytes = uint64_t{512} << 20;
constexpr int kKeptBytes = 10 << 20;

/// It holds a .npy file's header, and often an HDF5 file's metadata.
constexpr uint64_t kHeadBytes = 16 << 10;

std::unique_ptr<Format> open_any(const files::OpenArray& array) {
  std::optional<File> file = File::open("", kHeadBytes);
  if (!file) return open_zarr(array.name);
  Bytes start(arrays::kNpyMagic.size(), '\0');
  require(file->read_some(0, start) == start.size(), "it is cut short");
  if (start == arrays::kNpyMagic) {
    require(array.name.empty(), "a .npy file holds one array, which has no name");
    return open_npy(*std::move(file));
  }
  if (std::unique_ptr<Format> tensor = open_safetensors(*file, array.name)) return tensor;
  require(!start.starts_with("CDF"), "it is classic netCDF; convert it with `nccopy -k nc4`");
  require(!start.starts_with("PK"), "it is an archive, as .npz files are; unpack it");
  std::unique_ptr<Format> hdf5 = open_hdf5(*std::move(file), array);
  require(hdf5 != nullptr, "it is not a .npy file, an HDF5 or safetensors file, or a Zarr store");
  return hdf5;
}

void serve() {
  // Left alone, the allocator would keep up to 64 MiB between reads, which no budget counts.
  mallopt(M_MMAP_THRESHOLD, kKeptBytes / 2);
  mallopt(M_TRIM_THRESHOLD, kKeptBytes);
  confine(kFirstBytes);
  std::unique_ptr<Format> format;
  std::optional<files::SharedBytes> buffer;
  while (const std::optional<files::Message> question = files::receive_message(STDIN_FILENO)) {
    if (!format) {
      format = open_any(std::get<files::OpenArray>(*question));
      files::send_message(STDIN_FILENO, format->layout());
      continue;
    }
    if (const auto* asked = std::get_if<files::LocateBox>(&*question)) {
      format->locate(asked->box);
      files::send_message(STDIN_FILENO, files::Done{});
      continue;
    }
    const auto& box = std::get<files::ReadBox>(*question);
    const size_t bytes = box.elements() * size_of(format->layout().type.dtype);
    if (!buffer || buffer->span().size() < bytes) buffer.emplace(kExtraDescriptor, bytes);
    format->read(box, buffer->span().first(bytes));
    files::send_message(STDIN_FILENO, files::Done{});
  }
}

void refuse(std::string_view reason, bool may_pass = false) {
  files::send_message(STDIN_FILENO, files::Refusal{fmt::format("{:.1000}", reason), may_pass});
}

}  // namespace

void serve_reader() {
  prctl(PR_SET_PDEATHSIG, SIGKILL);
  std::signal(SIGINT, SIG_IGN);  // It is for the client, which shares the terminal.
  try {
    serve();
  } catch (const Error& error) {
    refuse(error.what(), error.kind() == ErrorKind::unavailable);
  } catch (const std::bad_alloc&) {
    refuse("it is damaged: parsing it takes too much memory");
  } catch (const std::exception& error) {
    refuse(fmt::format("it is damaged: {}", error.what()));
  }
  std::_Exit(EXIT_SUCCESS);
}

}  // namespace loomsplit::formats
