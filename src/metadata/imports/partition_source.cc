#include "metadata/imports/partition_source.h"

#include "base/partitions.h"

namespace mayfly {
namespace {

/// Returns a handler that runs `handler` on `partition`.
template <typename Argument>
std::function<Task<Status>(Argument)> bind_handler(
    Executor& partition, const std::function<Task<Status>(Argument)>& handler) {
  return [&partition, &handler](Argument argument) {
    return run_on(partition, [&handler, argument = std::move(argument)]() mutable {
      return handler(std::move(argument));
    });
  };
}

class PartitionSource final : public ImportSource {
 public:
  PartitionSource(ImportSource& source, Executor& owner) : source_(source), owner_(owner) {}

  Task<Status> list_directory(SourceFile directory, NameHandler on_name) override {
    const NameHandler handler = bind_handler(co_await CurrentExecutor(), on_name);
    co_return co_await run_on(owner_, [&] { return source_.list_directory(directory, handler); });
  }

  Task<Result<SourceEntry>> read_entry(std::string path, std::string filter,
                                       bool is_demanded) override {
    co_return co_await run_on(owner_,
                              [&] { return source_.read_entry(path, filter, is_demanded); });
  }

  Task<Result<uint64_t>> read_range(SourceFile file, uint64_t begin, uint64_t end,
                                    std::stop_token promotion, BlockHandler on_blocks) override {
    // The callbacks of a token run on the thread that requests the stop.
    const std::stop_source owner_promotion;
    const std::stop_callback forward_promotion(
        promotion, [&] { owner_.post([owner_promotion] { owner_promotion.request_stop(); }); });
    const BlockHandler handler = bind_handler(co_await CurrentExecutor(), on_blocks);
    co_return co_await run_on(owner_, [&] {
      return source_.read_range(file, begin, end, owner_promotion.get_token(), handler);
    });
  }

 private:
  ImportSource& source_;
  Executor& owner_;
};

}  // namespace

std::unique_ptr<ImportSource> create_partition_source(ImportSource& source, Executor& owner) {
  return std::make_unique<PartitionSource>(source, owner);
}

}  // namespace mayfly
