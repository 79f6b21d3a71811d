#include "metadata/metadata_service.h"

#include "base/planted_bug.h"
#include "metadata/files/append_tails.h"
#include "metadata/files/appends.h"
#include "metadata/files/chunks.h"
#include "metadata/files/data_search.h"
#include "metadata/files/growth.h"
#include "metadata/files/hot_reads.h"
#include "metadata/files/inodes.h"
#include "metadata/files/mount_updates.h"
#include "metadata/files/users.h"
#include "metadata/files/whole_files.h"
#include "metadata/imports/import_requests.h"
#include "metadata/locks/locks.h"
#include "metadata/namespace/directories.h"
#include "metadata/namespace/directory_moves.h"
#include "metadata/namespace/directory_times.h"
#include "metadata/namespace/entries.h"
#include "metadata/namespace/intents.h"
#include "metadata/namespace/links.h"
#include "metadata/namespace/listings.h"
#include "metadata/namespace/rename.h"
#include "metadata/namespace/unnamed_files.h"
#include "metadata/protocol/record_invariants.h"
#include "metadata/writers/truncating_open.h"
#include "metadata/writers/writers.h"

namespace mayfly {

template <ShardRequest... Requests>
void MetadataService::handle_requests(ShardServer& server) {
  const auto handler = [this]<typename Request>(
                           ShardOperation& attempt,
                           Request& request) -> Task<Result<typename Request::Reply>> {
    if (attempt.get_shard().is_deposed()) co_return Error{kNotServing};
    const std::shared_ptr<MetadataShard> shard = get_shard(attempt);
    Result<typename Request::Reply> reply = co_await serve_request({attempt, *shard}, request);
    if constexpr (std::same_as<Request, RemoveEntry> || std::same_as<Request, DropLink> ||
                  std::same_as<Request, LinkEntry> || std::same_as<Request, LinkFile>) {
      co_await wait_for_first_polls(*shard);
    }
    co_return reply;
  };
  (server.handle_requests<Requests>(handler), ...);
}

MetadataService::MetadataService(const NodeContext& context, ReplicaSet& replicas,
                                 ShardServer& server, ShardClient& client)
    : context_(context), client_(client) {
  handle_requests<LookUp, CreateEntry, RemoveEntry, ListEntries>(server);
  handle_requests<CreateUnnamedFile, LinkFile, CreateWholeFile>(server);
  handle_requests<RenameEntry, LinkEntry, ForgetRename, IsRenameCommitted>(server);
  handle_requests<BeginMove, GetParents, SetParent>(server);
  handle_requests<GetDirectory, AddEntryShard, CheckEmpty, FreeDirectory>(server);
  handle_requests<GetInode, SetAttributes, PublishEntryChanges>(server);
  handle_requests<SetLock, TestLock, ConfirmLocks>(server);
  handle_requests<CreateLink, AddLink, DropLink, HasLink>(server);
  handle_requests<AddWriter, AddTruncatingWriter, PublishWrites, ReserveAppend, SetAppendTail>(
      server);
  handle_requests<AddUser, RemoveUser>(server);
  handle_requests<ExtendFile, CheckWriteSpace, AwaitWrites, UpdateMounts>(server);
  handle_requests<WriteData, ReadData, ReadHotData, GetDataEnd, FindDataChunks, TrimData>(server);
  handle_requests<BeginImport, AwaitImport, ImportEntry, RestoreEntry, ImportChunk>(server);
  handle_requests<GetImportState, ListImportFailures, GetRestoredSource>(server);
  context.endpoint.handle_calls<ListShards>([this, &server](CallContext& call, ListShards listing) {
    return serve_shard_listing(server, shards_, call, std::move(listing));
  });
  context.endpoint.handle_calls<ReleaseReaderGrants>(
      [this](CallContext& call, ReleaseReaderGrants request) -> Task<Result<std::vector<FileId>>> {
        co_return release_reader_grants(call.sender, request);
      });
  handle_snapshot_calls(server);
  const View& view = context.get_view();
  for (ShardId shard; shard.value < view.get_shard_count(); ++shard.value) {
    first_domain_ids_.push_back(
        view.get_domains().get_domain_id(view.get_assignment(shard).primary.node));
  }
  replicas.start(std::bind_front(&MetadataService::begin_term, this));
  context.membership.add_observer(std::bind_front(&MetadataService::apply_view_change, this));
}

void MetadataService::handle_snapshot_calls(ShardServer& server) {
  Endpoint& endpoint = context_.endpoint;
  endpoint.handle_calls<PinInodes>([this](CallContext&, PinInodes request) -> Task<Status> {
    pins_.add_pins(request);
    co_return {};
  });
  endpoint.handle_calls<UnpinInodes>([this](CallContext&, UnpinInodes request) -> Task<Status> {
    pins_.remove_pins(request);
    co_return {};
  });
  endpoint.handle_calls<GetSettledInodes>(
      [this, &server](CallContext&,
                      GetSettledInodes request) -> Task<Result<std::vector<Attributes>>> {
        ++context_.counters.requests_served;
        std::vector<Attributes> settled;
        if (!context_.membership.has_lease()) co_return settled;
        for (const FileId file : request.files) {
          const ShardId shard = get_inode_shard(file);
          if (!shards_.contains(shard) || !server.find_idle_shard(request.epoch, shard)) continue;
          const Result<Inode> inode = shards_.at(shard)->load_inode(file);
          if (inode && inode->type != FileType::kDirectory &&
              is_inode_settled(*shards_.at(shard), *inode))
            settled.push_back(make_inode_state(file, *inode).attributes);
        }
        co_return settled;
      });
}

std::shared_ptr<MetadataShard> MetadataService::create_shard(
    std::shared_ptr<PrimaryShard> primary) {
  return std::make_shared<MetadataShard>(context_, client_, std::move(primary), holder_total_,
                                         trim_call_total_, importer_, evictions_, survivors_,
                                         released_handles_, pins_);
}

std::shared_ptr<MetadataShard> MetadataService::get_shard(const ShardOperation& attempt) {
  PrimaryShard& primary = attempt.get_shard();
  if (!attempt.is_read_only()) return shards_.at(primary.get_id());
  std::shared_ptr<MetadataShard> shard = create_shard(primary.shared_from_this());
  shard->hide_pending_mutations();
  return shard;
}

void MetadataService::begin_term(const std::shared_ptr<PrimaryShard>& primary) {
  const std::shared_ptr<MetadataShard> shard = create_shard(primary);
  shards_[primary->get_id()] = shard;
  primary->set_verifier(verify_record_changes);
  context_.executor.spawn(
      shard->get_reader_grants().begin_term(first_domain_ids_[primary->get_id().value]));
  if (!is_bug_planted("intents_not_resumed")) resume_intents(*shard);
  if (!is_bug_planted("imports_not_resumed")) shard->get_imports().start_background_imports();
}

void MetadataService::apply_view_change(const ViewChange& change,
                                        std::span<const ShardId> changed) {
  for (const ShardId id : changed) {
    const auto shard = shards_.find(id);
    if (shard != shards_.end() && shard->second->get_primary().is_deposed()) shards_.erase(shard);
  }
  for (const auto& [id, shard] : shards_) shard->get_reader_grants().apply_view_change(change);
}

std::vector<FileId> MetadataService::release_reader_grants(NodeId sender,
                                                           const ReleaseReaderGrants& request) {
  std::vector<FileId> listed_files;
  for (const FileId file : request.files) {
    const auto shard = shards_.find(get_inode_shard(file));
    if (shard != shards_.end() && shard->second->get_reader_grants().release_grant(
                                      file, {sender, request.lease, request.serial})) {
      listed_files.push_back(file);
    }
  }
  return listed_files;
}

}  // namespace mayfly
