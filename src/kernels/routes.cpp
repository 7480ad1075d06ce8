// Sorts computed indices by their owners, and settles which entries travel in which round: see graph/bundles.h.
#include "kernels/routes.h"

#include <numeric>

#include "kernels/indices.h"

namespace loomsplit::kernels {
namespace {

template <class Index>
std::span<const Index> portion_of(const void* data, int64_t count, Portion portion) {
  return indices_at<Index>(data, portion.end_of(count)).subspan(portion.first_of(count));
}

/// Each member notes its first, and then one of them takes the first of those.
template <class Index>
KernelPtr make_first_stray(const Signature& signature, const Share* share) {
  const int64_t least = signature.attrs[0], end = signature.attrs[1], count = signature.operands[0].elements();
  const auto first_in = [=](auto indices) -> int64_t {
    const auto stray = std::ranges::find_if(indices, [=](int64_t index) { return index < least || index >= end; });
    return stray == indices.end() ? 0 : *stray;
  };
  return in_phases(
      signature, share, [=](uint32_t phase, Portion portion, void* result, Operands in, void* memory, void*) {
        if (phase == 0) {
          static_cast<int64_t*>(memory)[portion.index] = first_in(portion_of<Index>(in[0], count, portion));
        } else if (portion.index == 0) {
          *static_cast<int64_t*>(result) = first_in(indices_at<int64_t>(memory, portion.count));
        }
      });
}

/// Sorts entries by owner, and keeps their order otherwise. Each member first counts its own, and then places them.
template <class Index>
class Sorter {
 public:
  Sorter(const RouteForm& form, Portion portion, Operands in, void* memory)
      : form_(form),
        portion_(portion),
        indices_(portion_of<Index>(in[0], form.entries, portion)),
        cuts_(indices_at<int64_t>(in[1], form.owners + 1)),
        memory_(static_cast<int64_t*>(memory)) {}

  /// Each member has two rows of numbers, in cache lines of its own.
  static int64_t words(const RouteForm& form, int64_t members) { return members * round_up(2 * form.owners, 8); }
  void* further_memory() const { return counts_of(portion_.count); }

  void count() const {
    int64_t* const counts = counts_of(portion_.index);
    std::fill_n(counts, form_.owners, 0);
    for_each([=](int64_t, int64_t owner, int64_t) { ++counts[owner]; },
             [&](int64_t, const Index*, int64_t) { counts[form_.own] += kBlock; });
  }

  int64_t total_for(int64_t owner, int64_t members) const {
    uint64_t total = 0;
    for (int64_t member = 0; member < members; ++member) total += counts_of(member)[owner];
    return static_cast<int64_t>(std::min<uint64_t>(total, form_.entries));
  }

  /// Lists each entry and its row. With `own_rows`, the worker's own only have their row put there, by entry.
  template <class Word>
  void place(Word* rows, Word* entries, Word* own_rows = nullptr) const {
    int64_t* const cursors = counts_of(portion_.index) + form_.owners;
    const int64_t own = form_.own, left_out = own_rows != nullptr ? own : -1, room = form_.entries;
    for (int64_t owner = 0, before = 0; owner < form_.owners; ++owner) {
      cursors[owner] = before + total_for(owner, portion_.index);
      before += owner == left_out ? 0 : total_for(owner, portion_.count);
    }
    const auto place_one = [=](int64_t entry, int64_t owner, int64_t row) {
      if (owner == left_out) return void(own_rows[entry] = row);
      const int64_t at = std::min(cursors[owner]++, room - 1);
      rows[at] = row, entries[at] = entry;
    };
    for_each(place_one, [=](int64_t first, const Index* block, int64_t origin) {
      const int64_t at = std::min(std::exchange(cursors[own], cursors[own] + kBlock), room - kBlock);
      Word* const out = own == left_out ? own_rows + first : rows + at;
      for (int64_t i = 0; i < kBlock; ++i) out[i] = block[i] - origin;
      if (own != left_out) std::iota(entries + at, entries + at + kBlock, static_cast<Word>(first));
    });
  }

  int64_t own_rows() const { return form_.own < 0 ? 0 : cuts_[form_.own + 1] - cuts_[form_.own]; }

 private:
  int64_t* counts_of(int64_t member) const { return memory_ + words(form_, member); }

  /// Calls `visit(entry, owner, row)`, or `visit_own(first entry, indices, the own first row)` for a whole block. An
  /// index out of range has failed the run, and goes to the last row.
  [[gnu::always_inline]] void for_each(auto visit, auto visit_own) const {
    const std::span<const int64_t> cuts = cuts_;
    const int64_t size = cuts.back(), last = form_.owners - 1, origin = cuts[std::max<int64_t>(form_.own, 0)];
    const double owners_a_row = static_cast<double>(form_.owners) / static_cast<double>(size);
    for (int64_t done = 0, first = portion_.first_of(form_.entries); done < std::ssize(indices_); done += kBlock) {
      const auto block = indices_.subspan(done, std::min(kBlock, std::ssize(indices_) - done));
      if (block.size() == kBlock && signs_outside(block.data(), origin, own_rows()).any >= 0) {
        visit_own(first + done, block.data(), origin);
        continue;
      }
      for (int64_t entry = first + done; const int64_t index : block) {
        const auto row = static_cast<int64_t>(std::min<uint64_t>(from_either_end(index, size), size - 1));
        int64_t owner = std::min(static_cast<int64_t>(static_cast<double>(row) * owners_a_row), last);
        if (row < cuts[owner] || row >= cuts[owner + 1]) [[unlikely]]
          owner = std::ranges::upper_bound(cuts, row) - cuts.begin() - 1;
        visit(entry++, owner, row - cuts[owner]);
      }
    }
  }

