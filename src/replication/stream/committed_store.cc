#include "replication/stream/committed_store.h"

namespace mayfly {
namespace {

/// File data changes only at commit, so only the records differ from those of the copy.
class CommittedStore final : public ShardStore {
 public:
  explicit CommittedStore(PrimaryShard& primary) : primary_(primary), copy_(primary.get_store()) {}

  std::optional<std::string_view> get_record(std::string_view key) const override {
    const PrimaryShard::RecordValues previous = primary_.collect_previous_records();
    const auto found = previous.find(key);
    return found == previous.end() ? copy_.get_record(key) : found->second;
  }

  void scan_records(std::string_view first_key, RecordVisitor visitor) const override {
    const PrimaryShard::RecordValues previous = primary_.collect_previous_records();
    auto next = previous.lower_bound(first_key);
    bool continues = true;
    const auto visit_previous_records = [&](std::optional<std::string_view> last_key) {
      for (; continues && next != previous.end() && (!last_key || next->first <= last_key);
           ++next) {
        if (next->second) continues = visitor(next->first, *next->second);
      }
    };
    copy_.scan_records(first_key, [&](std::string_view key, std::string_view value) {
      visit_previous_records(key);
      if (continues && !previous.contains(key)) continues = visitor(key, value);
      return continues;
    });
    visit_previous_records(std::nullopt);
  }

  Task<Result<BlockList>> read_blocks(FileRange range) override { return copy_.read_blocks(range); }
  Task<Result<BlockList>> read_blocks_with_priority(FileRange range) override {
    return copy_.read_blocks_with_priority(range);
  }
  Task<Result<BlockList>> read_disk_blocks(FileRange range) override {
    return copy_.read_disk_blocks(range);
  }
  std::optional<FileRange> find_next_range(FileId file, uint64_t offset,
                                           uint64_t max_length) const override {
    return copy_.find_next_range(file, offset, max_length);
  }
  bool has_hole(FileRange range) const override { return copy_.has_hole(range); }
  bool is_resident(FileRange range) const override { return copy_.is_resident(range); }
  uint64_t get_data_end(FileId file) const override { return copy_.get_data_end(file); }
  Space estimate_copy_space() const override { return copy_.estimate_copy_space(); }

  void put_record(std::string_view, std::string_view) override { reject_mutation(); }
  void erase_record(std::string_view) override { reject_mutation(); }
  void write_blocks(FileId, BlockList) override { reject_mutation(); }
  void erase_range(FileRange) override { reject_mutation(); }
  void set_primary(bool) override { reject_mutation(); }

 private:
  static void reject_mutation() { MAYFLY_CHECK(false); }

  const PrimaryShard& primary_;
  ShardStore& copy_;
};

}  // namespace

std::unique_ptr<ShardStore> create_committed_store(PrimaryShard& primary) {
  return std::make_unique<CommittedStore>(primary);
}

}  // namespace mayfly
