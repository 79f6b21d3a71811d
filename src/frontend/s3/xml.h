#pragma once

#include "frontend/s3/request.h"

namespace mayfly::s3 {

inline constexpr std::string_view kXmlDeclaration = R"(<?xml version="1.0" encoding="UTF-8"?>)";

/// Builds the content of an XML element.
class XmlBuilder {
 public:
  /// Escapes `text`, and drops its bytes that are not UTF-8.
  XmlBuilder& add_text(std::string_view name, std::string_view text);
  /// Adds a number or a Boolean.
  XmlBuilder& add_value(std::string_view name, std::integral auto value) {
    return add_text(name, fmt::format("{}", value));
  }
  XmlBuilder& add_element(std::string_view name, const XmlBuilder& content);

  /// Returns the root element `name` with this content.
  std::string format_root(std::string_view name) const;

 private:
  std::string text_;
};

/// The shape of S3's request documents: a root with text fields and with records of text fields.
struct XmlRecords {
  FieldMap fields;
  std::vector<FieldMap> records;
};

struct XmlSchema {
  std::string_view root_name;
  std::string_view record_name;
  size_t max_record_count = 0;
};

/// Fails with MalformedXML unless `document` is well-formed, has no document type declaration, and
/// has at least one record.
Result<XmlRecords> parse_xml_records(std::string_view document, const XmlSchema& schema);

}  // namespace mayfly::s3
