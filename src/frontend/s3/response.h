#pragma once

#include "frontend/s3/http_connection.h"
#include "frontend/s3/object_reader.h"
#include "frontend/s3/xml.h"

namespace mayfly::s3 {

struct Response {
  unsigned status = kStatusOk;
  HeaderList headers;
  std::string document;                 ///< The root element of an XML body.
  ByteRange range;                      ///< The part of an object that is the body.
  std::optional<ObjectReader> content;  ///< Reads `range`, unless the body is omitted.
};

Response make_xml_response(std::string_view root_name, const XmlBuilder& content);

/// Returns the elements Code and Message.
XmlBuilder format_error(const Error& error);
Response make_error_response(const Error& error);

/// Sends an error response instead if the first piece of the content cannot be read. After any
/// failure the connection must be closed, which shows the client that the body is incomplete.
Task<Status> send_response(HttpConnection& connection, Response response, bool omits_body = false);

/// Awaits `operation`, which must not use the connection, and sends its XML response. If it takes
/// long, the status 200 and white space go first, to keep the client from timing out; the document
/// may be an error.
Task<Status> send_slow_response(HttpConnection& connection, Task<Response> operation);

}  // namespace mayfly::s3
