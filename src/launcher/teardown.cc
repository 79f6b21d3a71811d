#include "launcher/teardown.h"

#include <algorithm>
#include <csignal>
#include <numeric>
#include <set>
#include <thread>

#include "daemon/system.h"
#include "staging/transfer/paths.h"

namespace mayfly {
namespace {

/// The reply waits until the kernel has freed the node's memory and disk file.
constexpr ControlTimeouts kTeardownTimeouts{.connect = 2s, .reply = 60s};
/// With 5% packet loss, about one attempt in a hundred times out on a healthy node.
constexpr int kTeardownAttemptCount = 3;
constexpr Duration kExitTimeout = 10s;
/// A thread in a hung file system keeps the slot of its process.
constexpr Duration kSlotReleaseTimeout = 3s;
constexpr Duration kListenerProbeTime = 1s;

bool has_exited(pid_t pid) {
  std::error_code error;  // The link is also unreadable while the process awaits its reaping.
  return std::filesystem::read_symlink(fmt::format("/proc/{}/exe", pid), error).empty();
}

/// Returns whether `pid` has a pending SIGKILL and sleeps uninterruptibly, as in a hung file
/// system.
bool is_unkillable(pid_t pid) {
  const Result<std::string> text = read_whole_file(fmt::format("/proc/{}/status", pid));
  return text && text->find("\nState:\tD") != std::string::npos &&
         read_pending_signals(pid).test(SIGKILL);
}

std::vector<pid_t> signal_slot_holders(const StateDirectory& state, int signal_number) {
  std::vector<pid_t> holders = state.find_slot_holders();
  for (const pid_t pid : holders) ::kill(pid, signal_number);
  return holders;
}

/// Returns those of `ranks` that are on other hosts and did not answer.
std::vector<size_t> request_teardown(const StoreAccess& store, const std::vector<size_t>& ranks,
                                     TearDownNode request) {
  std::vector<Address> addresses(ranks.size());
  std::ranges::transform(ranks, addresses.begin(),
                         [&](size_t rank) { return store.nodes[rank].supervisor; });
  const auto replies = call_servers(addresses, store.secret, request, kTeardownTimeouts);
  std::vector<size_t> silent_ranks;
  for (size_t index = 0; index < ranks.size(); ++index) {
    if (replies[index] || is_process_gone(replies[index].get_error())) continue;
    const size_t rank = ranks[index];
    if (store.nodes[rank].host_name != get_local_host_name()) silent_ranks.push_back(rank);
  }
  return silent_ranks;
}

std::vector<size_t> tear_down_nodes(StoreAccess& store, TearDownNode request) {
  std::ignore = store.refresh_nodes();  // Supervisors without data processes need teardown too.
  std::vector<size_t> ranks(store.nodes.size());
  std::iota(ranks.begin(), ranks.end(), 0);
  for (int attempt = 0; attempt < kTeardownAttemptCount && !ranks.empty(); ++attempt) {
    ranks = request_teardown(store, ranks, request);
  }
  return ranks;
}

/// Returns those of `ranks` whose supervisors' ports accept a connection, as a paused one's does.
std::vector<size_t> find_listening_ranks(const NodeTable& nodes, const std::vector<size_t>& ranks) {
  if (ranks.empty()) return {};
  std::vector<Result<FileDescriptor>> sockets(ranks.size());
  std::ranges::transform(ranks, sockets.begin(),
                         [&](size_t rank) { return start_connecting(nodes[rank].supervisor); });
  std::this_thread::sleep_for(kListenerProbeTime);
  std::vector<size_t> listening_ranks;
  for (size_t index = 0; index < ranks.size(); ++index) {
    pollfd entry{sockets[index] ? sockets[index]->get() : -1, POLLOUT | POLLRDHUP};
    if (::poll(&entry, 1, 0) == 1 && entry.revents == POLLOUT)
      listening_ranks.push_back(ranks[index]);
  }
  return listening_ranks;
}

}  // namespace

UnconfirmedRanks tear_down_store(const StateDirectory& state,
                                 const std::filesystem::path& state_directory, TearDownNode request,
                                 bool were_launchers_killed) {
  std::vector<pid_t> processes = signal_slot_holders(state, SIGCONT);
  // The cleanup process outlives them.
  if (were_launchers_killed) std::erase_if(processes, is_unkillable);
  const std::set<pid_t> slot_holders(processes.begin(), processes.end());
  UnconfirmedRanks ranks;
  if (Result<StoreAccess> store = load_store(state_directory)) {
    ranks.silent_ranks = tear_down_nodes(*store, request);
    ranks.paused_ranks = find_listening_ranks(store->nodes, ranks.silent_ranks);
    state.forget_store();
  }
  const auto have_all_exited = [&] {
    std::erase_if(processes, has_exited);
    return processes.empty();
  };
  for (const int signal_number : {SIGTERM, SIGKILL}) {
    signal_slot_holders(state, signal_number);
    if (poll_until(have_all_exited, kExitTimeout)) break;
  }
  // An exiting process loses its executable before its slot, and the files stay while it has that.
  const auto are_slots_released = [&] {
    return std::ranges::none_of(state.find_slot_holders(),
                                [&](pid_t pid) { return slot_holders.contains(pid); });
  };
  poll_until(are_slots_released, kSlotReleaseTimeout);
  return ranks;
}

Status shut_down_store(const std::filesystem::path& state_directory, TearDownNode request) {
  ASSIGN_OR_RETURN(const auto state, StateDirectory::open(state_directory));
  const auto [silent_ranks, paused_ranks] = tear_down_store(*state, state_directory, request);
  if (silent_ranks.empty()) return {};
  std::fputs(
      fmt::format("mayfly: {} did not confirm the teardown\n", format_ranks(silent_ranks)).c_str(),
      stderr);
  if (paused_ranks.empty()) return {};
  return make_error(EBUSY, "the daemon, mount and data of {} remain; run 'mayfly down' there",
                    format_ranks(paused_ranks));
}

}  // namespace mayfly
