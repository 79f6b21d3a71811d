#pragma once

#include <deque>
#include <limits>
#include <stop_token>

#include "replication/messages.h"
#include "replication/recovery/backfill_pacer.h"

namespace mayfly {

/// Sends the contents of one copy to a new one, with many pages in flight. They need no order,
/// because the receiver keeps whatever its replication stream has changed (see `Replica`).
///
/// Invariant: each key and byte before `cursor_` was acknowledged, is excluded, or lies in a span
/// that is in flight or in `failed_spans_`.
class BackfillStream {
 public:
  struct Options {
    ShardStore& store;
    const ChangeSet* excluded = nullptr;  ///< It may grow meanwhile.
    BlockReader reread_range;             ///< See `export_page`.
    NodeId node;
    CopyAddress copy;
    std::stop_token stop;
    std::function<bool()> is_urgent = [] { return false; };  ///< Urgent pages bypass the pacer.
    size_t max_depth = std::numeric_limits<size_t>::max();   ///< Of pages in flight.
  };

  /// All streams of a node share `window`, the memory of their pages, and `pacer`.
  BackfillStream(const NodeContext& context, CreditPool& window, BackfillPacer& pacer,
                 Options options)
      : context_(context), window_(window), pacer_(pacer), options_(std::move(options)) {}

  /// Sends pages until all are acknowledged, or a stop is requested. After an error, another call
  /// continues with the pages that are still missing.
  Task<Status> send_pages();

  uint64_t get_sent_page_count() const { return sent_page_count_; }

 private:
  /// Usually one page.
  struct Span {
    ExportCursor begin;
    ExportCursor end;
  };

  std::optional<Span> take_next_span();
  Task<Status> send_span(Span span, Credit memory, BackfillPacer::Permit permit);
  /// Advances `span` over its first page, and returns the cost of that page.
  Task<Result<uint64_t>> send_page(Span& span);

  const NodeContext& context_;
  CreditPool& window_;
  BackfillPacer& pacer_;
  const Options options_;
  ExportCursor cursor_;
  std::deque<Span> failed_spans_;
  uint64_t sent_page_count_ = 0;
  uint32_t next_flow_ = 0;
};

}  // namespace mayfly
