// The bundles in which rows and terms travel: see graph/bundles.h. In a run that has failed the operands may be
// anything, and the kernels still stay inside their arrays.
#include "kernels/indices.h"
#include "kernels/routes.h"
#include "kernels/term_batches.h"

namespace loomsplit::kernels {
namespace {

template <class Word>
void copy_rows(std::span<const Word> rows, const char* table, uint64_t length, auto row_bytes, char* out) {
  const auto fetch = [=](int64_t row) { prefetch_row(table, row, row_bytes); };
  for_each_index(rows, length * row_bytes, fetch, [&](int64_t row) {
    std::memcpy(out, table + std::min<uint64_t>(row, length - 1) * row_bytes, row_bytes);
    out += row_bytes;
  });
}

template <class Word>
KernelPtr make_pack_listed(const Signature& signature, auto row_bytes) {
  return kernel_from([=, form = RouteForm::of(signature)](void* result, Operands in, void*) {
    const Route<Word> route(in[0], form);
    Bundler bundler = bundler_for(result, signature.result, form.owners);
    for (int64_t owner = 0; owner < form.owners; ++owner) {
      if (owner == form.own) continue;
      const Stretch called = route.called_by(owner, part_in(in[1], signature.operands[1], owner));
      const int64_t listed = leaves_out_list(signature) ? 0 : called.size(), offset = terms_offset(listed, form.dtype);
      char* const out =
          bundler.add(owner, row_bytes > 0 ? offset + called.size() * row_bytes : called.size() * sizeof(Word));
      if (out == nullptr) continue;
      std::memcpy(out, route.list + called.begin, listed * sizeof(Word));
      if (row_bytes > 0)
        copy_rows(indices_at<Word>(route.positions + called.begin, called.size()), bytes(in[2]), form.entries,
                  row_bytes, out + offset);
    }
  });
}

/// A part has the rows of each outer index in turn.
template <class Word>
KernelPtr make_pack_rows(const Signature& signature, const AroundAxis& shape, auto row_bytes) {
  return kernel_from([=, readers = signature.attrs[2]](void* result, Operands in, void*) {
    Bundler bundler = bundler_for(result, signature.result, readers);
    for (int64_t reader = 0; reader < readers; ++reader) {
      const ByteView part = part_in(in[1], signature.operands[1], reader);
      const auto rows = indices_at<Word>(part.data(), part.size() / sizeof(Word));
      char* out = bundler.add(reader, rows.size() * shape.outer * row_bytes);
      for (int64_t o = 0; out != nullptr && o < shape.outer; ++o, out += rows.size() * row_bytes)
        copy_rows(rows, bytes(in[0]) + o * shape.length * row_bytes, shape.length, row_bytes, out);
    }
  });
}

template <class Word>
KernelPtr make_unpack_rows(const Signature& signature) {
  const AroundAxis shape = around_axis(signature.result.shape, axis_of(signature));
  const int64_t row_bytes = shape.inner * size_of(signature.result.dtype);
  return kernel_from(
      [=, form = RouteForm::of(signature), types = signature.operands](void* result, Operands in, void*) {
        if (result != in[0]) std::memcpy(result, in[0], types[0].bytes());
        const Route<Word> route(in[2], form);
        for (int64_t owner = 0; owner < form.owners; ++owner) {
          const Stretch called = route.called_by(owner, part_in(in[3], types[3], owner));
          const ByteView rows = part_in(in[1], types[1], owner);
          const int64_t run = called.size() * row_bytes;
          for (int64_t o = 0; o < shape.outer && std::ssize(rows) == shape.outer * run; ++o)
            std::memcpy(bytes(result) + (o * shape.length + called.begin) * row_bytes, rows.data() + o * run, run);
        }
      });
}

/// `apply_terms` takes so many terms at a time. Its workspace has their places, their positions and themselves.
int64_t terms_at_a_time(int64_t row_bytes) {
  return row_bytes <= 32 ? 4096 : row_bytes <= 256 ? 512 : row_bytes <= 4096 ? 32 : 1;
}

struct TermTable {
  explicit TermTable(const Signature& signature) {
    const TermRound form = TermRound::of(signature);
    const Type table = table_of(form.scatter, form.scatter_attrs, signature.result);
    rows = product(std::span(table.shape).first(form.scatter_attrs[0]));
    row_bytes = table.bytes() / rows;
    batch = std::min(terms_at_a_time(row_bytes), signature.operands[1].elements());
  }

