#include "staging/stage_in/import_session.h"

#include "staging/transfer/environment.h"

namespace mayfly::staging {
namespace {

Task<Status> serve_request(const StagingEnvironment& environment,
                           const CheckImportSource& request) {
  return environment.throttle.run_function({ArchivePriority::kDemand}, [&]() -> Status {
    RETURN_IF_ERROR(environment.archive.open_directory(request.path));
    return {};
  });
}

auto serve_request(const StagingEnvironment& environment, const BeginImport& request) {
  return environment.imports.begin_import(request, kImportRequestTimeout);
}

Task<Result<QueryImportState::Reply>> serve_request(const StagingEnvironment& environment,
                                                    const QueryImportState& /*request*/) {
  CO_ASSIGN_OR_RETURN(ImportState state,
                      co_await environment.imports.query_state(kImportRequestTimeout));
  CO_ASSIGN_OR_RETURN(const FileSystemUsage usage, co_await environment.file_system.get_usage());
  const bool may_refuse_data = environment.membership.is_sole_survivor() ||
                               usage.available_bytes < usage.capacity_bytes / 16;
  co_return QueryImportState::Reply{std::move(state), usage.capacity_bytes, may_refuse_data};
}

auto serve_request(const StagingEnvironment& environment, const QueryImportFailures& request) {
  return environment.imports.list_failures(request.shard, request.page, kImportRequestTimeout);
}

template <typename T>
Task<std::string> encode_result(Task<Result<T>> task) {
  co_return encode(co_await task).bytes;
}

}  // namespace

Task<std::string> serve_import_request(const StagingEnvironment& environment,
                                       ImportRequest request) {
  co_return co_await std::visit(
      [&](const auto& typed) { return encode_result(serve_request(environment, typed)); }, request);
}

}  // namespace mayfly::staging
