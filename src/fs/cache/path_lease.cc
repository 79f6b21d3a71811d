#include "fs/cache/path_lease.h"

#include "fs/namespace/names.h"

namespace mayfly {
namespace {

constexpr Duration kLeaseTimeout = 5s;

}  // namespace

PathLease::~PathLease() {
  if (state_) end_leases(client_, *state_);
}

Task<Status> PathLease::resolve_path(std::span<const std::string> names, FileId directory,
                                     RequestScope scope) {
  if (names.empty()) co_return {};
  FileId parent = kRootDirectory;
  CO_RETURN_IF_ERROR(
      co_await get_opening_attributes(client_, *client_.cache.get_file(parent), scope));
  for (const std::string& name : names) {
    EntryName entry{parent, name};
    Result<FileRef> file = co_await look_up_name(client_, entry, LookUpPurpose::kOpening, scope);
    if (file.get_code() == ENOENT) co_return Error{ECANCELED};
    CO_RETURN_IF_ERROR(file);
    parent = (*file)->get_id();
    entries_.emplace_back(std::move(entry), *std::move(file));
  }
  co_return parent == directory ? Status() : Error{ECANCELED};
}

// The request takes effect only under the node's present lease id, so that need not last.
bool PathLease::try_begin_lease() {
  if (entries_.empty()) return true;
  state_ = std::make_shared<State>();
  epoch_ = client_.node.get_view().get_epoch();
  for (const auto& [entry, file] : entries_) {
    std::optional<EntryLease> lease = client_.cache.begin_entry_lease(entry, file->get_id());
    if (!lease) {
      end_leases(client_, *state_);
      return false;
    }
    state_->leases.push_back(*std::move(lease));
  }
  client_.node.executor.spawn(end_after_timeout(client_, state_));
  return true;
}

// An eviction or a failover can end the delegations without a recall.
bool PathLease::is_held() const {
  return state_ && !state_->leases.empty() && client_.node.membership.has_lease() &&
         client_.node.get_view().get_epoch() == epoch_;
}

void PathLease::end_leases(Client& client, State& state) {
  for (const EntryLease& lease : std::exchange(state.leases, {}))
    client.cache.end_entry_lease(lease);
  state.ended.notify_all();
}

Task<> PathLease::end_after_timeout(Client& client, std::shared_ptr<State> state) {
  if (!state->leases.empty())
    co_await state->ended.wait(client.node.executor.get_time() + kLeaseTimeout);
  end_leases(client, *state);
}

}  // namespace mayfly
