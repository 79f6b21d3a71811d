#include "metadata/imports/import_steps.h"

#include <filesystem>

#include "base/planted_bug.h"
#include "base/task_group.h"
#include "metadata/namespace/directories.h"

namespace mayfly {
namespace {

/// Awaits `start()`, and once more after an error of the source, which may be transient.
template <typename Start>
std::invoke_result_t<Start> retry_once(Start start) {
  const auto result = co_await start();
  if (result.get_code() != EIO) co_return result;
  co_return co_await start();
}

/// Returns whether `result` is an error that a later step or a later primary would not avoid.
template <typename T>
bool is_permanent_failure(const Result<T>& result) {
  return !result && result.get_code() != ENOSPC && result.get_code() != kNotServing;
}

struct SlotRequest {
  std::optional<Credit> slot;
  Condition changed;
};

Task<> acquire_slot(CreditPool& window, std::shared_ptr<SlotRequest> request) {
  request->slot = co_await window.acquire(1);
  request->changed.notify_all();
}

/// Returns a slot of the background `window`, or none as soon as `demand` is stopped.
Task<Credit> acquire_unless_demanded(CreditPool& window, std::stop_token demand) {
  if (demand.stop_requested()) co_return Credit();
  if (is_bug_planted("demand_awaits_background_slot")) co_return co_await window.acquire(1);
  const auto request = std::make_shared<SlotRequest>();
  (co_await CurrentExecutor()).spawn(acquire_slot(window, request));
  const std::stop_callback on_demand(demand, [&] { request->changed.notify_all(); });
  if (!request->slot) co_await request->changed.wait();
  co_return std::move(request->slot).value_or(Credit());
}

ImportEntry make_entry_request(const Import& directory, std::string name, bool is_demanded) {
  std::string path = std::filesystem::path(directory.source.path) / name;
  return {{directory.file, std::move(name)}, std::move(path), directory.source.filter, is_demanded};
}

Task<Status> send_entry_request(MetadataShard& shard, const ImportEntry& request) {
  CO_RETURN_IF_ERROR(check_name(request.name.name));
  const ShardId entry_shard = get_entry_shard(shard.get_context().layout, request.name);
  CO_RETURN_IF_ERROR(co_await register_entry_shard(shard, request.name.directory, entry_shard));
  co_return co_await retry_once([&] { return shard.call_shard(entry_shard, request); });
}

Task<Status> import_listed_entry(MetadataShard& shard, ImportEntry request, Credit /*window_slot*/,
                                 std::stop_token demand, uint64_t& failure_count) {
  const Status status = co_await send_entry_request(shard, request);
  if (demand.stop_requested()) ++shard.get_imports().get_importer().progress_count;
  if (!is_permanent_failure(status)) co_return status;
  // The store cannot hold such a file, so the directory is complete without it.
  if (status.get_code() != ENOTSUP) ++failure_count;
  Mutation mutation;
  add_import_failure(mutation, request.name.directory, request.name.name,
                     {.source_path = request.source_path, .error = status.get_error().to_string()});
  co_return shard.get_primary().submit_mutation(std::move(mutation));
}

}  // namespace

Task<Result<uint64_t>> import_chunk(MetadataShard& shard, const Import& import,
                                    uint64_t chunk_index, std::stop_token demand) {
  const Layout& layout = shard.get_context().layout;
  const uint64_t begin = chunk_index * layout.chunk_size;
  const FileRange range{import.file, begin, std::min(begin + layout.chunk_size, import.end)};
  const Result<uint64_t> result = co_await retry_once([&] {
    return shard.call_shard(layout.get_chunk_shard(import.file, chunk_index),
                            ImportChunk{range, import.source, demand.stop_requested()});
  });
  if (result && demand.stop_requested()) ++shard.get_imports().get_importer().progress_count;
  co_return is_permanent_failure(result) ? Error{EIO, result.get_error().to_string()} : result;
}

Task<Status> import_name(MetadataShard& shard, const Import& directory, std::string name) {
  const ImportEntry request = make_entry_request(directory, std::move(name), true);
  const Status status = co_await send_entry_request(shard, request);
  co_return is_permanent_failure(status) ? Status() : status;
}

Task<Status> import_directory(MetadataShard& shard, const Import& directory,
                              std::stop_token demand) {
  Importer& importer = shard.get_imports().get_importer();
  CO_ASSIGN_OR_RETURN(ImportSource* const source, importer.get_source());
  TaskGroup entries(shard.get_context().executor);
  uint64_t failure_count = 0;
  const auto start_entry = [&](std::string name) -> Task<Status> {
    co_await entries.wait_for_capacity(importer.window_size);
    Credit window_slot = co_await acquire_unless_demanded(importer.background_entries, demand);
    if (entries.has_failed()) co_return Error{ECANCELED};
    entries.spawn(import_listed_entry(
        shard, make_entry_request(directory, std::move(name), demand.stop_requested()),
        std::move(window_slot), demand, failure_count));
    co_return {};
  };
  const Status listing_status =
      co_await retry_once([&] { return source->list_directory(directory.source, start_entry); });
  CO_RETURN_IF_ERROR(co_await entries.join());
  CO_RETURN_IF_ERROR(listing_status);
  if (failure_count > 0) co_return make_error(EIO, "{} of its entries failed", failure_count);
  co_return {};
}

}  // namespace mayfly
