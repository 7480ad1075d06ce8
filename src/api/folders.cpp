#include "api/folders.h"

#include "api/stored_record.h"

namespace loomsplit::api {
namespace {

constexpr size_t kMaxFolders = 64;

Bytes key_of(const std::string& user) { return "api/folders/" + user; }

}  // namespace

files::Access Folders::of(const std::string& user, const std::string& account) const {
  if (!has_tokens_) return {.is_owner = true};
  const std::optional<state::Entry> entry = etcd_.get(key_of(user));
  if (!entry) return {};
  const Json record = decode_record(entry->value);
  return field<std::string>(record, "account") == account ? access_from(record) : files::Access{};
}

std::set<std::string> Folders::all_writable(const Users& users) const {
  if (!has_tokens_) return {};
  const std::vector<state::Entry> entries = etcd_.range(state::KeyRange::with_prefix(key_of("")));
  if (entries.empty()) return {};
  const std::set<std::string> accounts = users.accounts();
  std::set<std::string> folders;
  for (const state::Entry& entry : entries) {
    const Json record = decode_record(entry.value);
    if (accounts.contains(field<std::string>(record, "account")))
      std::ranges::copy(access_from(record).writable, std::inserter(folders, folders.end()));
  }
  return folders;
}

coordinator::Write Folders::replacement(const std::string& user, const std::string& account,
                                        const files::Access& access) const {
  require(has_tokens_, "this cluster has no tokens: it serves only its owner, who may use any folder");
  require(access.readable.size() + access.writable.size() <= kMaxFolders, "a user has at most {} folders", kMaxFolders);
  Json record = to_json(access);
  coordinator::Write write{.answer = to_text(record)};
  record["account"] = account;
  write.values[key_of(user)] = encode_record(std::move(record));
  return write;
}

}  // namespace loomsplit::api
