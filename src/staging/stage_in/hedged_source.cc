#include "staging/stage_in/hedged_source.h"

#include <bit>

#include "base/planted_bug.h"

namespace mayfly::staging {
namespace {

constexpr Duration kPollInterval = 500ms;
constexpr uint64_t kMinIdlePollCount = 2s / kPollInterval;
constexpr uint32_t kMaxDoublingCount = 20;
constexpr size_t kNamesPerMessage = 256;

struct ReadSourceEntry {
  static constexpr std::string_view kName = "staging.ReadSourceEntry";
  static constexpr Channel kChannel = Channel::kMetadata;
  using Reply = SourceEntry;

  std::string path;
  std::string filter;
  bool is_demanded = false;
};

struct ReadSourceRange {
  static constexpr std::string_view kName = "staging.ReadSourceRange";
  static constexpr Channel kChannel = Channel::kData;
  struct Reply {
    BlockList blocks;
    uint64_t hole_end = 0;
  };

  SourceFile file;
  uint64_t begin = 0;
  uint64_t end = 0;

  bool is_valid() const { return begin < end && end - begin <= kMaxIoSize; }
};

/// Returns after the receiver has delivered all names with `AddSourceNames`.
struct ListSourceDirectory {
  static constexpr std::string_view kName = "staging.ListSourceDirectory";
  static constexpr Channel kChannel = Channel::kMetadata;
  using Reply = Empty;

  SourceFile directory;
  uint64_t listing_id = 0;
};

struct AddSourceNames {
  static constexpr std::string_view kName = "staging.AddSourceNames";
  static constexpr Channel kChannel = Channel::kMetadata;
  using Reply = Empty;

  uint64_t listing_id = 0;
  std::vector<std::string> names;
};

/// One execution of a call of the source, on one node. It may outlive that call, so it reaches the
/// caller's handler only until it is cancelled.
struct SourceAttempt {
  std::optional<NodeId> peer;  ///< Empty for this node.
  const ImportSource::NameHandler* on_name = nullptr;
  const ImportSource::BlockHandler* on_blocks = nullptr;
  bool is_cancelled = false;
  size_t running_handler_count = 0;
  uint64_t idle_poll_count = 0;
  bool is_waiting_for_slot = false;
  Credit remote_slot;
  Status handler_status;
  std::weak_ptr<SourceAttempt> competitor;  ///< The concurrent attempt of the same call.
  std::shared_ptr<Condition> changed;       ///< Shared by all attempts of the call.

  void cancel_delivery() {
    is_cancelled = true;
    remote_slot = {};
    changed->notify_all();
  }
};

using AttemptRef = std::shared_ptr<SourceAttempt>;

template <typename Argument>
Task<Status> call_handler(AttemptRef attempt, const std::function<Task<Status>(Argument)>* handler,
                          Argument argument) {
  if (attempt->is_cancelled) co_return Error{ECANCELED};
  // The competitor has delivered nothing since both exist, so none of its handlers is running.
  if (const AttemptRef competitor = std::exchange(attempt->competitor, {}).lock())
    competitor->cancel_delivery();
  ++attempt->running_handler_count;
  const Status status = co_await (*handler)(std::move(argument));
  if (!status) attempt->handler_status = status;
  attempt->idle_poll_count = 0;
  if (--attempt->running_handler_count == 0 && attempt->is_cancelled)
    attempt->changed->notify_all();
  co_return status;
}

template <typename Value>
struct AttemptWithResult : SourceAttempt {
  std::optional<Value> result;

