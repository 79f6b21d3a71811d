// A libFuzzer target for all code that reads a peer's bytes. The first byte of an input selects the
// frame parser or one message type.

#include <cstdint>

#include "cluster/membership/messages.h"
#include "metadata/files/data_search.h"
#include "metadata/files/mount_updates.h"
#include "metadata/files/users.h"
#include "metadata/files/whole_files.h"
#include "metadata/namespace/directory_moves.h"
#include "metadata/namespace/directory_times.h"
#include "metadata/namespace/links.h"
#include "metadata/namespace/listings.h"
#include "metadata/protocol/growth_messages.h"
#include "metadata/protocol/internal_messages.h"
#include "metadata/protocol/messages.h"
#include "metadata/protocol/snapshot_messages.h"
#include "metadata/writers/possible_survivors.h"
#include "metadata/writers/released_handles.h"
#include "metadata/writers/truncating_open.h"
#include "replication/messages.h"
#include "replication/recovery/deferred_repairs.h"
#include "replication/requests/request.h"
#include "runtime/rendezvous/rendezvous_link.h"
#include "runtime/test_frames.h"

namespace mayfly {
namespace {

using MessageTypes = boost::mp11::mp_list<
    RankReport, Result<Roster>, RequestHeader, VoteRequest, Vote, LeaderUpdate, RenewalRequest,
    HistoryRequest, LinkProbe, ExitNotice, ForwardedExitNotice, RequestBatch, GrantSpace, Replicate,
    Backfill, ExportChanges, CheckRepairSpace, ReadBackup, ReadFallback, OfferBackup, RecallGrant,
    ReadPrimary, FencePrimary, SealMigration, CancelRequest, LookUp, CreateEntry, RemoveEntry,
    RenameEntry, IsChangeAwaited, CheckWriteSpace, ListEntries, ListShards, GetDirectory,
    AddEntryShard, GetInode, SetAttributes, AddWriter, AddTruncatingWriter, PublishWrites,
    ReserveAppend, ExtendFile, AwaitWrites, ReportProgress, WriteData, ReadData, Recall,
    EndDeferral, ReportHolds, RestoreHolds, SetLock, GetDataEnd, FindDataChunks, TrimData, DropLink,
    CheckEmpty, FreeDirectory, BeginMove, GetParents, LinkEntry, IsRenameCommitted, SetParent,
    ForgetRename, CreateUnnamedFile, CreateWholeFile, LinkFile, CreateLink, AddLink, HasLink,
    PublishEntryChanges, FlushEntryChanges, AddUser, RemoveUser, ReleaseReaderGrants,
    ReportReleasedHandles, SetAppendTail, RecallAppendTurn, OfferRepair, UpdateMounts, UpdateMount,
    GetSettledInodes, PinInodes, UnpinInodes>;
constexpr size_t kMessageTypeCount = boost::mp11::mp_size<MessageTypes>::value;

/// Whatever the parser accepts, split at `interval`, must serialize to the same bytes.
void fuzz_frame_parser(std::string_view stream, size_t interval) {
  FrameParser parser;
  std::string accepted;
  for (size_t offset = 0; offset < stream.size(); offset += interval) {
    for (const Frame& frame : parse_frames(parser, stream.substr(offset, interval))) {
      accepted += serialize_frame(frame);
    }
  }
  MAYFLY_CHECK(stream.starts_with(accepted));
}

/// Whatever the decoder accepts must survive a round trip.
template <typename T>
void fuzz_decoder(const Encoded& input) {
  if (const Result<T> value = decode<T>(input)) {
    const Encoded encoded = encode(*value);
    MAYFLY_CHECK(encoded.payload.size() == input.payload.size());
    MAYFLY_CHECK(encode(*decode<T>(encoded)).bytes == encoded.bytes);
  }
  if constexpr (requires { typename T::Reply; }) fuzz_decoder<typename T::Reply>(input);
}

void fuzz_input(uint8_t selector, uint8_t parameter, std::string_view bytes) {
  static_assert(kMessageTypeCount < UINT8_MAX);
  if (selector >= kMessageTypeCount) return fuzz_frame_parser(bytes, parameter + 1);
  static const std::array buffers = {Buffer::allocate(100), Buffer::allocate(kBlockSize),
                                     Buffer::allocate(1)};
  const Encoded input{std::string(bytes),
                      {buffers.begin(), buffers.begin() + parameter % (buffers.size() + 1)}};
  boost::mp11::mp_with_index<kMessageTypeCount>(selector, [&](auto index) {
    fuzz_decoder<boost::mp11::mp_at<MessageTypes, decltype(index)>>(input);
  });
}

}  // namespace
}  // namespace mayfly

// NOLINTNEXTLINE(readability-identifier-naming): libFuzzer defines the name.
extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  if (size < 2) return 0;
  mayfly::fuzz_input(data[0], data[1], {reinterpret_cast<const char*>(data) + 2, size - 2});
  return 0;
}
