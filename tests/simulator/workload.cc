#include "simulator/workload.h"

#include <algorithm>

#include "simulator/recorder.h"

namespace mayfly {
namespace {

using checker::EntryKey;
using checker::Operation;
using Kind = checker::OperationKind;

constexpr size_t kMaxOperationCount = 800;
constexpr size_t kMaxHandlesPerClient = 2;
constexpr size_t kRecentCount = 4;
constexpr uint64_t kMaxBurstLength = 5;
constexpr Duration kMaxIdleTime = 6s;

/// Every mutation of the namespace that fails with EIO multiplies the states that the checker
/// follows, so clients only read the namespace after this many.
constexpr uint32_t kMaxIoErrorCount = 5;

template <typename T>
void add_recent(std::vector<T>& recent, T value) {
  std::erase(recent, value);
  if (recent.size() == kRecentCount) recent.erase(recent.begin());
  recent.push_back(value);
}

}  // namespace

std::string draw_data(Simulation& random, uint64_t length) {
  std::vector<uint64_t> words(divide_rounding_up(length, sizeof(uint64_t)));
  std::ranges::generate(words, [&] { return random.get_random() | 0x8080808080808080; });
  return {reinterpret_cast<const char*>(words.data()), length};
}

class Workload::Client {
 public:
  /// `rank` is unique among the live clients.
  static Task<> run_client(Workload& workload, SimulatedNode& node, uint32_t rank) {
    Client client(workload, node, rank);
    Simulation& random = workload.simulation_;
    while (!workload.is_stopping_) {
      const bool is_burst = co_await workload.burst_started_.wait(
          node.get_executor().get_time() + random.get_random_duration(0s, kMaxIdleTime));
      uint64_t count = is_burst ? random.draw_between(0, kMaxBurstLength) : 1;
      while (count-- > 0 && workload.history_.operations.size() < kMaxOperationCount) {
        co_await client.perform_action(random.draw_element(workload.scenario_.actions));
      }
    }
    while (!client.openers_.empty()) co_await client.perform_action(Action::kClose);
  }

  ~Client() { --workload_.client_count_; }

 private:
  Client(Workload& workload, SimulatedNode& node, uint32_t rank)
      : workload_(workload),
        scenario_(workload.scenario_),
        random_(workload.simulation_),
        recorder_(workload.simulation_, node, workload.history_),
        rank_(rank) {
    ++workload_.client_count_;
  }

  Task<> perform_action(Action action) {
    const Operation* operation = co_await execute_operation(draw_operation(action));
    if (operation->attributes && operation->attributes->type == FileType::kSymlink) {
      co_await execute_operation({.kind = Kind::kReadSymlink, .file = operation->file});
    }
    if (action == Action::kLockedUpdate && operation->kind == Kind::kLock &&
        operation->has_succeeded()) {
      for (const Action step : {Action::kRead, Action::kWrite, Action::kToggleLock}) {
        operation = co_await execute_operation(draw_handle_operation(step, operation->opener));
      }
    }
    if (action == Action::kCreateTemporary && operation->kind == Kind::kCreate &&
        operation->has_succeeded()) {
      co_await execute_operation({.kind = Kind::kUnlink, .entry = operation->entry});
      co_await execute_operation(draw_handle_operation(Action::kWrite, operation));
    }
    // After a failed lock or unlock, only closing the handle brings its lock into a known state.
    if (operation->kind >= Kind::kLock && operation->error == EIO) {
      co_await execute_operation({.kind = Kind::kClose, .opener = operation->opener});
    }
    if (openers_.size() > kMaxHandlesPerClient) co_await perform_action(Action::kClose);
  }

  Task<const Operation*> execute_operation(Operation request) {
    if (request.is_on_entry() && workload_.io_error_count_ >= kMaxIoErrorCount) {
      request = {.kind = Kind::kLookUp, .entry = request.entry};
    }
    if (request.is_writable || request.kind == Kind::kLookUp) {
      request.ignores_size = random_.draw_bool(scenario_.shares_one_file ? 0.8 : 0.2);
    }
    request.session = session_;
    if (request.opener) request.held_lock = held_locks_[request.opener];
    const Operation* operation = co_await recorder_.execute_operation(std::move(request));
    if (operation->kind >= Kind::kLock) {
      const bool is_locked = operation->kind == Kind::kLock && operation->has_succeeded();
      held_locks_[operation->opener] = is_locked ? operation : nullptr;
    }
    const bool opens = operation->kind == Kind::kCreate || operation->kind == Kind::kOpen;
    if (opens && operation->has_succeeded()) openers_.push_back(operation);
    if (operation->kind == Kind::kClose) std::erase(openers_, operation->opener);
    workload_.remember_result(*operation);
    co_return operation;
  }

