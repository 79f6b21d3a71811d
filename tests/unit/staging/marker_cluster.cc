#include "staging/marker_cluster.h"

#include "staging/checkpoint/checkpoint_manifest.h"
#include "staging/job/drain_plan.h"
#include "staging/transfer/paths.h"

namespace mayfly {
namespace {

Task<Status> modify_store_file(FileSystem& file_system, std::string path, std::string contents,
                               bool appends) {
  CO_ASSIGN_OR_RETURN(const FileId parent,
                      co_await resolve_store_path(file_system, get_parent_path(path)));
  CO_ASSIGN_OR_RETURN(const OpenedFile file,
                      co_await file_system.create_file(parent, get_last_component(path), 0644,
                                                       {.is_writable = true}));
  const uint64_t offset = appends ? file.attributes.size : 0;
  CO_RETURN_IF_ERROR(co_await write_text_at(file_system, file.handle, offset, contents));
  co_return co_await file_system.close_file(file.handle);
}

}  // namespace

MarkerCluster::MarkerCluster(const Options& options)
    : DrainCluster(options.node_count, options.seed, options.limits) {
  Transfer checkpoint{.direction = Direction::kStageOut,
                      .archive_directory = "/saved",
                      .store_path = "/state",
                      .is_checkpoint = true};
  MAYFLY_CHECK(checkpoint.marker.add_rule(false, options.marker).is_ok());
  MAYFLY_CHECK(checkpoint.allowed_unclosed.add_rule(false, options.allowed_unclosed).is_ok());
  checkpoint.checkpoint_interval_ns = options.interval.count();
  Tree tree;
  for (const auto& [path, contents] : options.restored)
    tree[path] = {.attributes = {0644, 1}, .contents = contents};
  get_archive().add_tree("/saved", tree);
  MAYFLY_CHECK(run_transfer(make_restore_transfer(checkpoint)).is_ok());
  MAYFLY_CHECK(start_job({checkpoint}).is_ok());
}

auto MarkerCluster::get_checkpoint_after(Duration delay) -> Contents {
  get_simulation().run_for(delay);
  return get_contents(recover_copy("/saved").get_tree("/saved"));
}

std::vector<std::string> MarkerCluster::list_unclosed_paths(SimulatedArchive& archive) {
  const auto manifest = staging::read_manifest(archive, "/saved/.mayfly-checkpoint/manifest.jsonl");
  return staging::list_unclosed_paths(manifest->entries);
}

std::vector<std::string> MarkerCluster::list_unclosed_paths() {
  SimulatedArchive archive = recover_copy("/saved");
  return list_unclosed_paths(archive);
}

auto MarkerCluster::select_commit(SimulatedArchive& archive, KeptCommit commit)
    -> Result<Contents> {
  RecoveryOptions options = make_copy_recovery_options();
  options.selected_commit = commit;
  RETURN_IF_ERROR(recover_archive_directory(archive, "/saved", options));
  return get_contents(archive.get_tree("/saved"));
}

auto MarkerCluster::select_commit(KeptCommit commit) -> Result<Contents> {
  SimulatedArchive archive = get_archive().make_copy();
  return select_commit(archive, commit);
}

Status MarkerCluster::check_restart(const std::string& pattern) {
  SimulatedArchive archive = get_archive().make_copy();
  RecoveryOptions options = make_copy_recovery_options();
  RETURN_IF_ERROR(options.allowed_unclosed.add_rule(false, pattern));
  RETURN_IF_ERROR(prepare_checkpoint_restore(archive, "/saved", options));
  return {};
}

void MarkerCluster::save_file(const std::string& path, const std::string& contents, NodeId node) {
  EXPECT_TRUE(check_success(
      run_task(write_store_file(get_file_system(node), "/state/" + path, contents), node)));
}

FileHandle MarkerCluster::open_file(const std::string& path, const std::string& contents,
                                    NodeId node) {
  return *run_task(open_and_write_file(get_file_system(node), "/state/" + path, contents), node);
}

FileHandle MarkerCluster::reopen_file(const std::string& path, NodeId node) {
  const FileId file = *run_on_survivor(resolve_store_path(get_survivor(), "/state/" + path));
  return run_task(get_file_system(node).open_file(file, {.is_writable = true}), node)->handle;
}

void MarkerCluster::mark_killed_writer(const std::string& path, bool was_terminated) {
  const FileId file = *run_on_survivor(resolve_store_path(get_survivor(), "/state/" + path));
  EXPECT_TRUE(run_on_survivor(get_survivor().set_attributes(
      file, {.marks_killed_writer = true, .was_writer_terminated = was_terminated})));
}

Task<Status> overwrite_store_file(FileSystem& file_system, std::string path, std::string contents) {
  return modify_store_file(file_system, std::move(path), std::move(contents), false);
}

Task<Status> append_to_store_file(FileSystem& file_system, std::string path, std::string contents) {
  return modify_store_file(file_system, std::move(path), std::move(contents), true);
}

Task<Status> write_text_at(FileSystem& file_system, FileHandle handle, uint64_t offset,
                           std::string text) {
  co_return co_await file_system.write_file(handle, offset, std::as_bytes(std::span(text)));
}

Task<Status> make_store_directory(FileSystem& file_system, std::string path) {
  CO_ASSIGN_OR_RETURN(const FileId parent,
                      co_await resolve_store_path(file_system, get_parent_path(path)));
  CO_RETURN_IF_ERROR(co_await file_system.make_directory(parent, get_last_component(path), 0755));
  co_return {};
}

Task<Status> remove_store_entry(FileSystem& file_system, std::string path) {
  CO_ASSIGN_OR_RETURN(const FileId parent,
                      co_await resolve_store_path(file_system, get_parent_path(path)));
  if (co_await file_system.unlink_file(parent, get_last_component(path))) co_return {};
  co_return co_await file_system.remove_directory(parent, get_last_component(path));
}

Task<Status> replace_store_symlink(FileSystem& file_system, std::string path, std::string target) {
  CO_RETURN_IF_ERROR(co_await file_system.make_symlink(kRootDirectory, "new_link", target));
  co_return co_await rename_store_file(file_system, "/new_link", path);
}

}  // namespace mayfly
