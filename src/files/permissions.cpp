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

/// Empty if it has none.
Acl load(const Descriptor& file, const char* name) {
  Bytes stored(XATTR_SIZE_MAX, '\0');
  stored.resize(std::max<ssize_t>(fgetxattr(file.get(), name, stored.data(), stored.size()), 0));
  Acl acl;
  posix_acl_xattr_entry entry{};
  for (size_t at = sizeof(posix_acl_xattr_header); at + sizeof entry <= stored.size(); at += sizeof entry) {
    std::memcpy(&entry, &stored[at], sizeof entry);
    acl[{entry.e_tag, entry.e_id}] = entry.e_perm;
  }
  return acl;
}

/// Those of the group, and of all that it names.
Acl shared_rights(Acl acl, uint16_t most) {
  if (const auto mask = acl.find({ACL_MASK, kNoId}); mask != acl.end()) most &= mask->second;
  std::erase_if(acl, [](const auto& entry) { return !is_masked(entry.first.first); });
  acl.try_emplace({ACL_GROUP_OBJ, kNoId}, most);
  for (auto& [who, rights] : acl) rights &= most;
  return acl;
}

bool store(const Acl& acl, const Descriptor& file) {
  Bytes stored;
  const auto append = [&](const auto& part) { stored.append(reinterpret_cast<const char*>(&part), sizeof part); };
  append(posix_acl_xattr_header{POSIX_ACL_XATTR_VERSION});
  for (const auto& [who, rights] : acl) append(posix_acl_xattr_entry{who.first, rights, who.second});
  return fsetxattr(file.get(), kAclName, stored.data(), stored.size(), 0) == 0;
}

}  // namespace

void share_like(const Descriptor& folder, const Descriptor& made, mode_t most) {
  using Status = struct stat;
  Status model{}, own{};
  if (fstat(folder.get(), &model) != 0 || fstat(made.get(), &own) != 0) return;
  // A default ACL says who gets new files. And in a sticky folder, the right to write isn't one to others' files.
  Acl for_new_files = load(folder, "system.posix_acl_default");
  const bool has_default = !for_new_files.empty(), is_sticky = (model.st_mode & S_ISVTX) != 0 && !has_default;
  const bool has_group = own.st_gid == model.st_gid || (!is_sticky && fchown(made.get(), -1, model.st_gid) == 0);
  mode_t mode = (model.st_mode | S_IRWXU) & most;
  if (has_default) mode &= ~S_IRWXO | for_new_files[{ACL_OTHER, kNoId}];
  fchmod(made.get(), mode);

  const uint16_t owners = (mode & S_IRWXU) >> 6, groups = (mode & S_IRWXG) >> 3, others = mode & S_IRWXO;
  Acl acl =
      shared_rights(has_default ? for_new_files : load(folder, kAclName), is_sticky ? groups & ~ACL_WRITE : groups);
  if (!has_group) acl[{ACL_GROUP, model.st_gid}] |= std::exchange(acl[{ACL_GROUP_OBJ, kNoId}], others);
  if (model.st_uid != own.st_uid && model.st_uid != 0) acl[{ACL_USER, model.st_uid}] = owners;
  if (acl.size() == 1) return;
  uint16_t mask = groups;
  for (const auto& [who, rights] : acl) mask |= rights;
  acl.insert({{{ACL_USER_OBJ, kNoId}, owners}, {{ACL_MASK, kNoId}, mask}, {{ACL_OTHER, kNoId}, others}});
  if (store(acl, made) || has_group || !is_sticky || (mode & S_IROTH) != 0) return;
  // Without ACLs only the group lets a user in, and she needs its right to write in order to delete a folder.
  if (fchown(made.get(), -1, model.st_gid) == 0) fchmod(made.get(), S_ISDIR(own.st_mode) ? mode : mode & ~S_IWGRP);
}

}  // namespace loomsplit::files
