#include "staging/job/client_io_probe.h"

#include "base/task_group.h"

namespace mayfly::staging {
namespace {

constexpr Duration kCallTimeout = 500ms;
constexpr size_t kCallConcurrency = 128;

struct GetClientIoCount {
  static constexpr std::string_view kName = "staging.GetClientIoCount";
  static constexpr Channel kChannel = Channel::kMetadata;
  using Reply = uint64_t;
};

}  // namespace

ClientIoProbe::ClientIoProbe(const StagingEnvironment& environment) : environment_(environment) {
  environment.endpoint.handle_calls<GetClientIoCount>(
      [this](CallContext&, GetClientIoCount) -> Task<Result<uint64_t>> {
        co_return environment_.get_application_io_count();
      });
}

Task<bool> ClientIoProbe::detect_client_io() {
  const std::vector<NodeId> members = environment_.membership.get_view().get_members();
  bool has_io = false;
  std::ignore = co_await run_concurrently(
      members.size(), kCallConcurrency, [&](size_t index) -> Task<Status> {
        const CallOptions options{.deadline = environment_.executor.get_time() + kCallTimeout};
        const Result<uint64_t> count =
            co_await environment_.endpoint.call(members[index], GetClientIoCount{}, options);
        if (count && std::exchange(io_counts_[members[index]], *count) != *count) has_io = true;
        co_return {};
      });
  co_return has_io;
}

}  // namespace mayfly::staging
