#include "staging/checkpoint/large_tables.h"

#include "base/task_group.h"

namespace mayfly::staging {
namespace {

constexpr Duration kYieldDuration = 20us;

Task<> release_object(BlockingRunner& runner, std::shared_ptr<void> object) {
  co_await runner.run_callback([&] { object.reset(); });
}

}  // namespace

// A stopped executor drops the callback, whereas it would run a spawned task.
void destroy_on_runner(const StagingEnvironment& environment, std::shared_ptr<void> object) {
  environment.executor.post([&environment, object = std::move(object)]() mutable {
    environment.executor.spawn(release_object(environment.runner, std::move(object)));
  });
}

void clear_manifest(const StagingEnvironment& environment, Manifest& manifest) {
  clear_table(environment, manifest.entries);
  clear_table(environment, manifest.copies);
  clear_table(environment, manifest.operations);
}

SharedSnapshot share_snapshot(const StagingEnvironment& environment, Snapshot entries) {
  return {new Snapshot(std::move(entries)), [&environment](Snapshot* snapshot) {
            clear_table(environment, *snapshot);
            delete snapshot;
          }};
}

Task<SharedSnapshot> duplicate_snapshot(const StagingEnvironment& environment,
                                        const Snapshot& entries) {
  Snapshot copy = co_await process_table(environment, entries.size(), [&] { return entries; });
  co_return share_snapshot(environment, std::move(copy));
}

Task<> yield_executor() { return sleep_for(kYieldDuration); }

Task<Status> run_in_steps(size_t count, size_t concurrency,
                          std::function<Task<Status>(size_t)> function) {
  for (size_t begin = 0; begin < count; begin += kEntriesPerStep) {
    if (is_large_table(begin)) co_await yield_executor();
    CO_RETURN_IF_ERROR(
        co_await run_concurrently(std::min(count - begin, kEntriesPerStep), concurrency,
                                  [&](size_t index) { return function(begin + index); }));
  }
  co_return {};
}

}  // namespace mayfly::staging