  Operation draw_operation(Action action) {
    switch (action) {
      case Action::kCreate:
        return {.kind = Kind::kCreate,
                .entry = draw_entry(),
                .is_exclusive = random_.draw_bool(0.3),
                .is_writable = random_.draw_bool(0.9)};
      case Action::kCreateTruncating:
        return {
            .kind = Kind::kCreate, .entry = draw_entry(), .is_writable = true, .truncates = true};
      case Action::kCreateTemporary:
        return {.kind = Kind::kCreate,
                .entry = draw_entry(),
                .is_exclusive = true,
                .is_writable = true};
      case Action::kLookUp:
        return {.kind = Kind::kLookUp, .entry = draw_entry()};
      case Action::kUnlink:
        return {.kind = Kind::kUnlink, .entry = draw_entry()};
      case Action::kRename:
      case Action::kRenameDirectory:
        return {.kind = Kind::kRename,
                .entry = action == Action::kRename ? draw_entry() : draw_directory_entry(),
                .new_entry = draw_entry(),
                .is_exclusive = random_.draw_bool(0.25)};
      case Action::kMoveDirectory:
        return draw_directory_move();
      case Action::kMakeDirectory:
        return {.kind = Kind::kMakeDirectory, .entry = draw_entry()};
      case Action::kRemoveDirectory:
        return {.kind = Kind::kRemoveDirectory, .entry = draw_directory_entry()};
      case Action::kMakeSymlink:
        return {.kind = Kind::kMakeSymlink,
                .entry = draw_entry(),
                .data = fmt::format("target/{}", workload_.history_.next_tick)};
      case Action::kStatDirectory:
        return {.kind = Kind::kStat, .file = draw_directory()};
      case Action::kSetDirectoryMtime:
        return {.kind = Kind::kSetMtime,
                .file = draw_directory(),
                .offset = workload_.history_.next_tick};
      case Action::kList:
        return {.kind = Kind::kList, .file = draw_directory()};
      case Action::kMakeLink:
      case Action::kOpen:
      case Action::kStat:
      case Action::kChmod:
      case Action::kTruncate:
        if (workload_.recent_files_.empty()) return draw_operation(Action::kCreate);
        return draw_file_operation(action, random_.draw_element(workload_.recent_files_));
      default:
        if (openers_.empty()) return draw_operation(Action::kOpen);
        return draw_handle_operation(action, random_.draw_element(openers_));
    }
  }

  /// Moves a directory from the root into another one, or back. The next move of any client is the
  /// opposite one, so the two would form a cycle if both succeeded.
  Operation draw_directory_move() {
    const std::map<FileId, EntryKey>& entries = workload_.directory_entries_;
    if (entries.empty()) return draw_operation(Action::kMakeDirectory);
    auto move = std::exchange(workload_.opposite_move_, std::nullopt);
    if (!move) {
      const auto [directory, entry] = random_.draw_element(entries);
      move = {directory, kRootDirectory};
      if (entry.directory == kRootDirectory) {
        move->second = random_.draw_element(entries).first;
        workload_.opposite_move_ = {move->second, directory};
      }
    }
    return {.kind = Kind::kRename,
            .entry = entries.at(move->first),
            .new_entry = {move->second, draw_entry().name},
            .is_exclusive = true};
  }

  Operation draw_file_operation(Action action, FileId file) {
    switch (action) {
      case Action::kOpen: {
        const bool is_writable = random_.draw_bool(0.5);
        const bool truncates =
            is_writable && random_.draw_element(scenario_.actions) == Action::kCreateTruncating;
        return {
            .kind = Kind::kOpen, .is_writable = is_writable, .truncates = truncates, .file = file};
      }
      case Action::kMakeLink:
        // Its attributes may be from before the link, so they show no current size or link count.
        return {.kind = Kind::kMakeLink, .entry = draw_entry(), .ignores_size = true, .file = file};
      case Action::kChmod:
        return {.kind = Kind::kChmod,
                .file = file,
                .mode = static_cast<uint32_t>(random_.draw_between(0, 07777))};
      case Action::kTruncate:
        return {.kind = Kind::kTruncate, .file = file, .offset = draw_offset()};
      default:
        return {.kind = random_.draw_bool(0.2) ? Kind::kCollectAttributes : Kind::kStat,
                .file = file};
    }
  }

  Operation draw_handle_operation(Action action, const Operation* opener) {
    if (action == Action::kClose) return {.kind = Kind::kClose, .opener = opener};
    if (action == Action::kFlush) return {.kind = Kind::kFlush, .opener = opener};
    if (action == Action::kToggleLock || action == Action::kLockedUpdate) {
      return draw_lock_operation(opener);
    }
    if (action == Action::kRead || !opener->is_writable) {
      const bool is_whole = random_.draw_bool(0.3);
      return {.kind = Kind::kRead,
              .opener = opener,
              .offset = is_whole ? 0 : draw_offset(),
              .length = is_whole ? 2 * scenario_.file_span : draw_length()};
    }
    if (action == Action::kAppend) {
      return {.kind = Kind::kAppend, .opener = opener, .data = draw_data(random_, draw_length())};
    }
    if (action == Action::kAllocate) {
      return {.kind = Kind::kWrite,
              .is_allocation = true,
              .opener = opener,
              .offset = draw_offset() + 1,
              .data = std::string(random_.draw_bool(0.5) ? draw_length() : 0, '\0')};
    }
    const uint64_t own_length = scenario_.file_span / (uint64_t{scenario_.cluster.node_count} *
                                                       scenario_.clients_per_node) +
                                1;
    const bool is_own_range = action == Action::kWriteOwnRange;
    return {.kind = Kind::kWrite,
            .opener = opener,
            .offset = is_own_range ? rank_ * own_length : draw_offset(),
            .data = draw_data(random_, is_own_range ? own_length : draw_length())};
  }