  /// A peer's failure is no outcome: it may lack the mount.
  bool has_outcome() const {
    if (is_cancelled || !result) return false;
    const int code = result->get_code();
    return !peer || !handler_status || code == 0 || code == ENOENT || code == ENOTSUP ||
           is_bug_planted("import_fails_with_peer");
  }
};

template <typename Value>
using AttemptList = std::vector<std::shared_ptr<AttemptWithResult<Value>>>;

template <typename Value>
Task<> store_result(Task<Value> call, std::shared_ptr<AttemptWithResult<Value>> attempt,
                    CreditPool* remote_calls) {
  if (attempt->peer) {
    attempt->is_waiting_for_slot = true;
    Credit slot = co_await remote_calls->acquire(1);
    attempt->is_waiting_for_slot = false;
    if (attempt->is_cancelled) co_return;
    attempt->remote_slot = std::move(slot);
  }
  attempt->result = co_await call;
  attempt->changed->notify_all();
}

class HedgedSource final : public ImportSource {
 public:
  HedgedSource(const StagingEnvironment& environment, TakeoverPlanner& takeover,
               std::unique_ptr<SharedSource> local_source)
      : environment_(environment),
        takeover_(takeover),
        local_source_(std::move(local_source)),
        piece_size_(
            std::clamp(std::bit_floor(environment.memory_bytes / 16), kBlockSize, kMaxIoSize)),
        remote_calls_(std::clamp<uint64_t>(environment.memory_bytes / 4 / piece_size_, 1, 16)),
        reply_bytes_(remote_calls_.get_capacity() * piece_size_) {
    Endpoint& endpoint = environment.endpoint;
    endpoint.handle_calls<ReadSourceEntry>([this](CallContext&, ReadSourceEntry request) {
      return local_source_->read_entry(std::move(request.path), std::move(request.filter),
                                       request.is_demanded);
    });
    endpoint.handle_calls<ReadSourceRange>([this](CallContext& context, ReadSourceRange request) {
      return serve_read(context, std::move(request));
    });
    endpoint.handle_calls<ListSourceDirectory>(
        [this](CallContext& context, ListSourceDirectory request) {
          return serve_listing(context.sender, std::move(request));
        });
    endpoint.handle_calls<AddSourceNames>(
        [this](CallContext&, AddSourceNames request) { return serve_names(std::move(request)); });
  }

  Task<Status> list_directory(SourceFile directory, NameHandler on_name) override {
    co_return co_await run_attempts<Status>([&](const AttemptRef& attempt) {
      attempt->on_name = &on_name;
      if (attempt->peer) return list_remotely(attempt, directory);
      return local_source_->list_directory(
          directory, std::bind_front(call_handler<std::string>, attempt, &on_name));
    });
  }

  Task<Result<SourceEntry>> read_entry(std::string path, std::string filter,
                                       bool is_demanded) override {
    co_return co_await run_attempts<Result<SourceEntry>>([&](const AttemptRef& attempt) {
      if (!attempt->peer) return local_source_->read_entry(path, filter, is_demanded);
      const ReadSourceEntry request{path, filter, is_demanded};
      return environment_.endpoint.call(*attempt->peer, request);
    });
  }

  Task<Result<uint64_t>> read_range(SourceFile file, uint64_t begin, uint64_t end,
                                    std::stop_token promotion, BlockHandler on_blocks) override {
    // An attempt continues after the stored data. Its check of the version covers that data too.
    const BlockHandler store_blocks = [&](BlockList blocks) -> Task<Status> {
      const uint64_t stored_end = blocks.back().get_end();
      CO_RETURN_IF_ERROR(co_await on_blocks(std::move(blocks)));
      if (stored_end < end) begin = stored_end;
      co_return {};
    };
    co_return co_await run_attempts<Result<uint64_t>>([&](const AttemptRef& attempt) {
      attempt->on_blocks = &store_blocks;
      if (attempt->peer) return read_remotely(attempt, file, {begin, end});
      return local_source_->read_range(
          file, begin, end, promotion,
          std::bind_front(call_handler<BlockList>, attempt, &store_blocks));
    });
  }

  Task<Status> read_unstored_range(SourceFile file, uint64_t begin, uint64_t end,
                                   BlockHandler on_blocks) override {
    return local_source_->read_unstored_range(std::move(file), begin, end, std::move(on_blocks));
  }

