#include "files/permissions.h"

#include <linux/limits.h>
#include <linux/posix_acl.h>
#include <linux/posix_acl_xattr.h>
#include <sys/stat.h>
#include <sys/xattr.h>
#include <unistd.h>

#include <cstring>
#include <map>

namespace loomsplit::files {
namespace {

constexpr const char* kAclName = "system.posix_acl_access";
constexpr auto kNoId = static_cast<uint32_t>(ACL_UNDEFINED_ID);

/// Rights by tag and id, which is the order that the kernel wants.
using Acl = std::map<std::pair<uint16_t, uint32_t>, uint16_t>;

bool is_masked(uint16_t tag) { return tag == ACL_USER || tag == ACL_GROUP || tag == ACL_GROUP_OBJ; }

/// Of its group, and of those that its ACL names.
Acl shared_rights(const Descriptor& file, mode_t mode) {
  const uint16_t mask = (mode & S_IRWXG) >> 3;
  Acl acl{{{ACL_GROUP_OBJ, kNoId}, mask}};
  Bytes stored(XATTR_SIZE_MAX, '\0');
  stored.resize(std::max<ssize_t>(fgetxattr(file.get(), kAclName, stored.data(), stored.size()), 0));
  posix_acl_xattr_entry entry{};
  for (size_t at = sizeof(posix_acl_xattr_header); at + sizeof entry <= stored.size(); at += sizeof entry) {
    std::memcpy(&entry, &stored[at], sizeof entry);
    if (is_masked(entry.e_tag)) acl[{entry.e_tag, entry.e_id}] = entry.e_perm & mask;
  }
  return acl;
}

void store(const Acl& acl, const Descriptor& file) {
  Bytes stored;
  const auto append = [&](const auto& part) { stored.append(reinterpret_cast<const char*>(&part), sizeof part); };
  append(posix_acl_xattr_header{POSIX_ACL_XATTR_VERSION});
  for (const auto& [who, rights] : acl) append(posix_acl_xattr_entry{who.first, rights, who.second});
  fsetxattr(file.get(), kAclName, stored.data(), stored.size(), 0);
}

}  // namespace

void share_like(const Descriptor& folder, const Descriptor& made, mode_t most) {
  using Status = struct stat;
  Status model{}, own{};
  if (fstat(folder.get(), &model) != 0 || fstat(made.get(), &own) != 0) return;
  const bool has_group = own.st_gid == model.st_gid || fchown(made.get(), -1, model.st_gid) == 0;
  const mode_t mode = (model.st_mode | S_IRWXU) & most;
  fchmod(made.get(), mode);

  Acl acl = shared_rights(folder, mode);
  acl.merge(shared_rights(made, mode));  // From the folder's default ACL.
  if (!has_group) acl[{ACL_GROUP, model.st_gid}] |= std::exchange(acl[{ACL_GROUP_OBJ, kNoId}], mode & S_IRWXO);
  const uint16_t owners = (mode & S_IRWXU) >> 6, others = mode & S_IRWXO;
  if (model.st_uid != own.st_uid && model.st_uid != 0) acl[{ACL_USER, model.st_uid}] = owners;
  if (acl.size() == 1) return;
  uint16_t mask = 0;
  for (const auto& [who, rights] : acl) mask |= rights;
  acl.insert({{{ACL_USER_OBJ, kNoId}, owners}, {{ACL_MASK, kNoId}, mask}, {{ACL_OTHER, kNoId}, others}});
  store(acl, made);
}

}  // namespace loomsplit::files
