// Gives each input to all parsers of client input.

#include "frontend/s3/conditions.h"
#include "frontend/s3/text.h"
#include "frontend/s3/xml.h"
#include "memory_stream.h"

namespace mayfly::s3 {
namespace {

constexpr XmlSchema kSchema{"Delete", "Object", 3};

/// The body must not depend on how the request is split into segments.
void fuzz_request(std::string_view input) {
  const Result<std::string> whole = decode_request(input, input.size() + 1, true);
  const Result<std::string> split = decode_request(input, 1 + input.size() % 13, true);
  MAYFLY_CHECK(whole.is_ok() == split.is_ok());
  MAYFLY_CHECK(!whole || (*whole == *split && whole->size() < input.size()));
}

void fuzz_range(std::string_view input) {
  for (const uint64_t size : {uint64_t{0}, uint64_t{100}, kMaxFileSize}) {
    const auto range = parse_range(input, size);
    if (range && *range) MAYFLY_CHECK((*range)->begin < (*range)->end && (*range)->end <= size);
  }
}

/// Whatever text the parser accepts must survive being written and parsed again.
void fuzz_xml(std::string_view input) {
  const Result<XmlRecords> parsed = parse_xml_records(input, kSchema);
  if (!parsed) return;
  MAYFLY_CHECK(parsed->records.size() <= kSchema.max_record_count);
  const std::string_view key = parsed->records.front().get_value("Key");
  const std::string document =
      XmlBuilder().add_element("Object", XmlBuilder().add_text("Key", key)).format_root("Delete");
  MAYFLY_CHECK(parse_xml_records(document, kSchema)->records.front().get_value("Key") == key);
}

}  // namespace
}  // namespace mayfly::s3

// NOLINTNEXTLINE(readability-identifier-naming): libFuzzer defines the name.
extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  const std::string_view input(reinterpret_cast<const char*>(data), size);
  mayfly::s3::fuzz_request(input);
  mayfly::s3::fuzz_range(input);
  mayfly::s3::fuzz_xml(input);
  return 0;
}
