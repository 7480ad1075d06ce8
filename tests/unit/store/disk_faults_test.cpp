// A node whose disk rots, or fails calls. This file stands between the program and the C library for four of those.
#include <dlfcn.h>
#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include "store/local_store.h"
#include "store/node_set.h"
#include "store/requests.h"
#include "unit/store/test_cluster.h"

namespace {

struct Faults {
  bool stat_of_chunk = false;
  bool write = false;
  bool sync_of_file = false;
  bool sync_of_directory = false;
  bool unlink = false;
};

thread_local Faults faults;

int io_error() {
  errno = EIO;
  return -1;
}

template <class Function>
Function* real(const char* name) {
  return reinterpret_cast<Function*>(dlsym(RTLD_NEXT, name));
}

}  // namespace

// NOLINTBEGIN(readability-inconsistent-declaration-parameter-name)
extern "C" int stat(const char* path, struct stat* status) noexcept {
  const bool fails =
      faults.stat_of_chunk && loomsplit::store::is_hex_digest(std::filesystem::path(path).filename().string());
  return fails ? io_error() : fstatat(AT_FDCWD, path, status, 0);
}

extern "C" ssize_t write(int file, const void* bytes, size_t count) {
  static const auto next = real<decltype(write)>("write");
  return faults.write && file > STDERR_FILENO ? io_error() : next(file, bytes, count);
}

extern "C" int fsync(int file) {
  static const auto next = real<decltype(fsync)>("fsync");
  struct stat status {};
  fstat(file, &status);
  return (S_ISDIR(status.st_mode) ? faults.sync_of_directory : faults.sync_of_file) ? io_error() : next(file);
}

extern "C" int unlink(const char* path) noexcept { return faults.unlink ? io_error() : unlinkat(AT_FDCWD, path, 0); }
// NOLINTEND(readability-inconsistent-declaration-parameter-name)

namespace loomsplit::store {
namespace {

class FaultyDisk : public testing::Test {
 protected:
  void start() { store_.emplace(NodeOptions{.directory = root_.path(), .cache_bytes = 0}); }
  void SetUp() override { start(); }

  std::optional<ErrorKind> put(const Faults& during, Claim claim = kNoClaim) {
    faults = during;
    const auto error = error_of([&] { store_->put(chunk_.digest, bytes_, Grace::brief, claim); });
    faults = {};
    return error;
  }

  bool counts() {
    const bool is_listed = !store_->list(chunk_.digest[0]).empty();
    EXPECT_EQ(store_->keep(chunk_, Grace::brief), is_listed);
    return is_listed;
  }

  std::filesystem::path file() const { return chunk_path(root_.path(), chunk_.digest); }

  /// The system's clock for files is coarse.
  void rot() const {
    const auto written = std::filesystem::last_write_time(file());
    ASSERT_TRUE(eventually([&] {
      std::ofstream(file()) << "rasult";
      return std::filesystem::last_write_time(file()) > written + 50ms;
    }));
  }

  const ScratchDirectory root_;
  const Bytes bytes_ = "result";
  const ChunkRef chunk_ = chunk_of(bytes_);
  std::optional<LocalStore> store_;
};

TEST_F(FaultyDisk, AFailedWriteOrSyncIsNotAcknowledgedAndLeavesNothing) {
  for (const Faults& each : {Faults{.write = true}, Faults{.sync_of_file = true}, Faults{.sync_of_directory = true}}) {
    EXPECT_EQ(put(each), ErrorKind::unavailable);
    EXPECT_TRUE(std::filesystem::is_empty(file().parent_path()));
    EXPECT_FALSE(counts());
  }
  EXPECT_EQ(put({}), std::nullopt);
  EXPECT_TRUE(counts());
}

TEST_F(FaultyDisk, AFileWhoseNameWasNeverSyncedCountsOnlyOnceItIsWrittenAgain) {
  EXPECT_EQ(put({.sync_of_directory = true, .unlink = true}), ErrorKind::unavailable);
  store_->scrub(chunk_.digest);
  EXPECT_FALSE(counts());
  EXPECT_EQ(put({.sync_of_directory = true}), ErrorKind::unavailable);
  EXPECT_EQ(put({}), std::nullopt);
  EXPECT_TRUE(counts());
}

TEST_F(FaultyDisk, AFileThatCantBeExaminedOutlastsAFailedWrite) {
  put({});
  store_.reset();
  ChunkFiles files({.directory = root_.path()});
  faults = {.stat_of_chunk = true, .write = true};
  const auto error = error_of([&] { files.write(chunk_.digest, bytes_); });
  faults = {};
  EXPECT_EQ(error, ErrorKind::unavailable);
  EXPECT_EQ(files.read(chunk_.digest), bytes_);
}

TEST_F(FaultyDisk, AFileThatCantBeExaminedDoesNotBecomeACheckpoints) {
  put({});
  put({.stat_of_chunk = true}, 1);
  store_->release(1);
  EXPECT_EQ(*store_->read(chunk_), bytes_);
}

TEST_F(FaultyDisk, ADamagedCopyIsNotConfirmed) {
  for (const bool restarts : {false, true}) {
    put({});
    rot();
    if (restarts) start();
    EXPECT_FALSE(store_->keep(chunk_, Grace::named));
  }
}

TEST_F(FaultyDisk, ACopyThatThereWasNoTimeToCheckIsAskedForFromWhoeverHasIt) {
  const auto confirms_in_no_time = [&](Claim claim) { return store_->keep(chunk_, Grace::sent, claim, Instant()); };
  put({});
  EXPECT_TRUE(confirms_in_no_time(7));
  start();
  EXPECT_TRUE(confirms_in_no_time(kNoClaim));
  EXPECT_FALSE(confirms_in_no_time(7));
  EXPECT_TRUE(store_->keep(chunk_, Grace::sent, 7));
  EXPECT_TRUE(confirms_in_no_time(7));
}

TEST_F(FaultyDisk, AFileThatCanNeitherBeExaminedNorReadIsNoCopy) {
  put({});
  std::filesystem::remove(file());
  std::filesystem::create_symlink(file(), file());
  store_->scrub(chunk_.digest);
  EXPECT_FALSE(counts());
  EXPECT_EQ(put({}), std::nullopt);
  EXPECT_TRUE(counts());
}

TEST(FaultyNode, CallsADisksErrorUnavailableWhateverItsKind) {
  const TestCluster cluster(1, {.cache_bytes = 0});
  const ChunkRef chunk = Client(cluster.refs, cluster.credentials).put_chunk("result");
  std::filesystem::remove(cluster.file(0, chunk));
  std::filesystem::create_directory(cluster.file(0, chunk));
  NodeSet nodes(cluster.refs, cluster.credentials, {});
  EXPECT_EQ(error_of([&] { call(nodes, 0, encode_request(ReadRequest{chunk}), {}); }), ErrorKind::unavailable);
}

TEST(FaultyNode, CollectsAChunkThatOnceFailedToRead) {
  const TestCluster cluster(1, {.cache_bytes = 0, .lasting_grace = 0s});
  Client client(cluster.refs, cluster.credentials);
  const std::filesystem::path file = cluster.file(0, client.put_chunk("deleted"));
  std::filesystem::remove(file);
  std::filesystem::create_symlink(file, file);
  Maintenance(client).scrub(0, Instant::max());
  write_file_durably(file, "deleted");
  Maintenance(client).scrub(0, Instant::max());
  EXPECT_EQ(Maintenance(client).run([] { return std::vector<ChunkRef>(); }).copies_removed, 1);
}

}  // namespace
}  // namespace loomsplit::store