  int64_t rows, row_bytes, batch;
};

/// One sender's part for an owner.
struct Delivery {
  Delivery(ByteView part, DType listed, int64_t term_bytes) : count(std::ssize(part) / (size_of(listed) + term_bytes)) {
    const int64_t offset = term_bytes > 0 ? terms_offset(count, listed) : 0;
    if (offset + count * term_bytes > std::ssize(part)) count = 0;
    terms = part.data() + (count > 0 ? offset : 0);
  }
  /// Of terms alone.
  Delivery(ByteView part, int64_t term_bytes) : count(std::ssize(part) / term_bytes), terms(part.data()) {}

  int64_t count;
  const char* terms;
};

/// Each member fills a portion of the rows, with zeros behind the last term.
template <class Word>
KernelPtr make_append_terms(const Signature& signature, const Share* share, auto row_bytes) {
  return in_phases(signature, share,
                   [=, form = TermRound::of(signature), types = signature.operands](
                       uint32_t, Portion portion, void* result, Operands in, void*, void*) {
                     const Stretch rows{portion.first_of(types[0].shape[0]), portion.end_of(types[0].shape[0])};
                     int64_t done = 0;
                     // Of the next so many terms: how many lie before this member's, and where those go.
                     const auto next = [&](int64_t count) {
                       const Stretch own = rows.within(done - rows.begin, done + count - rows.begin);
                       return std::pair(std::clamp<int64_t>(own.begin - std::exchange(done, done + count), 0, count),
                                        own);
                     };
                     for (int64_t sender = 0; sender < form.senders; ++sender) {
                       if (sender == form.own) {
                         const Route<Word> route(in[3], form.route);
                         const Stretch listed = route.of(form.route.own);
                         const auto [skipped, to] = next(listed.size());
                         copy_rows(indices_at<Word>(route.positions + listed.begin + skipped, to.size()), bytes(in[2]),
                                   form.route.entries, row_bytes, bytes(result) + to.begin * row_bytes);
                       } else {
                         const ByteView part = part_in(in[1], types[1], sender);
                         const Delivery delivery = form.terms == TermRound::Terms::apart
                                                       ? Delivery(part, row_bytes)
                                                       : Delivery(part, form.route.dtype, row_bytes);
                         const auto [skipped, to] = next(delivery.count);
                         std::memcpy(bytes(result) + to.begin * row_bytes, delivery.terms + skipped * row_bytes,
                                     to.size() * row_bytes);
                       }
                     }
                     const Stretch rest = next(rows.end).second;
                     std::memset(bytes(result) + rest.begin * row_bytes, 0, rest.size() * row_bytes);
                   });
}

/// Each member copies a portion of the array, if that is needed. Then it applies the terms for a portion of the places.
template <class Word>
KernelPtr make_apply_terms(const Signature& signature, Isa isa, const Share* share, auto row_bytes) {
  const TermRound form = TermRound::of(signature);
  const auto batches =
      std::make_shared<TermBatches>(form.scatter, form.scatter_attrs, signature.result, false, isa, form.route.dtype);
  return in_phases(
      signature, share,
      [=, table = TermTable(signature), types = signature.operands](uint32_t phase, Portion portion, void* result,
                                                                    Operands in, void*, void* workspace) {
        if (phase == 0) {
          const int64_t first = portion.first_of(types[0].bytes()), end = portion.end_of(types[0].bytes());
          if (result != in[0]) std::memcpy(bytes(result) + first, bytes(in[0]) + first, end - first);
          return;
        }
        Word *const places = static_cast<Word*>(workspace), *const positions = places + table.batch;
        char* const batch = bytes(workspace) + 16 * table.batch;
        for (int64_t i = 0; form.has_one_term && i < table.batch; ++i)
          std::memcpy(batch + i * row_bytes, in[2], row_bytes);
        const uint64_t first = portion.first_of(table.rows), own = portion.end_of(table.rows) - first;
        const auto apply = [&, full = table.batch](std::span<const Word> rows, const char* terms, int64_t all,
                                                   auto position_of) {
          const auto flush = [&](int64_t count) {
            if (!form.has_one_term) copy_rows(indices_at<Word>(positions, count), terms, all, row_bytes, batch);
            batches->apply(result, places, batch, count);
          };
          int64_t count = 0;
          for (int64_t done = 0; done < std::ssize(rows); done += kBlock) {
            const int64_t end = std::min(done + kBlock, std::ssize(rows));
            if (portion.count > 1 && end - done == kBlock && signs_outside(&rows[done], first, own).all < 0) continue;
            for (int64_t at = done; at < end; ++at) {
              places[count] = rows[at], positions[count] = position_of(at);
              count += static_cast<uint64_t>(rows[at]) - first < own ? 1 : 0;
              if (count == full) flush(std::exchange(count, 0));
            }
          }
          flush(count);
        };
        for (int64_t sender = 0, used = 0; sender < form.senders; ++sender) {
          if (sender == form.own) {
            const Route<Word> route(in[3], form.route);
            const Stretch called = route.called_by(form.route.own, part_in(in[4], types[4], form.route.own));
            apply(indices_at<Word>(route.list + called.begin, called.size()), bytes(in[2]), form.route.entries,
                  [listed = route.positions + called.begin](int64_t at) { return listed[at]; });
            continue;
          }
          const ByteView part = part_in(in[1], types[1], sender);
          Delivery delivery(part, form.route.dtype, form.has_one_term ? 0 : table.row_bytes);
          if (form.terms != TermRound::Terms::behind_places) {
            const ByteView last(bytes(in[types.size() - 1]), types.back().bytes());
            delivery = {form.terms == TermRound::Terms::apart ? bundle_part(last, sender) : last.substr(used),
                        table.row_bytes};
            delivery.count = std::min<int64_t>(delivery.count, part.size() / sizeof(Word));
            used += delivery.count * table.row_bytes;
          }
          apply(indices_at<Word>(part.data(), delivery.count), delivery.terms, delivery.count,
                [](int64_t at) { return at; });
        }
      });
}

}  // namespace

size_t apply_terms_workspace(const Signature& signature) {
  const TermTable table(signature);
  return table.batch * (16 + table.row_bytes);
}

KernelPtr make_bundles(const Signature& signature, Isa isa, const Share* share) {
  return with_index_type({static_cast<DType>(signature.attrs[1])}, [&]<class Word>() {
    switch (signature.op) {
      case Op::pack_listed: {
        // An uneven piece may have no entries.
        const int64_t bytes = signature.operands.size() > 2 ? signature.operands[2].bytes() : 0;
        return with_row_bytes(bytes / std::max<int64_t>(RouteForm::of(signature).entries, 1),
                              [&](auto row_bytes) { return make_pack_listed<Word>(signature, row_bytes); });
      }
      case Op::pack_rows: {
        const AroundAxis shape = around_axis(signature.operands[0].shape, signature.attrs[3]);
        return with_row_bytes(shape.inner * size_of(signature.operands[0].dtype),
                              [&](auto row_bytes) { return make_pack_rows<Word>(signature, shape, row_bytes); });
      }
      case Op::unpack_rows:
        return make_unpack_rows<Word>(signature);
      case Op::apply_terms:
        return with_row_bytes(TermTable(signature).row_bytes, [&](auto row_bytes) {
          return TermRound::of(signature).scatter == Op::concatenate
                     ? make_append_terms<Word>(signature, share, row_bytes)
                     : make_apply_terms<Word>(signature, isa, share, row_bytes);
        });
      default:
        no_kernel(signature.op);
    }
  });
}

}  // namespace loomsplit::kernels
