#include "launch/etcd_release.h"

#include <absl/strings/str_split.h>
#include <sys/mman.h>
#include <unistd.h>

#include <algorithm>
#include <cstdio>
#include <thread>

#include "base/error.h"
#include "base/process.h"

namespace loomsplit::launch {
namespace {

namespace fs = std::filesystem;
using namespace std::chrono_literals;

/// The first supported release of each series. The earlier ones of 3.4 and 3.5 can lose confirmed writes.
constexpr EtcdRelease kSupported[] = {{3, 4, 21}, {3, 5, 5}, {3, 6, 0}, {3, 7, 0}};
constexpr char kAdvice[] = "use 3.4.21 to 3.7, but not 3.5.0 to 3.5.4";
/// Earlier ones leave promoted and removed members wrong in the list that 3.6 goes by. This one corrects it.
constexpr EtcdRelease kFirstReadyFor36 = {3, 5, 26};

bool same_series(const EtcdRelease& one, const EtcdRelease& other) {
  return one.major == other.major && one.minor == other.minor;
}

fs::path search_path() {
  const char* const path = std::getenv("PATH");
  const std::vector<std::string> folders = absl::StrSplit(path ? path : "/usr/bin", ':', absl::SkipEmpty());
  for (const fs::path folder : folders) {
    if (access((folder / "etcd").c_str(), X_OK) == 0) return folder / "etcd";
  }
  fail(ErrorKind::not_found, "a coordinator needs the program etcd on PATH; on Debian, install etcd-server");
}

EtcdRelease ask_release(const fs::path& program) {
  constexpr std::string_view kPrefix = "etcd Version: ";
  const Descriptor memory(memfd_create("etcd-version", MFD_CLOEXEC));  // The disk may be full.
  const fs::path output = fmt::format("/proc/self/fd/{}", memory.get());
  Process etcd({program, {"etcd", "--version"}, output, /*inherit_environment=*/false});
  while (!etcd.exit() && etcd.age() < 30s) std::this_thread::sleep_for(1ms);
  const Bytes text = read_file(output);
  require(text.starts_with(kPrefix), "{} doesn't say which version of etcd it is", program.string());
  return EtcdRelease::parse(text.substr(kPrefix.size()));
}

}  // namespace

EtcdRelease EtcdRelease::parse(const std::string& text) {
  EtcdRelease release;
  require(std::sscanf(text.c_str(), "%d.%d.%d", &release.major, &release.minor, &release.patch) == 3,
          "'{:.20}' is no release of etcd", text);
  return release;
}

std::string EtcdRelease::name() const { return fmt::format("{}.{}.{}", major, minor, patch); }

EtcdProgram find_etcd() {
  const fs::path path = search_path();
  const EtcdRelease release = ask_release(path);
  const auto covers = [&](const EtcdRelease& first) { return same_series(release, first) && release >= first; };
  if (std::ranges::any_of(kSupported, covers)) return {path, release};
  fail(ErrorKind::invalid, "{} is etcd {}, which {}: {}", path.string(), release.name(),
       release > std::ranges::max(kSupported) ? "is newer than this Loomsplit" : "can lose confirmed writes", kAdvice);
}

void check_not_replaced(const EtcdProgram& etcd) {
  const EtcdRelease now = ask_release(etcd.path);
  require(same_series(now, etcd.release), "{} has become etcd {}, which mustn't be started on data from {}",
          etcd.path.string(), now.name(), etcd.release.name());
}

bool converts(const EtcdRelease& release, const EtcdRelease& last_used) {
  if (same_series(release, last_used)) return false;
  const std::string problem = fmt::format("etcd {} can't use data from etcd {}", release.name(), last_used.name());
  require(release > last_used, "{}: install {}.{} again", problem, last_used.major, last_used.minor);
  require(same_series(release, {last_used.major, last_used.minor + 1}), "{}: upgrade to {}.{} first", problem,
          last_used.major, last_used.minor + 1);
  require(release < EtcdRelease{3, 6} || last_used >= kFirstReadyFor36,
          "{}: run the cluster under {} or a later 3.5 first", problem, kFirstReadyFor36.name());
  return true;
}

}  // namespace loomsplit::launch