  Operation draw_lock_operation(const Operation* opener) {
    if (const Operation* held = held_locks_[opener]) {
      return {.kind = Kind::kUnlock, .opener = opener, .lock = {held->lock.owner}};
    }
    const bool is_flock = random_.draw_bool(0.5);
    FileLock lock{
        {is_flock ? LockKind::kFlock : LockKind::kPosix},
        {random_.draw_bool(is_flock ? 0.5 : 0.2) ? LockType::kShared : LockType::kExclusive}};
    if (lock.owner.kind == LockKind::kPosix && random_.draw_bool(0.3)) {
      lock.range.begin = draw_offset();
      lock.range.end = lock.range.begin + draw_length();
    }
    return {.kind = Kind::kLock,
            .opener = opener,
            .lock = lock,
            .lock_timeout = random_.draw_element<Duration>({0s, 50ms, 3s})};
  }

  FileId draw_directory() {
    if (workload_.recent_directories_.empty() || random_.draw_bool(0.35)) return kRootDirectory;
    return random_.draw_element(workload_.recent_directories_);
  }

  EntryKey draw_entry() {
    return {draw_directory(),
            static_cast<char>('a' + random_.get_random_below(scenario_.name_count))};
  }

  EntryKey draw_directory_entry() {
    if (workload_.recent_directory_entries_.empty() || random_.draw_bool(0.1)) return draw_entry();
    return random_.draw_element(workload_.recent_directory_entries_);
  }

  uint64_t draw_offset() {
    uint64_t offset = random_.get_random_below(scenario_.file_span);
    if (random_.draw_bool(0.2)) offset += scenario_.far_offset;
    return random_.draw_bool(0.2) ? offset / kBlockSize * kBlockSize : offset;
  }

  uint64_t draw_length() {
    const uint64_t limit = std::min(scenario_.file_span, 5 * scenario_.cluster.chunk_size / 2);
    const int shift = scenario_.has_only_large_writes ? 0 : random_.draw_element({0, 2, 4, 7});
    const uint64_t length = random_.draw_between(1, limit >> shift);
    return random_.draw_bool(0.1) ? divide_rounding_up(length, kBlockSize) * kBlockSize : length;
  }

  Workload& workload_;
  const Scenario& scenario_;
  Simulation& random_;
  Recorder recorder_;
  const uint32_t rank_;
  std::vector<const Operation*> openers_;  ///< One for each open handle.
  const int session_ = ++workload_.session_count_;
  std::map<const Operation*, const Operation*> held_locks_;  ///< By opener.
};

void Workload::start_clients(SimulatedNode& node) {
  for (uint32_t index = 0; index < scenario_.clients_per_node; ++index) {
    const uint32_t rank = node.get_id().value * scenario_.clients_per_node + index;
    node.get_executor().spawn(Client::run_client(*this, node, rank));
  }
}

void Workload::stop_clients() {
  is_stopping_ = true;
  start_burst();
}

void Workload::remember_result(const Operation& operation) {
  if (!operation.is_on_entry()) {
    if (operation.error == ESTALE) std::erase(recent_files_, operation.file);
    return;
  }
  if (operation.error == EIO && operation.kind != Kind::kLookUp) ++io_error_count_;
  const bool was_directory = std::ranges::count(recent_directory_entries_, operation.entry) > 0;
  if (operation.kind == Kind::kRename && operation.has_succeeded() && was_directory) {
    add_recent(recent_directory_entries_, operation.new_entry);
  }
  if (operation.kind == Kind::kRename && operation.has_succeeded()) {
    for (auto& [directory, entry] : directory_entries_) {
      if (entry == operation.entry) entry = operation.new_entry;
    }
  }
  if (operation.error == ENOENT || operation.error == ESTALE) {
    std::erase(recent_directory_entries_, operation.entry);
    if (operation.kind == Kind::kCreate) std::erase(recent_directories_, operation.entry.directory);
  }
  if (!operation.attributes) return;
  if (operation.attributes->type == FileType::kRegular) add_recent(recent_files_, operation.file);
  if (operation.attributes->type == FileType::kDirectory) {
    add_recent(recent_directories_, operation.file);
    if (directory_entries_.size() < kRecentCount || directory_entries_.contains(operation.file)) {
      directory_entries_[operation.file] = operation.entry;
    }
    add_recent(recent_directory_entries_, operation.entry);
  }
}

}  // namespace mayfly
