#include "bench/messages.h"

#include <boost/mp11/algorithm.hpp>
#include <nlohmann/json.hpp>

namespace mayfly::bench {

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Rank, index, count, node_stride)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Statistics, operation_count, byte_count, max_latency_ns,
                                   latency_buckets)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Registration, workload, group_index, process_index,
                                   process_count, directory_index, directory)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Assignment, phase_index, rank, first_step, retry_step_limit,
                                   reports_midpoint)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(MidpointNotice, phase_index)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Completion, rank_index, statistics, error, failed_step,
                                   is_mount_failure)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Shutdown, is_success)

std::string encode_message(const Message& message) {
  nlohmann::json json = {{"type", message.index()}};
  std::visit([&](const auto& body) { json["body"] = body; }, message);
  // Paths need not be UTF-8. They are only displayed, so replacement characters do no harm.
  return json.dump(-1, ' ', false, nlohmann::json::error_handler_t::replace) + '\n';
}

Result<Message> decode_message(std::string_view line) {
  constexpr size_t kTypeCount = std::variant_size_v<Message>;
  try {
    const auto json = nlohmann::json::parse(line);
    const auto type = json.at("type").get<size_t>();
    if (type >= kTypeCount) return make_error(EPROTO, "unknown message type {}", type);
    return boost::mp11::mp_with_index<kTypeCount>(type, [&](auto index) -> Message {
      return json.at("body").get<std::variant_alternative_t<index, Message>>();
    });
  } catch (const nlohmann::json::exception& exception) {
    return make_error(EPROTO, "malformed message: {}", exception.what());
  }
}

}  // namespace mayfly::bench