  const RouteForm& form_;
  Portion portion_;
  std::span<const Index> indices_;
  std::span<const int64_t> cuts_;
  int64_t* memory_;
};

template <class Index, class Word>
KernelPtr make_route_terms(const Signature& signature, const Share* share) {
  return in_phases(signature, share,
                   [form = RouteForm::of(signature)](uint32_t phase, Portion portion, void* result, Operands in,
                                                     void* memory, void*) {
                     const Sorter<Index> sorter(form, portion, in, memory);
                     if (phase == 0) return sorter.count();
                     const Route<Word> route(result, form);
                     sorter.place(route.list, route.positions);
                     for (int64_t owner = 0, before = 0; portion.index == 0 && owner <= form.owners; ++owner) {
                       route.starts[owner] = before;
                       before += owner < form.owners ? sorter.total_for(owner, portion.count) : 0;
                     }
                   });
}

/// Lists each row of another owner once. One member does, as only one sends them.
template <class Word>
class Lister {
 public:
  Lister(const Route<Word>& route, void* memory)
      : rows(static_cast<Word*>(memory)),
        entries(rows + route.form.entries),
        route_(route),
        form_(route.form),
        listed_at_(entries + form_.entries) {}

  void clear(Portion portion) {
    std::fill(listed_at_ + portion.first_of(form_.most_rows), listed_at_ + portion.end_of(form_.most_rows), kUnlisted);
  }

  /// Goes on with a list of this length. Returns false if it runs out of room.
  bool list(int64_t length, int64_t own_rows, auto total_for) {
    for (int64_t owner = 0, next = 0; owner < form_.owners; ++owner) {
      route_.starts[owner] = route_.starts[owner + 1] = length;
      const int64_t end = std::min(next + total_for(owner), form_.entries);
      if (owner == form_.own || next == end) continue;
      note_listed(owner, true);
      for (; next < end; ++next) {
        prefetch_row(listed_at_, rows[std::min(next + kAhead, end - 1)], sizeof(Word));
        Word& at = listed_at_[std::min<uint64_t>(rows[next], form_.most_rows - 1)];
        if (at == kUnlisted) {
          if (length == form_.room) return false;
          route_.list[at = length++] = rows[next];
        }
        route_.positions[std::min<uint64_t>(entries[next], form_.entries - 1)] = static_cast<uint64_t>(own_rows) + at;
      }
      route_.starts[owner + 1] = length;
      note_listed(owner, false);
    }
    return true;
  }

  Word *rows, *entries;  ///< Of other owners, sorted.

 private:
  static constexpr Word kUnlisted = -1;
  static constexpr int64_t kAhead = 32;

  void note_listed(int64_t owner, bool is_current) {
    for (int64_t earlier = 0; earlier <= form_.earlier; ++earlier) {
      for (auto [at, end] = route_.of(owner, earlier); at < end; ++at)
        listed_at_[std::min<uint64_t>(route_.list[at], form_.most_rows - 1)] = is_current ? at : kUnlisted;
    }
  }

  const Route<Word>& route_;
  const RouteForm& form_;
  Word* listed_at_;  ///< For each row of one owner.
};

template <class Index, class Word>
KernelPtr make_route_rows(const Signature& signature, const Share* share) {
  return in_phases(signature, share,
                   [form = RouteForm::of(signature)](uint32_t phase, Portion portion, void* result, Operands in,
                                                     void* memory, void*) {
                     const Sorter<Index> sorter(form, portion, in, memory);
                     const Route<Word> route(result, form);
                     Lister lister(route, sorter.further_memory());
                     if (phase == 0) return sorter.count(), lister.clear(portion);
                     if (phase == 1) return sorter.place(lister.rows, lister.entries, route.positions);
                     if (portion.index > 0) return;
                     const auto list_from = [&](int64_t length) {
                       return lister.list(length, sorter.own_rows(),
                                          [&](int64_t owner) { return sorter.total_for(owner, portion.count); });
                     };
                     const std::span earlier_starts(route.starts + form.owners + 1, form.earlier * (form.owners + 1));
                     if (form.earlier > 0) {
                       const Route<Word> last(in[2], form);
                       const int64_t length = last.of(form.owners - 1).end;
                       std::copy_n(last.list, length, route.list);
                       std::copy_n(last.starts, earlier_starts.size(), earlier_starts.begin());
                       if (list_from(length)) return;
                       lister.clear({});
                     }
                     std::ranges::fill(earlier_starts, 0);
                     list_from(0);
                   });
}

template <class Word>
KernelPtr make_pack_counts(const Signature& signature) {
  return kernel_from([form = RouteForm::of(signature), type = signature.result](void* result, Operands in, void*) {
    const Route<Word> route(in[0], form);
    Bundler bundler = bundler_for(result, type, form.owners);
    for (int64_t owner = 0; owner < form.owners; ++owner) {
      const ListedCounts counts{route.of(owner).size(), route.of(form.owners - 1).end - route.of(0).begin};
      if (counts.for_this_owner > 0) std::memcpy(bundler.add(owner, sizeof counts), &counts, sizeof counts);
    }
  });
}

/// An owner's view of an exchange. Round 0 comes last.
class Caller {
 public:
  Caller(const void* counts, const Signature& signature)
      : form_(CallForm::of(signature)), counts_(counts), type_(signature.operands[0]) {
    for (int64_t callee = 0; callee < form_.callees; ++callee) total_ += room_for(callee);
  }

