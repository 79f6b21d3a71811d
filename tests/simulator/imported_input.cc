#include "simulator/imported_input.h"

#include "fs/imports/import_control.h"
#include "metadata/protocol/import_records.h"
#include "simulator/workload.h"

namespace mayfly {
namespace {

using checker::Operation;
using Kind = checker::OperationKind;

constexpr std::string_view kRootPath = "/input";
constexpr int kMaxDepth = 2;
constexpr Duration kShortDelay = 2ms;

/// Returns the copy of `shard` on its primary in `view`, or null.
const ShardStore* find_primary_copy(SimulatedCluster& cluster, const View& view, ShardId shard) {
  const CopyId primary = view.get_assignment(shard).primary;
  if (!view.get_assignment(shard).is_served() || !cluster.is_alive(primary.node)) return nullptr;
  return cluster.get_node(primary.node).get_stack().find_copy(shard, primary);
}

/// A record that only a primary has erased may return, so both copies of each shard count.
bool has_imported_everything(SimulatedCluster& cluster) {
  const View& view = cluster.get_latest_view();
  for (ShardId shard; shard.value < view.get_shard_count(); ++shard.value) {
    const ShardAssignment& assignment = view.get_assignment(shard);
    if (assignment.state != ShardState::kProtected) return false;
    for (const CopyId copy : {assignment.primary, assignment.backup}) {
      if (!cluster.is_alive(copy.node)) return false;
      const ShardStore* store = cluster.get_node(copy.node).get_stack().find_copy(shard, copy);
      if (store == nullptr) return false;
      const GetImportState::Reply state = load_import_state(*store);
      if (state.has_pending_directories || state.has_pending_files) return false;
    }
  }
  return true;
}

}  // namespace

ImportedInput::ImportedInput(Simulation& simulation, const Scenario& scenario,
                             checker::History& history)
    : random_(simulation),
      scenario_(scenario),
      history_(history),
      max_entry_delay_(simulation.draw_element<Duration>({10ms, 1s, 4s})),
      max_read_delay_(simulation.draw_element<Duration>({1s, 4s, 20s})) {
  add_members(std::string(kRootPath), nullptr, 0);
}

void ImportedInput::add_members(const std::string& path, const Member* parent, int depth) {
  using enum FileType;
  const double density = parent == nullptr ? 0.9 : random_.draw_element({0.0, 0.5, 0.9});
  for (uint32_t index = 0; index < scenario_.name_count; ++index) {
    if (!random_.draw_bool(density)) continue;
    const std::string member_path = fmt::format("{}/{:c}", path, 'a' + index);
    Member& member = members_[member_path];
    member.parent = parent;
    member.source.file = {.path = member_path, .mtime_ns = static_cast<int64_t>(members_.size())};
    member.source.type = random_.draw_element(
        {kRegular, kRegular, kRegular, kRegular, kDirectory, kDirectory, kDirectory, kSymlink});
    // A store that is full, or whose disk has failed, cannot import a directory.
    if (member.source.type == kDirectory && !has_ample_space()) member.source.type = kRegular;
    member.source.mode = checker::kInitialMode;
    member.id = {UINT64_MAX - members_.size()};  // It stays if a lost shard ends the import.
    record_creation(member);
    if (member.source.type == kDirectory && depth < kMaxDepth) {
      add_members(member_path, &member, depth + 1);
    }
  }
}

void ImportedInput::record_creation(Member& member) {
  SourceEntry& source = member.source;
  Operation creation{.kind = Kind::kMakeDirectory,
                     .entry = {kRootDirectory, source.file.path.back()},
                     .attributes = Attributes{.type = source.type, .mode = source.mode}};
  if (source.type == FileType::kSymlink) {
    creation.kind = Kind::kMakeSymlink;
    creation.data = source.symlink_target = source.file.path;
    source.file.size = creation.data.size();
  }
  if (source.type != FileType::kRegular) return record_operation(member, std::move(creation));

  creation.kind = Kind::kCreate;
  creation.is_exclusive = creation.is_writable = true;
  record_operation(member, std::move(creation));
  const Operation* opener = member.operations.front();
  source.file.size = random_.draw_between(1, scenario_.file_span);
  const uint64_t hole_end = random_.draw_bool(0.2) ? random_.get_random_below(source.file.size) : 0;
  record_operation(member, {.kind = Kind::kWrite,
                            .opener = opener,
                            .offset = hole_end,
                            .data = draw_data(random_, source.file.size - hole_end)});
  record_operation(member, {.kind = Kind::kClose, .opener = opener});
}

void ImportedInput::record_operation(Member& member, Operation operation) {
  operation.start.tick = history_.next_tick++;
  operation.end.tick = history_.next_tick++;
  member.operations.push_back(&history_.operations.emplace_back(std::move(operation)));
}

void ImportedInput::begin_import(SimulatedCluster& cluster) {
  SimulatedNode& node = cluster.get_node({});
  const BeginImport request{.source_path = std::string(kRootPath)};
  MAYFLY_CHECK(node.run_task(node.get_stack().get_import_control().begin_import(request, 1s)));
  is_root_listed_ = true;
}

bool ImportedInput::run_until_imported(SimulatedCluster& cluster, Duration timeout) {
  return random_.run_until(
      [&] {
        if (cluster.get_live_nodes().empty()) return false;
        update_ids(cluster);
        return has_imported_everything(cluster);
      },
      timeout);
}

// It runs after every event, so it sees each new inode before a client can change its mtime. A
// failover may undo the creation, and the next one then replaces the id.
void ImportedInput::update_ids(SimulatedCluster& cluster) {
  const View& view = cluster.get_latest_view();
  for (auto& [path, member] : members_) {
    const EntryName name{member.parent ? member.parent->id : kRootDirectory, {path.back()}};
    const ShardStore* store =
        find_primary_copy(cluster, view, get_entry_shard(cluster.get_layout(), name));
    const auto entry = store ? load_record(*store, make_entry_key(name)) : std::nullopt;
    if (entry && entry->file != member.id) {
      const std::optional<Inode> inode = load_record(*store, make_inode_key(entry->file));
      if (inode && inode->mtime_ns == member.source.file.mtime_ns) member.id = entry->file;
    }
    for (Operation* operation : member.operations) operation->file = member.id;
    member.operations.front()->entry.directory = name.directory;
    member.operations.front()->attributes->id = member.id;
  }
}

bool ImportedInput::has_ample_space() const {
  return scenario_.cluster.budget.store_bytes == ClusterOptions().budget.store_bytes;
}

Duration ImportedInput::draw_delay(Duration maximum) {
  return random_.get_random_duration(0s, random_.draw_bool(0.3) ? kShortDelay : maximum);
}

Task<Status> ImportedInput::list_directory(SourceFile directory, NameHandler on_name) {
  const std::string& path = directory.path;
  for (uint32_t index = 0; index <= scenario_.name_count; ++index) {
    if (path != kRootPath) co_await sleep_for(draw_delay(max_entry_delay_));
    const std::string name(1, static_cast<char>('a' + index));
    if (members_.contains(fmt::format("{}/{}", path, name))) {
      CO_RETURN_IF_ERROR(co_await on_name(name));
    }
  }
  co_return {};
}

Task<Result<SourceEntry>> ImportedInput::read_entry(std::string path, std::string /*filter*/,
                                                    bool /*is_demanded*/) {
  const auto found = members_.find(path);
  if (found == members_.end()) co_return Error{ENOENT};
  if (found->second.parent != nullptr) co_await sleep_for(draw_delay(max_entry_delay_));
  co_return found->second.source;
}

Task<Result<uint64_t>> ImportedInput::read_range(SourceFile file, uint64_t begin, uint64_t end,
                                                 std::stop_token promotion,
                                                 BlockHandler on_blocks) {
  const Operation& write = *members_.at(file.path).operations.at(1);
  const Executor& executor = co_await CurrentExecutor();
  while (!is_root_listed_) co_await sleep_for(kShortDelay);  // Its names must fit.
  Condition promoted;
  const std::stop_callback on_promotion(promotion, [&] { promoted.notify_all(); });
  for (begin = std::max(begin, write.offset); begin < end;) {
    if (!promotion.stop_requested()) {
      co_await promoted.wait(executor.get_time() + draw_delay(max_read_delay_));
    }
    co_await sleep_for(draw_delay(random_.draw_bool(0.1) ? max_read_delay_ / 4 : kShortDelay));
    const uint64_t length = std::min(end - begin, 2 * kBlockSize);
    const auto bytes = std::as_bytes(std::span(write.data)).subspan(begin - write.offset, length);
    CO_RETURN_IF_ERROR(co_await on_blocks(make_blocks(begin, bytes)));
    begin += length;
  }
  co_return std::max(end, write.offset);
}

std::unique_ptr<ImportedInput> draw_input(Simulation& simulation, const Scenario& scenario,
                                          checker::History& history) {
  if (!simulation.draw_bool(0.3)) return nullptr;
  return std::make_unique<ImportedInput>(simulation, scenario, history);
}

}  // namespace mayfly
