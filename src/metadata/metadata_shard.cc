#include "metadata/metadata_shard.h"

namespace mayfly {

void FileLatch::Releaser::operator()(MetadataShard* shard) const {
  shard->latched_files_.erase(file);
  shard->released_.notify_all();
}

MetadataShard::MetadataShard(const NodeContext& context, ShardClient& client,
                             std::shared_ptr<PrimaryShard> primary, size_t& holder_total,
                             Importer& importer)
    : context_(context),
      client_(client),
      primary_(std::move(primary)),
      holders_(std::make_shared<HolderTable>(context, primary_, holder_total)),
      imports_(*this, importer) {}

Result<Inode> MetadataShard::load_inode(FileId file) const {
  if (std::optional<Inode> inode = load_record(get_store(), make_inode_key(file))) {
    return *std::move(inode);
  }
  // A root has no record until it first changes.
  if (file != kRootDirectory && file != kHiddenDirectory) return Error{ESTALE};
  return Inode{.type = FileType::kDirectory, .mode = 0700, .version = 1, .parent = file};
}

std::optional<Entry> MetadataShard::load_entry(const EntryName& name) const {
  return load_record(get_store(), make_entry_key(name));
}

uint64_t MetadataShard::allocate_id(Mutation& mutation) const {
  const uint64_t serial =
      load_record(get_store(), make_serial_key()).value_or(kHiddenDirectory.value) + 1;
  put_record(mutation, make_serial_key(), serial);
  return make_file_id(primary_->get_id(), serial).value;
}

Task<> MetadataShard::begin_update(UpdateKind kind) {
  constexpr size_t kMaxInFlight = 4;
  UpdateQueue& queue = updates_[kind];
  if (++queue.count > kMaxInFlight) co_await queue.turn.wait();
}

void MetadataShard::end_update(UpdateKind kind) {
  UpdateQueue& queue = updates_.at(kind);
  queue.turn.notify_one();
  if (--queue.count == 0) updates_.erase(kind);
}

std::optional<FileLatch> MetadataShard::try_latch_file(FileId file) {
  if (!latched_files_.insert(file).second) return std::nullopt;
  return FileLatch(this, file);
}

Task<FileLatch> MetadataShard::latch_file(FileId file) {
  while (true) {
    if (std::optional<FileLatch> latch = try_latch_file(file)) co_return *std::move(latch);
    co_await released_.wait();
  }
}

}  // namespace mayfly