  int64_t rounds() const {
    int64_t most = total_;
    for (int64_t callee = 0; !form_.is_in_order && callee < form_.callees; ++callee)
      most = std::max(most, counts_of(callee).for_all);
    return divide_up(most, form_.most);
  }

  void call(int64_t round, Bundler bundler) const {
    for (int64_t callee = 0, before = 0; callee < form_.callees; before += room_for(callee++)) {
      const CalledEntries called = form_.is_in_order ? in_order(callee, before, round) : evenly(callee, round);
      std::memcpy(bundler.add(callee, sizeof called), &called, sizeof called);
    }
  }

 private:
  /// So that no sum overflows, whatever a failed run has sent.
  static int64_t bounded(int64_t count) { return std::clamp<int64_t>(count, 0, int64_t{1} << 44); }

  ListedCounts counts_of(int64_t callee) const {
    const auto counts = record_in<ListedCounts>(part_in(counts_, type_, callee));
    return {bounded(counts.for_this_owner), bounded(counts.for_all)};
  }
  int64_t room_for(int64_t callee) const { return callee == form_.own ? 0 : counts_of(callee).for_this_owner; }

  CalledEntries in_order(int64_t callee, int64_t before, int64_t round) const {
    const int64_t excess = std::max<int64_t>(total_ - form_.most, 0);
    const auto after = [&](int64_t rounds) {
      return std::min(std::clamp<int64_t>(rounds, 0, divide_up(excess, form_.most)) * form_.most, excess);
    };
    const int64_t begin = round > 0 ? after(round - 1) : excess, end = round > 0 ? after(round) : total_ + 1;
    if (callee != form_.own) return {begin - before, end - before};
    return {0, begin <= before && before < end ? INT64_MAX : 0};
  }

  CalledEntries evenly(int64_t callee, int64_t round) const {
    const auto [count, for_all] = counts_of(callee);
    const int64_t rounds = divide_up(std::max({for_all, total_, int64_t{1}}), form_.most);
    const int64_t each = divide_up(count, rounds), begin = std::clamp<int64_t>(round, 0, rounds) * each;
    return {begin, begin + each};
  }

  CallForm form_;
  const void* counts_;
  const Type& type_;
  int64_t total_ = 0;
};

}  // namespace

Phases phases_of(const Signature& signature, uint32_t members) {
  if (signature.op == Op::first_stray) return {2, 8 * int64_t{members}};
  if (signature.op == Op::apply_terms) {
    const TermRound form = TermRound::of(signature);
    if (form.scatter == Op::concatenate) return {1, 8};
    return {members == 1 || form.scatter != Op::scatter_open || can_share_terms({form.scatter, form.scatter_attrs})
                ? 2U
                : 0U,
            8};
  }
  if (signature.op != Op::route_terms && signature.op != Op::route_rows) return {};
  const RouteForm form = RouteForm::of(signature);
  const int64_t sorting = 8 * Sorter<int64_t>::words(form, members);
  if (signature.op == Op::route_terms) return {2, sorting};
  return {3, sorting + (2 * form.entries + form.most_rows) * size_of(form.dtype)};
}

KernelPtr make_route(const Signature& signature, const Share* share) {
  if (signature.op == Op::count_rounds) {
    return kernel_from([signature](void* result, Operands in, void*) {
      *static_cast<int64_t*>(result) = Caller(in[0], signature).rounds();
    });
  }
  if (signature.op == Op::pack_calls) {
    return kernel_from([signature](void* result, Operands in, void*) {
      Caller(in[0], signature)
          .call(*static_cast<const int64_t*>(in[1]),
                bundler_for(result, signature.result, CallForm::of(signature).callees));
    });
  }
  return with_index_type(signature.operands[0], [&]<class Index>() {
    if (signature.op == Op::first_stray) return make_first_stray<Index>(signature, share);
    if (signature.op == Op::pack_counts) return make_pack_counts<Index>(signature);
    return with_index_type(signature.result, [&]<class Word>() {
      return signature.op == Op::route_rows ? make_route_rows<Index, Word>(signature, share)
                                            : make_route_terms<Index, Word>(signature, share);
    });
  });
}

}  // namespace loomsplit::kernels
