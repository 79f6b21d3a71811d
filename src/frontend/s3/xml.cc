#include "frontend/s3/xml.h"

#include <expat.h>

#include <memory>

#include "frontend/s3/text.h"

namespace mayfly::s3 {
namespace {

constexpr size_t kMaxFieldCount = 8;

/// Receives the events of Expat.
struct RecordCollector {
  XML_Parser parser;
  const XmlSchema& schema;
  XmlRecords result;
  size_t depth = 0;
  std::string* field = nullptr;  ///< The value of the open text field.
  std::string violation;

  void reject_document(std::string reason) {
    violation = std::move(reason);
    XML_StopParser(parser, XML_FALSE);
  }

  void begin_element(std::string_view name) {
    if (++depth == 1) {
      if (name != schema.root_name) reject_document(fmt::format("the root is <{}>", name));
      return;
    }
    if (depth == 2 && name == schema.record_name) {
      result.records.emplace_back();
      if (result.records.size() <= schema.max_record_count) return;
      return reject_document(fmt::format("more than {} <{}>", schema.max_record_count, name));
    }
    if (field != nullptr) return reject_document(fmt::format("<{}> is inside text", name));
    FieldMap& fields = depth == 2 ? result.fields : result.records.back();
    const auto [entry, is_new] = fields.try_emplace(std::string(name));
    field = &entry->second;
    if (!is_new || fields.size() > kMaxFieldCount) {
      reject_document(fmt::format("unexpected <{}>", name));
    }
  }

  void end_element() {
    --depth;
    field = nullptr;
  }
};

RecordCollector& get_collector(void* user_data) {
  return *static_cast<RecordCollector*>(user_data);
}

void set_handlers(XML_Parser parser) {
  XML_SetElementHandler(
      parser,
      [](void* data, const char* name, const char**) { get_collector(data).begin_element(name); },
      [](void* data, const char*) { get_collector(data).end_element(); });
  XML_SetCharacterDataHandler(parser, [](void* data, const char* text, int length) {
    if (std::string* field = get_collector(data).field) field->append(text, length);
  });
  XML_SetStartDoctypeDeclHandler(
      parser, [](void* data, const char*, const char*, const char*, int) {
        get_collector(data).reject_document("it has a document type declaration");
      });
}

}  // namespace

XmlBuilder& XmlBuilder::add_text(std::string_view name, std::string_view text) {
  XmlBuilder content;
  for (const char character : remove_invalid_utf8(text)) {
    if (is_control_character(character) || character == '<' || character == '>' ||
        character == '&') {
      content.text_ += fmt::format("&#{};", int{character});
    } else {
      content.text_ += character;
    }
  }
  return add_element(name, content);
}

XmlBuilder& XmlBuilder::add_element(std::string_view name, const XmlBuilder& content) {
  text_.append("<").append(name).append(">").append(content.text_);
  text_.append("</").append(name).append(">");
  return *this;
}

std::string XmlBuilder::format_root(std::string_view name) const {
  // Clients recognize an error in a response with status 200 only if it has no namespace.
  const std::string_view attribute =
      name == "Error" ? "" : R"( xmlns="http://s3.amazonaws.com/doc/2006-03-01/")";
  return fmt::format("<{0}{1}>{2}</{0}>", name, attribute, text_);
}

Result<XmlRecords> parse_xml_records(std::string_view document, const XmlSchema& schema) {
  const std::unique_ptr<XML_ParserStruct, decltype(&XML_ParserFree)> parser(
      XML_ParserCreate(nullptr), XML_ParserFree);
  MAYFLY_CHECK(parser != nullptr);
  RecordCollector collector{parser.get(), schema};
  XML_SetUserData(parser.get(), &collector);
  set_handlers(parser.get());
  if (XML_Parse(parser.get(), document.data(), static_cast<int>(document.size()), XML_TRUE) ==
      XML_STATUS_OK) {
    if (!collector.result.records.empty()) return std::move(collector.result);
    collector.violation = fmt::format("no <{}>", schema.record_name);
  } else if (collector.violation.empty()) {
    collector.violation = XML_ErrorString(XML_GetErrorCode(parser.get()));
  }
  return make_error(kMalformedXML, "the body is not a <{}> document: {}", schema.root_name,
                    collector.violation);
}

}  // namespace mayfly::s3
