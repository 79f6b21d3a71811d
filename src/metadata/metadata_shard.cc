#include "metadata/metadata_shard.h"

#include "base/planted_bug.h"
#include "metadata/files/relay_table.h"

namespace mayfly {
namespace {

/// Exceeds the number of ids that a primary allocates without committing any of them.
constexpr uint64_t kSkippedIdsPerEpoch = 1 << 16;

}  // namespace

void FileLatch::Releaser::operator()(MetadataShard* shard) const {
  const size_t erased_count = shard->latched_files_.erase(file);
  MAYFLY_CHECK(erased_count == 1);
  shard->released_.notify_all();
}

MetadataShard::MetadataShard(const NodeContext& context, ShardClient& client,
                             std::shared_ptr<PrimaryShard> primary, size_t& holder_total,
                             size_t& trim_call_total, Importer& importer,
                             const EvictionLog& evictions, const PossibleSurvivors& survivors,
                             const ReleasedHandles& released_handles, const InodePins& pins)
    : context_(context),
      client_(client),
      evictions_(evictions),
      survivors_(survivors),
      released_handles_(released_handles),
      pins_(pins),
      trim_call_total_(trim_call_total),
      primary_(std::move(primary)),
      holders_(std::make_shared<HolderTable>(context, primary_, holder_total, evictions)),
      relays_(std::make_shared<RelayTable>()),
      imports_(*this, importer) {}

void MetadataShard::hide_pending_mutations() {
  is_read_only_ = true;
  if (is_bug_planted("survivor_shows_pending_records")) return;
  committed_store_ = create_committed_store(*primary_);
}

std::optional<ShardTerm> MetadataShard::get_term() const {
  if (is_read_only_) return std::nullopt;
  const ShardId shard = primary_->get_id();
  return ShardTerm{shard, context_.get_view().get_assignment(shard).primary_since};
}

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
  // A sole survivor's clients may know ids whose mutations were reverted at the end of its term.
  const ShardId shard = primary_->get_id();
  const Epoch term_begin = context_.get_view().get_assignment(shard).primary_since;
  const uint64_t skipped_count =
      is_bug_planted("uncommitted_ids_reused") ? 0 : (term_begin.value - 1) * kSkippedIdsPerEpoch;
  return make_file_id(shard, serial + skipped_count).value;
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
