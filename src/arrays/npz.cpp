#include "arrays/npz.h"

#include <absl/cleanup/cleanup.h>
#include <fcntl.h>
#include <fmt/format.h>
#include <unistd.h>
#include <zip.h>

#include <deque>
#include <memory>

#include "arrays/text.h"
#include "base/error.h"
#include "base/file.h"

namespace loomsplit::arrays {
namespace {

namespace fs = std::filesystem;

using Archive = std::unique_ptr<zip_t, decltype(&zip_discard)>;
using Member = std::unique_ptr<zip_file_t, decltype(&zip_fclose)>;

constexpr std::string_view kSuffix = ".npy";

Archive open_archive(const fs::path& path, int flags) {
  if (flags == ZIP_RDONLY) open_file(path, O_RDONLY);  // For the usual error if it is absent or forbidden.
  int code = 0;
  Archive archive(zip_open(path.c_str(), flags, &code), zip_discard);
  if (archive) return archive;
  zip_error_t error;
  zip_error_init_with_code(&error, code);
  const absl::Cleanup release = [&] { zip_error_fini(&error); };
  fail(ErrorKind::invalid, "can't open {} as a .npz file: {}", path.string(), zip_error_strerror(&error));
}

Array read_member(zip_t* archive, zip_uint64_t index) {
  const Member member(zip_fopen_index(archive, index, 0), zip_fclose);
  if (!member) fail(ErrorKind::invalid, "{}", zip_strerror(archive));
  return read_npy([&](std::span<char> buffer) {
    const zip_int64_t got = zip_fread(member.get(), buffer.data(), buffer.size());
    if (got < 0) fail(ErrorKind::invalid, "{}", zip_file_strerror(member.get()));
    return static_cast<size_t>(got);
  });
}

/// The archive reads the bytes only when it is closed.
bool add_member(zip_t* archive, const std::string& name, ByteView header, ByteView data) {
  const auto fragment = [](ByteView bytes) {
    return zip_buffer_fragment_t{reinterpret_cast<zip_uint8_t*>(const_cast<char*>(bytes.data())), bytes.size()};
  };
  const std::array fragments{fragment(header), fragment(data)};
  zip_source_t* source = zip_source_buffer_fragment(archive, fragments.data(), data.empty() ? 1 : 2, 0);
  if (source == nullptr) return false;
  const zip_int64_t index = zip_file_add(archive, name.c_str(), source, ZIP_FL_ENC_UTF_8);
  if (index < 0) zip_source_free(source);
  return index >= 0 && zip_set_file_compression(archive, index, ZIP_CM_STORE, 0) == 0;
}

void write_archive(const fs::path& path, const Arrays& arrays, const fs::path& final_path) {
  Archive archive = open_archive(path, ZIP_CREATE | ZIP_EXCL);
  const auto check = [&](bool ok) {
    if (!ok) fail(ErrorKind::refused, "can't write {}: {}", final_path.string(), zip_strerror(archive.get()));
  };
  std::deque<Bytes> headers;
  for (const auto& [name, array] : arrays) {
    check(add_member(archive.get(), name + std::string(kSuffix), headers.emplace_back(npy_header(array.type)),
                     array.data));
  }
  check(zip_close(archive.get()) == 0);
  std::ignore = archive.release();
}

std::string member_name(zip_t* archive, zip_uint64_t index) {
  const char* name = zip_get_name(archive, index, 0);
  return name != nullptr ? name : "";
}

std::string array_name(const std::string& member) { return member.substr(0, member.rfind(kSuffix)); }

fs::path directory_of(const fs::path& path) { return fs::absolute(path).parent_path(); }

}  // namespace

std::optional<std::string> sparse_format_of(const fs::path& path) {
  const Archive archive = open_archive(path, ZIP_RDONLY);
  const Member member(zip_fopen(archive.get(), "format.npy", 0), zip_fclose);
  Bytes file(256, '\0');
  file.resize(member ? std::max<zip_int64_t>(0, zip_fread(member.get(), file.data(), file.size())) : 0);
  if (has(file, "'|S3'")) return file.substr(file.size() - 3);
  // Older releases wrote it in UTF-32. So does anyone who saves a string of that name beside other arrays.
  const auto holds = [&](const char* name) { return zip_name_locate(archive.get(), name, 0) >= 0; };
  constexpr size_t kThreeLetters = 12;
  if (!has(file, "U3'") || file.size() < kThreeLetters || !holds("data.npy") || !holds("shape.npy"))
    return std::nullopt;
  std::string format = file.substr(file.size() - kThreeLetters);
  std::erase(format, '\0');
  const bool is_scipys = format == "csr" || format == "csc" || format == "coo" || format == "bsr" || format == "dia";
  return is_scipys ? std::optional(format) : std::nullopt;
}

std::set<std::string> names_in_npz(const fs::path& path) {
  const Archive archive = open_archive(path, ZIP_RDONLY);
  std::set<std::string> names;
  for (zip_int64_t index = 0; index < zip_get_num_entries(archive.get(), 0); ++index) {
    names.insert(array_name(member_name(archive.get(), index)));
  }
  return names;
}

Arrays load_npz(const fs::path& path, const std::optional<std::set<std::string>>& only) {
  const Archive archive = open_archive(path, ZIP_RDONLY);
  Arrays arrays;
  for (zip_int64_t index = 0; index < zip_get_num_entries(archive.get(), 0); ++index) {
    const std::string name = member_name(archive.get(), index);
    if (only && !only->contains(array_name(name))) continue;
    try {
      require(name.ends_with(kSuffix), "it is not a .npy file");
      const bool added = arrays.emplace(array_name(name), read_member(archive.get(), index)).second;
      require(added, "it is there twice");
    } catch (const Error& error) {
      fail(error.kind(), "can't read {} in {}: {}", excerpt(name), path.string(), error.what());
    }
  }
  return arrays;
}

void check_can_save(const fs::path& path) {
  std::error_code ignored;
  const fs::file_status status = fs::status(path, ignored);
  require(path.has_filename() && (!fs::exists(status) || fs::is_regular_file(status)),
          "can't save to {}: it is not a regular file", path.string());
  if (fs::exists(status) && ::access(path.c_str(), W_OK) != 0) fail_on_file("write", path);
  if (::access(directory_of(path).c_str(), W_OK | X_OK) != 0) fail_on_file("write in", directory_of(path));
}

void save_npz(const fs::path& path, const Arrays& arrays) {
  check_can_save(path);
  // libzip won't write an archive with no members: that is only the record that ends one.
  if (arrays.empty()) return save_file(path, "PK\5\6" + Bytes(18, '\0'));
  save_file(path, [&](const fs::path& unfinished) {
    write_archive(unfinished, arrays, path);
    if (::fsync(open_file(unfinished, O_RDONLY).get()) != 0) fail_on_file("write", path);
  });
}

}  // namespace loomsplit::arrays
