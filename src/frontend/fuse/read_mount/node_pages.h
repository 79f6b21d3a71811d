#pragma once

#include "frontend/fuse/mount/notifier.h"
#include "frontend/fuse/page_cache/page_cache.h"
#include "frontend/fuse/read_mount/read_nodes.h"

namespace mayfly {

/// Keeps the kernel's size and pages of a `ReadNode` up to date after its file has changed.
///
/// Without OPEN, every `read` of the kernel uses the page cache. It takes a reference to its pages
/// first and the size second, so it would return the zeros that pad the last page. Two rules
/// prevent that: the size rises only after that page has been dropped without a reference, and no
/// READ ends before the size. Methods run on the executor.
class NodePages {
 public:
  NodePages(ThreadedExecutor& executor, FileSystem& file_system, FileCache& file_cache,
            PageCache& page_cache, Notifier& notifier, ReadNodes& nodes)
      : executor_(executor),
        file_system_(file_system),
        file_cache_(file_cache),
        page_cache_(page_cache),
        notifier_(notifier),
        nodes_(nodes),
        threads_(executor) {}

  /// `root` is a descriptor of the mount.
  Status start_threads(int root);

  /// Returns whether `thread` is one that opens nodes by their ids. Its READ requests
  /// must fail, and its others get `ReadNode::size`. Thread-safe.
  bool has_thread(pid_t thread) const { return threads_.has_thread(thread); }

  PrivateThreads& get_threads() { return threads_; }

  Task<Result<ReadResult>> read_pages(NodePointer node, uint64_t offset, uint64_t length);

  /// Returns the file's attributes once the kernel has their size and no older page. With
  /// `is_outdated`, equal attributes do not show that the file is unchanged, and the stores into
  /// this node's mappings are not written back first.
  Task<Result<Attributes>> revalidate_node(NodePointer node, bool is_outdated = false);

  /// Drops the pages without a request to another node.
  Task<> drop_pages(NodePointer node);

 private:
  ReadNode::Changes& get_changes(const NodePointer& node);
  bool has_changed(const ReadNode& node, const Attributes& attributes);
  Task<Status> update_node(NodePointer node, int descriptor, uint64_t size);
  Task<Status> drop_last_page(NodePointer node, int descriptor);
  Task<Status> lower_size(NodePointer node, int descriptor, uint64_t size);
  Task<Status> lower_size_for_read(NodePointer node, uint64_t size);
  Task<> probe_inode(NodePointer node);
  Task<Status> resize_node(NodePointer node, int descriptor, uint64_t size);
  Task<> run_resize(NodePointer node, int descriptor, bool is_raised,
                    std::shared_ptr<bool> is_finished);

  using NodeOperation = std::function<Task<Status>(int descriptor)>;
  Task<Status> run_with_descriptor(NodePointer node, NodeOperation operation);
  Task<Status> open_and_run(NodePointer node, NodeOperation operation);
  Task<> close_descriptor(NodePointer node, int descriptor);

  Executor& executor_;
  FileSystem& file_system_;
  FileCache& file_cache_;
  PageCache& page_cache_;
  Notifier& notifier_;
  ReadNodes& nodes_;
  PrivateThreads threads_;
  int root_ = -1;
  /// A probe waits for a READ, that for a resize, and that for a further thread.
  CreditPool probe_slots_{PrivateThreads::kMaxThreadCount / 4};
  CreditPool resize_slots_{PrivateThreads::kMaxThreadCount / 2};
  CreditPool close_slots_{PrivateThreads::kMaxThreadCount / 8};
};

}  // namespace mayfly
