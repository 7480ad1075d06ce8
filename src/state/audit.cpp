#include "state/audit.h"

#include <absl/strings/escaping.h>

#include <algorithm>
#include <list>

#include "state/checksum.h"

namespace loomsplit::state {
namespace {

using Entries = std::vector<Entry>;

std::string first_difference(const Entries& own, const Entries& other) {
  const auto [mine, theirs] = std::ranges::mismatch(own, other);
  if (mine == own.end()) return absl::CEscape(theirs->key);
  return absl::CEscape(theirs == other.end() ? mine->key : std::min(mine->key, theirs->key));
}

/// A page, as another member has it.
struct Copy {
  net::Address member;
  Page page;
};

bool are_alike(const Page& one, const Page& other) {
  return one.entries == other.entries && one.bookkeeping == other.bookkeeping;
}

std::vector<net::Address> holders_of(const Page& page, const std::vector<Copy>& copies) {
  std::vector<net::Address> holders;
  for (const Copy& copy : copies) {
    if (are_alike(copy.page, page)) holders.push_back(copy.member);
  }
  return holders;
}

class Audit {
 public:
  explicit Audit(const EtcdOptions& options)
      : majority_(options.endpoints.size() / 2 + 1), own_(only(options, options.endpoints.front())) {
    for (size_t i = 1; i < options.endpoints.size(); ++i) others_.emplace_back(only(options, options.endpoints[i]));
  }

  Finding run() {
    size_t records = 0;
    for (KeyRange rest = KeyRange::with_prefix("");;) {
      Page page;
      try {
        page = own_.page(rest);
      } catch (const Error& error) {
        const bool others_work = others_copies(rest, 0, nullptr).size() >= majority_;
        return {others_work ? Finding::silent : Finding::unknown, error.what()};
      }
      if (Finding finding = judge(rest, page); finding.kind != Finding::sound) return finding;
      records += page.entries.size();
      if (!page.rest) return {.sound_records = records};
      rest = *page.rest;
    }
  }

 private:
  static EtcdOptions only(EtcdOptions options, const net::Address& member) {
    options.endpoints = {member};
    return options;
  }

  /// Stops asking once a majority is known to have `expected`. A member that is silent isn't asked again.
  std::vector<Copy> others_copies(const KeyRange& keys, Revision revision, const Page* expected) {
    std::vector<Copy> copies;
    for (auto member = others_.begin(); member != others_.end();) {
      if (expected && holders_of(*expected, copies).size() + 1 >= majority_) break;
      const net::Address address = member->options().endpoints.front();
      try {
        copies.push_back({address, member->page(keys, revision)});
      } catch (const Error& error) {
        if (error.kind() == ErrorKind::unavailable) {
          member = others_.erase(member);
          continue;
        }
        copies.push_back({address, {}});  // It lacks that revision.
      }
      ++member;
    }
    return copies;
  }

  /// A copy with damage anywhere has no say, even on its intact records: its transactions may have gone another way.
  Finding judge(const KeyRange& keys, const Page& page) {
    const auto is_intact = [](const Entry& one) { return without_checksum(one.key, one.value).has_value(); };
    const auto damaged = std::ranges::find_if_not(page.entries, is_intact);
    if (damaged != page.entries.end()) return judge_damage(damaged->key);
    if (Finding first = compare(keys, page); first.kind == Finding::sound || first.kind == Finding::unknown) {
      return first;
    }
    if (const std::vector<Bytes> own = own_.damaged_keys(); !own.empty()) return judge_damage(own.front());
    leave_out_damaged();
    return compare(keys, page);
  }

  Finding judge_damage(const Bytes& key) {
    leave_out_damaged();
    Finding finding{others_.empty() ? Finding::disputed : Finding::wrong,
                    fmt::format("the record {} is damaged", absl::CEscape(key))};
    for (const Etcd& member : others_) finding.intact.push_back(member.options().endpoints.front());
    return finding;
  }

  void leave_out_damaged() {
    others_.remove_if([](Etcd& member) {
      try {
        return !member.damaged_keys().empty();
      } catch (const Error&) {
        return true;
      }
    });
  }

  Finding compare(const KeyRange& keys, const Page& page) {
    const Entries& own = page.entries;
    const std::vector<Copy> copies = others_copies(keys, page.revision, &page);
    const auto holders = [&](const Entries& entries) -> size_t {
      return std::ranges::count_if(copies, [&](const Copy& copy) { return copy.page.entries == entries; });
    };
    if (holders(own) + 1 >= majority_) return compare_bookkeeping(page, copies);
    Finding finding{Finding::unknown, "too few of the others answer with intact records"};
    for (const auto& [member, copy] : copies) {
      if (copy.entries == own) continue;
      finding = {holders(copy.entries) >= majority_ ? Finding::outvoted : Finding::disputed,
                 fmt::format("the record {} differs between the coordinators", first_difference(own, copy.entries))};
      if (finding.kind == Finding::outvoted) break;
    }
    return finding;
  }

  /// Where the records are the same, another history can't be the cause.
  Finding compare_bookkeeping(const Page& page, const std::vector<Copy>& copies) const {
    for (const auto& [member, copy] : copies) {
      if (copy.entries != page.entries || are_alike(copy, page)) continue;
      std::vector<net::Address> intact = holders_of(copy, copies);
      if (intact.size() < majority_) continue;
      const auto place = std::ranges::mismatch(page.bookkeeping, copy.bookkeeping).in1 - page.bookkeeping.begin();
      return {.kind = Finding::wrong,
              .detail = fmt::format("the record {} is damaged", absl::CEscape(page.entries[place].key)),
              .intact = std::move(intact)};
    }
    return {};
  }

  const size_t majority_;
  Etcd own_;
  std::list<Etcd> others_;
};

}  // namespace

Finding audit(const EtcdOptions& options) { return Audit(options).run(); }

}  // namespace loomsplit::state
