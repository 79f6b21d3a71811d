#include "staging/stage_in/import_session.h"

#include <algorithm>

#include "staging/transfer/environment.h"

namespace mayfly::staging {
namespace {

/// `mayfly run` asks about once a second, and may have turned to another node since.
constexpr Duration kMaxImportStateAge = 2 * kImportRequestTimeout;

template <typename T>
Task<std::string> encode_result(Task<Result<T>> task) {
  co_return encode(co_await task).bytes;
}

}  // namespace

ImportServer::ImportServer(const StagingEnvironment& environment)
    : environment_(environment), start_time_(environment.executor.get_time()) {}

Task<std::string> ImportServer::serve_import_request(ImportRequest request) {
  co_return co_await std::visit(
      [this](const auto& typed) { return encode_result(serve_request(typed)); }, request);
}

std::optional<ImportActivity> ImportServer::get_activity() const {
  const TimePoint now = environment_.executor.get_time();
  if ((!last_state_.has_pending_directories && !last_state_.has_pending_files) ||
      now - last_query_time_ > kMaxImportStateAge) {
    return std::nullopt;
  }
  // Holes are not copied, and the allocated size is rounded up.
  const ImportTotals& totals = last_state_.totals;
  return ImportActivity{std::min(totals.size_bytes, totals.allocated_bytes),
                        last_state_.has_pending_directories, (now - start_time_) / 1ns};
}

Task<Status> ImportServer::serve_request(const CheckImportSource& request) {
  return environment_.throttle.run_function({ArchivePriority::kDemand}, [&]() -> Status {
    RETURN_IF_ERROR(environment_.archive.open_directory(request.path));
    return {};
  });
}

Task<Result<FileId>> ImportServer::serve_request(const BeginImport& request) {
  return environment_.imports.begin_import(request, kImportRequestTimeout);
}

Task<Result<QueryImportState::Reply>> ImportServer::serve_request(
    const QueryImportState& /*request*/) {
  CO_ASSIGN_OR_RETURN(ImportState state,
                      co_await environment_.imports.query_state(kImportRequestTimeout));
  last_state_ = state;
  last_query_time_ = environment_.executor.get_time();
  CO_ASSIGN_OR_RETURN(const FileSystemUsage usage, co_await environment_.file_system.get_usage());
  const bool may_refuse_data = environment_.membership.is_sole_survivor() ||
                               usage.available_bytes < usage.capacity_bytes / 16;
  co_return QueryImportState::Reply{std::move(state), usage.capacity_bytes, may_refuse_data};
}

Task<Result<ListImportFailures::Reply>> ImportServer::serve_request(
    const QueryImportFailures& request) {
  return environment_.imports.list_failures(request.shard, request.page, kImportRequestTimeout);
}

}  // namespace mayfly::staging
