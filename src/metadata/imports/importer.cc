#include "metadata/imports/importer.h"

namespace mayfly {
namespace {

constexpr size_t kBackgroundDirectoryCount = 4;

size_t compute_window_size(const NodeContext& context) {
  constexpr uint64_t kRequestsPerNode = 8;
  constexpr uint64_t kBudgetBytesPerRequest = 64 * kKiB;
  return std::clamp<uint64_t>(context.budget.staging_bytes / kBudgetBytesPerRequest, 1,
                              kRequestsPerNode * context.get_view().get_node_count());
}

}  // namespace

Importer::Importer(const NodeContext& context)
    : window_size(compute_window_size(context)),
      background_directories(kBackgroundDirectoryCount),
      background_entries(window_size),
      background_chunks(window_size) {
  context.endpoint.handle_messages<DemandChunk>([this](NodeId, const DemandChunk& message) {
    const auto [first, last] = served_chunks.equal_range(message.part);
    for (auto served = first; served != last; ++served) served->second.request_stop();
  });
}

}  // namespace mayfly