 private:
  /// Calls `start(attempt)` until an attempt has an outcome. An idle attempt keeps running beside a
  /// hedge, and the first of the two that delivers cancels the other. Each attempt may be idle for
  /// twice as long as its predecessor before a new hedge starts.
  template <typename Value, typename Start>
  Task<Value> run_attempts(Start start) {
    const std::shared_ptr<void> tick_token = takeover_.start_ticking();
    const auto changed = std::make_shared<Condition>();
    AttemptList<Value> attempts;  // At most 2, oldest first.
    uint32_t attempt_count = 0;
    const auto add_attempt = [&](std::optional<NodeId> peer) {
      const auto attempt = std::make_shared<AttemptWithResult<Value>>();
      attempt->peer = peer;
      attempt->changed = changed;
      if (attempts.size() == 2 ||
          (!attempts.empty() && is_bug_planted("hedge_cancels_predecessor"))) {
        attempts.back()->cancel_delivery();
        attempts.pop_back();
      }
      if (!attempts.empty()) {
        attempt->competitor = attempts.front();
        attempts.front()->competitor = attempt;
      }
      attempts.push_back(attempt);
      ++attempt_count;
      environment_.executor.spawn(store_result<Value>(start(attempt), attempt, &remote_calls_));
    };
    const auto is_idle = [&] {
      return attempts.back()->idle_poll_count >=
                 kMinIdlePollCount << std::min(attempt_count - 1, kMaxDoublingCount) &&
             std::ranges::none_of(attempts, [](const auto& attempt) {
               return attempt->result || attempt->is_cancelled ||
                      attempt->running_handler_count != 0;
             });
    };
    is_overtaken_ = is_overtaken_ && takeover_.has_overdue_call();
    std::optional<NodeId> first_peer;
    if (takeover_.is_stalled() || is_overtaken_) first_peer = co_await find_peer();
    add_attempt(first_peer);
    while (true) {
      std::optional<Value> outcome = co_await remove_ended_attempts<Value>(attempts);
      if (outcome) co_return std::move(*outcome);
      if (attempts.empty()) {
        add_attempt(std::nullopt);
      } else if (is_idle()) {
        std::optional<NodeId> peer;
        if (takeover_.has_overdue_call()) peer = co_await find_peer();
        if (is_idle() && (peer || std::ranges::all_of(attempts, [](const auto& attempt) {
                            return attempt->peer.has_value();
                          }))) {
          add_attempt(peer);
        }
      }
      if (std::ranges::any_of(attempts, [](const auto& attempt) {
            return attempt->result || attempt->is_cancelled;
          })) {
        continue;
      }
      co_await changed->wait(environment_.executor.get_time() + kPollInterval);
      SourceAttempt& newest = *attempts.back();
      if (newest.running_handler_count == 0 && !newest.is_waiting_for_slot)
        ++newest.idle_poll_count;
    }
  }

  /// Removes the attempts that have returned or are cancelled. Returns the outcome, if one has it.
  template <typename Value>
  Task<std::optional<Value>> remove_ended_attempts(AttemptList<Value>& attempts) {
    for (size_t index = 0; index < attempts.size();) {
      const auto attempt = attempts[index];
      if (!attempt->result && !attempt->is_cancelled) {
        ++index;
        continue;
      }
      const bool has_outcome = attempt->has_outcome();
      const auto oldest = attempts.front();
      if (has_outcome) {
        for (const auto& other : attempts) other->cancel_delivery();
      }
      if (!oldest->peer && !oldest->result && oldest->is_cancelled) is_overtaken_ = true;
      attempt->cancel_delivery();
      while (std::ranges::any_of(attempts, [](const auto& other) {
        return other->is_cancelled && other->running_handler_count != 0;
      })) {
        co_await attempt->changed->wait();
      }
      if (!attempt->handler_status) {
        for (const auto& other : attempts) other->cancel_delivery();
        co_return Value(attempt->handler_status.get_error());
      }
      if (has_outcome) co_return std::move(attempt->result);
      std::erase(attempts, attempt);
      index = 0;
    }
    co_return std::nullopt;
  }

  /// Thousands of calls may wait, so they share one query for each poll.
  Task<std::optional<NodeId>> find_peer() {
    const TimePoint now = environment_.executor.get_time();
    if (now >= next_query_time_) {
      next_query_time_ = now + kPollInterval / 2;
      idle_node_ = co_await takeover_.find_idle_node();
    }
    co_return idle_node_;
  }

