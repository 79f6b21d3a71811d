#include "fs/cache/user_registry.h"

#include "base/planted_bug.h"
#include "fs/api/client.h"
#include "metadata/files/users.h"

namespace mayfly {
namespace {

constexpr Duration kRemovalInterval = 1s;
constexpr size_t kRemovalBatchSize = 1024;

/// Has no deadline, because the next request for a file must not overtake this one.
template <ShardRequest Request>
Task<Status> call_until_answered(Client& client, ShardId shard, Request request) {
  co_return co_await retry_operation(client.node, {}, [&](RequestScope scope) {
    return client.shards.call(shard, request, scope);
  });
}

bool has_writable_handle(const FileState& file) {
  return file.activity && file.activity->writable_handle_count > 0;
}

bool has_opened_handle(const FileState& file) {
  const uint32_t writable_count = file.activity ? file.activity->writable_handle_count : 0;
  return file.read_only_handle_count + writable_count >
         (is_bug_planted("pending_open_counts_as_use") ? 1 : file.opening_handle_count);
}

bool needs_registration(const Client& client) {
  return are_readers_listed(client.node.get_view()) || is_bug_planted("two_nodes_register_readers");
}

}  // namespace

void UserRegistry::add_reader(FileId file) {
  ++registrations_[file].reader_count;
  idle_files_.erase(file);
}

void UserRegistry::remove_reader(FileId file) {
  grants_.record_use(file);
  Registration& registration = registrations_.at(file);
  if (--registration.reader_count == 0 && registration.state != State::kAdding &&
      registration.state != State::kRemoving) {
    schedule_removal(file);
  }
}

bool UserRegistry::has_readers(FileId file) const {
  const auto found = registrations_.find(file);
  return found != registrations_.end() && found->second.reader_count > 0;
}

Task<Status> UserRegistry::register_user(FileState& file, RequestScope scope) {
  const Deadline deadline = scope.deadline;
  constexpr Duration kSurvivalPollInterval = 100ms;
  // The last poll of an orphan may have found it closed, and its freeing may be in flight.
  if (client_.node.membership.is_sole_survivor() && !file.inode.attributes.is_linked &&
      !has_opened_handle(file) && !is_bug_planted("survivor_opens_orphan")) {
    co_return Error{ESTALE};
  }
  if (!needs_registration(client_) || is_bug_planted("reader_not_listed")) co_return {};
  Executor& executor = client_.node.executor;
  Registration& registration = registrations_.at(file.get_id());
  // The primary removes a user of an orphan as soon as a recall finds the file closed.
  if (registration.state == State::kListed && !file.inode.attributes.is_linked) {
    registration.state = State::kUnlisted;
  }
  bool has_requested_grant = false;
  while (registration.state != State::kListed && !client_.node.membership.is_sole_survivor()) {
    if (registration.error_code != 0) co_return Error{registration.error_code};
    // A `RemoveUser` in flight could erase the entry into which a primary turns the grant.
    if (registration.state == State::kUnlisted && grants_.has_grant(file)) break;
    if (deadline.has_passed()) co_return Error{ETIMEDOUT};
    if (registration.state == State::kUnlisted && grants_.may_get_grant(file) &&
        !std::exchange(has_requested_grant, true)) {
      CO_RETURN_IF_ERROR(co_await fetch_reader_grant(client_, file, scope));
    } else if (registration.state == State::kUnlisted) {
      executor.spawn(send_addition(file.get_id()));
    } else {
      co_await registration.changed.wait(
          std::min(deadline.get_earliest_time(), executor.get_time() + kSurvivalPollInterval));
    }
  }
  co_return {};
}

void UserRegistry::prepare_open(FileState& file, RequestScope scope) {
  if (grants_.has_grant(file)) {
    grants_.record_use(file.get_id());
  } else if (needs_registration(client_) && !registrations_.contains(file.get_id())) {
    client_.node.executor.spawn(register_early(client_.cache.get_file(file.get_id()), scope));
  }
}

Task<> UserRegistry::register_early(FileRef file, RequestScope scope) {
  add_reader(file->get_id());
  std::ignore = co_await register_user(*file, scope);  // The open repeats it.
  remove_reader(file->get_id());
}

void UserRegistry::remove_listings(std::span<const FileId> files) {
  absl::btree_map<ShardId, std::vector<FileId>> batches;
  for (const FileId file : files) {
    if (registrations_.contains(file) || has_writable_handle(*client_.cache.get_file(file)))
      continue;
    registrations_[file].state = State::kRemoving;
    batches[get_inode_shard(file)].push_back(file);
  }
  for (auto& [shard, batch] : batches)
    client_.node.executor.spawn(send_removal(shard, std::move(batch)));
}

void UserRegistry::restore_registration(const FileState& file) {
  if (!needs_registration(client_)) return;
  const auto found = registrations_.find(file.get_id());
  if (found == registrations_.end()) {
    const bool may_be_writer =
        is_bug_planted("closed_writer_stays_listed")
            ? has_writable_handle(file)
            : file.activity && file.inode.attributes.type == FileType::kRegular;
    if (!may_be_writer) return;
    // An eviction lists a writer, even if its close is in flight, and only its own request removes
    // it again.
    registrations_.try_emplace(file.get_id());
  } else if (found->second.state != State::kUnlisted) {
    return;
  }
  client_.node.executor.spawn(send_addition(file.get_id()));
}

Task<> UserRegistry::send_addition(FileId id) {
  const FileRef file = client_.cache.get_file(id);  // No poll may undo the request meanwhile.
  Registration& registration = registrations_.at(id);
  registration.state = State::kAdding;
  const Status status = co_await call_until_answered(client_, file->get_shard(), AddUser{id});
  registration.error_code = status.get_code();
  end_request(id, status ? State::kListed : State::kUnlisted);
}

Task<> UserRegistry::send_removal(ShardId shard, std::vector<FileId> files) {
  const RemoveUser request{std::move(files)};
  std::ignore = co_await call_until_answered(client_, shard, request);  // Fails in a lost shard.
  for (const FileId file : request.files) end_request(file, State::kUnlisted);
}

void UserRegistry::end_request(FileId file, State state) {
  Registration& registration = registrations_.at(file);
  registration.state = state;
  registration.changed.notify_all();
  if (registration.reader_count == 0) schedule_removal(file);
}

void UserRegistry::schedule_removal(FileId file) {
  if (registrations_.at(file).state == State::kUnlisted) {
    registrations_.erase(file);
    return;
  }
  idle_files_.insert(file);
  if (!std::exchange(has_removal_task_, true)) client_.node.executor.spawn(run_removals());
  if (idle_files_.size() % kRemovalBatchSize == 0) batch_filled_.notify_all();
}

Task<> UserRegistry::run_removals() {
  while (!idle_files_.empty()) {
    co_await batch_filled_.wait(client_.node.executor.get_time() + kRemovalInterval);
    start_removals();
  }
  has_removal_task_ = false;
}

void UserRegistry::start_removals() {
  absl::btree_map<ShardId, std::vector<FileId>> batches;
  absl::erase_if(idle_files_, [&](FileId file) {
    // After an eviction, only the list protects a writable handle.
    if (has_writable_handle(*client_.cache.get_file(file))) return false;
    registrations_.at(file).state = State::kRemoving;
    batches[get_inode_shard(file)].push_back(file);
    return true;
  });
  for (auto& [shard, files] : batches) {
    client_.node.executor.spawn(send_removal(shard, std::move(files)));
  }
}

}  // namespace mayfly
