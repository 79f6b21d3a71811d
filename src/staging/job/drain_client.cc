#include "staging/job/drain_client.h"

namespace mayfly {
namespace {

using staging::DrainPhase;

constexpr Duration kReplyTimeout = 2s;
constexpr Duration kRetryDelay = 20ms;
/// How long the daemons may be without a leader of the drain.
constexpr Duration kUnavailableTimeout = 60s;

}  // namespace

Result<staging::DrainState> DrainClient::advance_drain(DrainPhase phase, uint64_t path_offset) {
  const staging::AdvanceDrain request{
      .phase = phase, .last_message_id = last_message_id_, .path_offset = path_offset};
  auto reply = channel_.call_daemon(request, kReplyTimeout);
  if (channel_.has_no_daemon()) return Error{ENOTCONN, "no daemon is running"};
  ASSIGN_OR_RETURN(staging::DrainState state, std::move(reply));
  for (const staging::DrainMessage& message : std::exchange(state.messages, {})) {
    std::fputs(fmt::format("{}\n", message.text).c_str(), options_.output);
    last_message_id_ = message.id;
  }
  std::fflush(options_.output);
  return state;
}

Status DrainClient::wait_for_phase(DrainPhase phase) {
  const ClientRuntime& runtime = options_.runtime;
  for (TimePoint reply_time = runtime.get_time(); !options_.is_interrupted();) {
    const Result<staging::DrainState> state = advance_drain(phase);
    if (state && phase == DrainPhase::kRunning) return {};
    if (state && state->is_complete)
      return state->error.empty() ? Status() : Error{EIO, state->error};
    if (state) reply_time = runtime.get_time();
    if (state.get_code() == ENOTCONN || runtime.get_time() - reply_time > kUnavailableTimeout) {
      return make_error(EIO, "no daemon saves the job's results: {}",
                        state.get_error().to_string());
    }
    runtime.sleep_for(kRetryDelay);
  }
  return Error{ECANCELED, "staging was interrupted"};
}

Status DrainClient::start_drain(bool has_checkpoints) {
  if (has_checkpoints) RETURN_IF_ERROR(wait_for_phase(DrainPhase::kRestored));
  return wait_for_phase(DrainPhase::kRunning);
}

}  // namespace mayfly
