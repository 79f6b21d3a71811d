#include "replication/recovery/backfill_stream.h"

#include "base/planted_bug.h"
#include "base/task_group.h"

namespace mayfly {

Task<Status> BackfillStream::send_pages() {
  TaskGroup group(context_.executor);
  const uint64_t old_page_count = sent_page_count_;
  while (true) {
    // Slow start: a receiver that refuses pages, or is silent, holds one page of the window.
    const uint64_t depth = 1 + 2 * (sent_page_count_ - old_page_count);
    co_await group.wait_for_capacity(std::min(depth, options_.max_depth));
    if (group.has_failed() || options_.stop.stop_requested()) break;
    Credit memory = co_await window_.acquire(kMaxPageBytes);
    BackfillPacer::Permit permit;
    if (!options_.is_urgent()) permit = co_await pacer_.acquire_permit();
    std::optional<Span> span = group.has_failed() ? std::nullopt : take_next_span();
    if (!span) {
      pacer_.release_permit(permit, 0);
      break;
    }
    group.spawn(send_span(*std::move(span), std::move(memory), permit));
  }
  co_return co_await group.join();
}

std::optional<BackfillStream::Span> BackfillStream::take_next_span() {
  if (options_.stop.stop_requested()) return std::nullopt;
  if (!failed_spans_.empty()) {
    Span span = std::move(failed_spans_.front());
    failed_spans_.pop_front();
    return span;
  }
  ExportCursor begin = cursor_;
  if (!skip_page(options_.store, options_.excluded, cursor_)) return std::nullopt;
  return Span{std::move(begin), cursor_};
}

Task<Status> BackfillStream::send_span(Span span, Credit /*memory*/, BackfillPacer::Permit permit) {
  Status status;
  uint64_t cost_bytes = 0;
  while (status && span.begin.is_before(span.end)) {
    const Result<uint64_t> page_cost = co_await send_page(span);
    if (page_cost) {
      cost_bytes += *page_cost;
    } else {
      status = page_cost.get_error();
    }
  }
  pacer_.release_permit(permit, cost_bytes);
  if (!status && !is_bug_planted("failed_page_forgotten")) failed_spans_.push_back(std::move(span));
  co_return status;
}

Task<Result<uint64_t>> BackfillStream::send_page(Span& span) {
  ExportCursor cursor = span.begin;
  const ExportOptions export_options{options_.excluded, !is_bug_planted("backfill_reads_queue")};
  CO_ASSIGN_OR_RETURN(Mutation page, co_await export_page(options_.store, nullptr, cursor,
                                                          options_.reread_range, export_options));
  if (page.is_empty() || options_.stop.stop_requested()) {
    span.begin = span.end;
    co_return 0;
  }
  const uint64_t page_bytes = estimate_mutation_space(page).total_bytes;
  const uint64_t cost_bytes = estimate_page_cost(page);
  // Successive pages use all connections of the channel, unless only one page is ever in flight.
  const bool is_striped = options_.max_depth > 1 && !is_bug_planted("backfill_uses_one_connection");
  const CallOptions call_options{.flow = kBulkFlow | (is_striped ? next_flow_++ : 0)};
  CopyAddress copy = options_.copy;
  copy.sender_epoch = context_.get_epoch();
  CO_ASSIGN_OR_RETURN(const Backfill::Reply reply,
                      co_await context_.endpoint.call(
                          options_.node, Backfill{copy, std::move(page)}, call_options));
  if (!is_bug_planted("backfill_ignores_receiver_load"))
    pacer_.set_peer_traffic_rate(reply.traffic_rate);
  context_.counters.reprotection_sent_bytes += page_bytes;
  ++sent_page_count_;
  span.begin = std::move(cursor);
  co_return cost_bytes;
}

}  // namespace mayfly