  Task<Result<uint64_t>> read_remotely(AttemptRef attempt, SourceFile file, ByteRange range) {
    ReadSourceRange request{std::move(file), range.begin, range.begin};
    uint64_t hole_end = range.end;
    while (request.end < range.end && !attempt->is_cancelled) {
      request.begin = request.end;
      request.end = std::min(request.begin + piece_size_, range.end);
      const CallOptions options{.flow = kBulkFlow};
      CO_ASSIGN_OR_RETURN(ReadSourceRange::Reply reply,
                          co_await environment_.endpoint.call(*attempt->peer, request, options));
      if (!are_blocks_within(reply.blocks, request.begin, request.end) ||
          !verify_blocks(reply.blocks))
        co_return make_error(EIO, "rank {} has sent damaged blocks of {:?}", *attempt->peer,
                             request.file.path);
      attempt->idle_poll_count = 0;
      hole_end = reply.hole_end;
      if (!reply.blocks.empty())
        CO_RETURN_IF_ERROR(
            co_await call_handler(attempt, attempt->on_blocks, std::move(reply.blocks)));
    }
    if (request.end < range.end) co_return Error{ECANCELED};
    co_return hole_end;
  }

  Task<Result<ReadSourceRange::Reply>> serve_read(CallContext& context, ReadSourceRange request) {
    const std::shared_ptr<void> tick_token = takeover_.start_ticking();
    context.reply_credit = co_await reply_bytes_.acquire(request.end - request.begin);
    ReadSourceRange::Reply reply;
    const BlockHandler add_blocks = [&reply](BlockList blocks) -> Task<Status> {
      std::ranges::move(blocks, std::back_inserter(reply.blocks));
      co_return {};
    };
    CO_ASSIGN_OR_RETURN(reply.hole_end, co_await local_source_->read_for_peer(
                                            request.file, request.begin, request.end, add_blocks));
    co_return reply;
  }

  Task<Status> list_remotely(AttemptRef attempt, SourceFile directory) {
    const ListSourceDirectory request{std::move(directory), environment_.executor.get_random()};
    remote_listings_[request.listing_id] = attempt;
    const Status status = co_await environment_.endpoint.call(*attempt->peer, request);
    remote_listings_.erase(request.listing_id);
    co_return status;
  }

  Task<Status> serve_listing(NodeId sender, ListSourceDirectory request) {
    AddSourceNames page{request.listing_id};
    const NameHandler add_name = [&](std::string name) -> Task<Status> {
      page.names.push_back(std::move(name));
      if (page.names.size() < kNamesPerMessage) co_return {};
      const Status status = co_await environment_.endpoint.call(sender, page);
      page.names.clear();
      co_return status;
    };
    CO_RETURN_IF_ERROR(co_await local_source_->list_directory(request.directory, add_name));
    co_return co_await environment_.endpoint.call(sender, page);
  }

  Task<Status> serve_names(AddSourceNames request) {
    const auto found = remote_listings_.find(request.listing_id);
    if (found == remote_listings_.end()) co_return Error{ECANCELED};
    const AttemptRef attempt = found->second;
    for (std::string& name : request.names)
      CO_RETURN_IF_ERROR(co_await call_handler(attempt, attempt->on_name, std::move(name)));
    co_return {};
  }

  const StagingEnvironment& environment_;
  TakeoverPlanner& takeover_;
  const std::unique_ptr<SharedSource> local_source_;
  const uint64_t piece_size_;
  CreditPool remote_calls_;
  CreditPool reply_bytes_;
  std::map<uint64_t, AttemptRef> remote_listings_;  ///< By `ListSourceDirectory::listing_id`.
  std::optional<NodeId> idle_node_;
  TimePoint next_query_time_;
  bool is_overtaken_ = false;  ///< A peer has delivered before a local call, and one is overdue.
};

}  // namespace

std::unique_ptr<ImportSource> create_hedged_source(const StagingEnvironment& environment,
                                                   TakeoverPlanner& takeover,
                                                   std::unique_ptr<SharedSource> local_source) {
  return std::make_unique<HedgedSource>(environment, takeover, std::move(local_source));
}

}  // namespace mayfly::staging
