#include "files/permissions.h"

#include <fcntl.h>
#include <gtest/gtest.h>
#include <linux/posix_acl.h>
#include <linux/posix_acl_xattr.h>
#include <sys/fsuid.h>
#include <sys/stat.h>
#include <sys/xattr.h>
#include <unistd.h>

#include <cstdlib>

namespace loomsplit::files {
namespace {

constexpr uid_t kAda = 61001, kService = 61002, kBob = 61003;
constexpr gid_t kLab = 61004, kServices = 61005, kStrangers = 61006;

class AnOutput : public ::testing::Test {
 protected:
  void SetUp() override {
    if (fchown(folder_.get(), kAda, kLab) != 0) GTEST_SKIP() << "it needs other accounts";
    fchmod(folder_.get(), 0770);
  }
  ~AnOutput() override { std::filesystem::remove_all(path_); }

  static void as(uid_t user, gid_t group, const auto& work) {
    const int own_group = setfsgid(group), own_user = setfsuid(user);
    work();
    setfsuid(own_user);
    setfsgid(own_group);
  }
  bool opens_to(uid_t user, gid_t group, int how = O_RDWR) const {
    const std::string path = "/proc/self/fd/" + std::to_string(made_.get());
    Descriptor opened;
    as(user, group, [&] { opened = Descriptor(open(path.c_str(), how | O_CLOEXEC)); });
    return static_cast<bool>(opened);
  }
  bool lacks_acls() const {
    return fgetxattr(folder_.get(), "system.posix_acl_access", nullptr, 0) < 0 && errno == ENOTSUP;
  }

  std::string path_ = std::filesystem::temp_directory_path() / "permissions-XXXXXX";
  const Descriptor folder_{open(mkdtemp(path_.data()), O_DIRECTORY | O_CLOEXEC)};
  const Descriptor made_{openat(folder_.get(), "u.npy", O_WRONLY | O_CREAT | O_CLOEXEC, 0600)};
};

TEST_F(AnOutput, OpensToTheFoldersGroupAlone) {
  share_like(folder_, made_, 0664);
  EXPECT_TRUE(opens_to(kBob, kLab));
  EXPECT_FALSE(opens_to(kBob, getegid()));
}

TEST_F(AnOutput, OpensToTheFoldersOwnerAndToAGroupThatTheClusterIsNotIn) {
  if (lacks_acls()) GTEST_SKIP() << "it needs ACLs";
  ASSERT_EQ(fchown(made_.get(), kService, kServices), 0);
  as(kService, kServices, [&] { share_like(folder_, made_, 0664); });
  EXPECT_TRUE(opens_to(kAda, kStrangers));
  EXPECT_TRUE(opens_to(kBob, kLab));
  EXPECT_FALSE(opens_to(kBob, kServices));
}

TEST_F(AnOutput, GoesByTheFoldersDefaultAcl) {
  if (lacks_acls()) GTEST_SKIP() << "it needs ACLs";
  const struct {
    posix_acl_xattr_header header{POSIX_ACL_XATTR_VERSION};
    posix_acl_xattr_entry entries[5]{
        {ACL_USER_OBJ, 7}, {ACL_USER, 7, kService}, {ACL_GROUP_OBJ, 0}, {ACL_MASK, 7}, {ACL_OTHER, 0}};
  } acl;
  fchmod(folder_.get(), 0775);
  ASSERT_EQ(fsetxattr(folder_.get(), "system.posix_acl_default", &acl, sizeof acl, 0), 0);
  share_like(folder_, made_, 0664);
  EXPECT_TRUE(opens_to(kAda, kLab) && opens_to(kService, kServices));
  EXPECT_FALSE(opens_to(kBob, kLab, O_RDONLY) || opens_to(kBob, kStrangers, O_RDONLY));
}

TEST_F(AnOutput, InAStickyFolderIsOnlyReadByItsGroup) {
  if (lacks_acls()) GTEST_SKIP() << "it needs ACLs";
  fchmod(folder_.get(), 01770);
  share_like(folder_, made_, 0664);
  EXPECT_TRUE(opens_to(kBob, kLab, O_RDONLY));
  EXPECT_FALSE(opens_to(kBob, kLab));
}

}  // namespace
}  // namespace loomsplit::files
