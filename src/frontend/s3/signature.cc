#include "frontend/s3/signature.h"

#include <sodium.h>

#include <algorithm>

#include <absl/strings/ascii.h>

#include "frontend/s3/digest.h"
#include "frontend/s3/text.h"

namespace mayfly::s3 {
namespace {

constexpr std::string_view kSignatureAlgorithm = "AWS4-HMAC-SHA256";
constexpr int64_t kMaxClockSkewSeconds = 900;
constexpr uint64_t kMaxExpirySeconds = 604'800;

/// What a request states about its signature.
struct SignatureFields {
  std::string_view credential;
  std::string_view signed_headers;
  std::string_view signature;
  std::string_view time;
  std::string_view payload_hash;
  std::optional<uint64_t> expiry_seconds;  ///< Set for a presigned URL.
};

std::string compute_hmac(std::string_view key, std::string_view message) {
  std::string mac(crypto_auth_hmacsha256_BYTES, '\0');
  crypto_auth_hmacsha256_state state;
  crypto_auth_hmacsha256_init(&state, reinterpret_cast<const uint8_t*>(key.data()), key.size());
  crypto_auth_hmacsha256_update(&state, reinterpret_cast<const uint8_t*>(message.data()),
                                message.size());
  crypto_auth_hmacsha256_final(&state, reinterpret_cast<uint8_t*>(mac.data()));
  return mac;
}

std::string compute_sha256_hex(std::string_view text) {
  return encode_hex(compute_digest(Algorithm::kSha256, text));
}

Status check_signature(std::string_view signing_key, std::string_view string_to_sign,
                       std::string_view signature) {
  const std::string expected = encode_hex(compute_hmac(signing_key, string_to_sign));
  if (signature.size() == expected.size() &&
      sodium_memcmp(signature.data(), expected.data(), expected.size()) == 0) {
    return {};
  }
  return make_error(kSignatureDoesNotMatch,
                    "signature '{}' was not made with this job's secret access key from '{}'",
                    signature, string_to_sign);
}

Error make_version_error() {
  return make_error(kInvalidRequest,
                    "the authorization mechanism is not supported; use {} (in boto3, "
                    "signature_version='s3v4')",
                    kSignatureAlgorithm);
}

Result<SignatureFields> parse_authorization_header(const FieldMap& headers) {
  const auto [algorithm, components] = split_pair(headers.get_value("authorization"), ' ');
  if (algorithm != kSignatureAlgorithm) return make_version_error();
  SignatureFields fields{.time = headers.get_value("x-amz-date"),
                         .payload_hash = headers.get_value(kPayloadHashHeader)};
  if (fields.payload_hash.empty()) {
    return make_error(kInvalidRequest, "header {} is missing", kPayloadHashHeader);
  }
  for (const std::string_view component : split_text(components, ',')) {
    const auto [name, value] = split_pair(trim_characters(component), '=');
    if (name == "Credential") fields.credential = value;
    if (name == "SignedHeaders") fields.signed_headers = value;
    if (name == "Signature") fields.signature = value;
  }
  return fields;
}

Result<SignatureFields> parse_presigned_query(const FieldMap& parameters) {
  if (!parameters.contains("X-Amz-Signature") && !parameters.contains("Signature")) {
    return Error{kAccessDenied, "the request is not signed; `mayfly s3-env` prints the keys"};
  }
  if (parameters.get_value("X-Amz-Algorithm") != kSignatureAlgorithm) return make_version_error();
  ASSIGN_OR_RETURN(const auto expiry_seconds, parameters.find_number("X-Amz-Expires"));
  if (!expiry_seconds || expiry_seconds > kMaxExpirySeconds) {
    return make_error(kInvalidArgument, "X-Amz-Expires must be from 0 to {}", kMaxExpirySeconds);
  }
  return SignatureFields{.credential = parameters.get_value("X-Amz-Credential"),
                         .signed_headers = parameters.get_value("X-Amz-SignedHeaders"),
                         .signature = parameters.get_value("X-Amz-Signature"),
                         .time = parameters.get_value("X-Amz-Date"),
                         .payload_hash = kUnsignedPayload,
                         .expiry_seconds = expiry_seconds};
}

Status check_time(const SignatureFields& fields, int64_t now_ns) {
  const std::optional<int64_t> time = parse_time(kSignatureTimeFormat, fields.time);
  if (!time) return make_error(kAccessDenied, "x-amz-date '{}' is not a time", fields.time);
  const int64_t now = to_unix_seconds(now_ns);
  const auto max_age = static_cast<int64_t>(fields.expiry_seconds.value_or(kMaxClockSkewSeconds));
  if (time >= now - max_age && time <= now + kMaxClockSkewSeconds) return {};
  return make_error(fields.expiry_seconds ? kAccessDenied : kRequestTimeTooSkewed,
                    "the signature is valid for {} s from {}, and the time is {}", max_age,
                    fields.time, format_time(kSignatureTimeFormat, now_ns));
}

Status check_scope(std::string_view scope, std::string_view time) {
  const std::string_view date = split_pair(time, 'T').first;
  const std::vector<std::string_view> parts = split_text(scope, '/');
  if (parts.size() == 4 && parts[0] == date && scope.ends_with("/s3/aws4_request")) return {};
  return make_error(kAuthorizationHeaderMalformed,
                    "credential scope '{}' is not {}/REGION/s3/aws4_request", scope, date);
}

std::string make_canonical_query(const FieldMap& parameters) {
  std::map<std::string, std::string> encoded;
  for (const auto& [name, value] : parameters) {
    if (name != "X-Amz-Signature")
      encoded[encode_uri_component(name)] = encode_uri_component(value);
  }
  std::string query;
  for (const auto& [name, value] : encoded) {
    query.append(query.empty() ? "" : "&").append(name).append("=").append(value);
  }
  return query;
}

Result<std::string> make_canonical_headers(const FieldMap& headers, std::string_view signed_list) {
  const std::vector<std::string_view> signed_names = split_text(signed_list, ';');
  if (std::ranges::adjacent_find(signed_names, std::greater_equal()) != signed_names.end()) {
    return make_error(kAuthorizationHeaderMalformed, "SignedHeaders '{}' is not sorted",
                      signed_list);
  }
  for (const auto& [name, value] : headers) {
    if ((name == "host" || name.starts_with("x-amz-")) && name != kPayloadHashHeader &&
        !std::ranges::binary_search(signed_names, name)) {
      return make_error(kAccessDenied, "header {} is not signed", name);
    }
  }
  std::string text;
  for (const std::string_view name : signed_names) {
    std::string value(headers.get_value(name));
    std::ranges::replace(value, '\t', ' ');
    absl::RemoveExtraAsciiWhitespace(&value);
    text.append(name).append(":").append(value).append("\n");
  }
  return text;
}

}  // namespace

Credentials derive_credentials(const Secret& secret) {
  const auto derive_hex = [&](std::string_view purpose, size_t length) {
    const Secret::Mac mac = secret.compute_mac(std::as_bytes(std::span(purpose)));
    return fmt::format("{:02X}", fmt::join(mac, "")).substr(0, length);
  };
  return {"MAYFLY" + derive_hex("s3 access key id", 14), derive_hex("s3 secret access key", 40)};
}

Status ChunkVerifier::verify_chunk(std::string_view data_sha256, std::string_view signature) {
  const std::string string_to_sign =
      fmt::format("{}-PAYLOAD\n{}\n{}\n{}\n{}", kSignatureAlgorithm, time_and_scope,
                  previous_signature, compute_sha256_hex(""), encode_hex(data_sha256));
  previous_signature = signature;
  return check_signature(signing_key, string_to_sign, signature);
}

Status ChunkVerifier::verify_trailer(std::string_view canonical_trailer,
                                     std::string_view signature) const {
  const std::string string_to_sign =
      fmt::format("{}-TRAILER\n{}\n{}\n{}", kSignatureAlgorithm, time_and_scope, previous_signature,
                  compute_sha256_hex(canonical_trailer));
  return check_signature(signing_key, string_to_sign, signature);
}

Result<ChunkVerifier> Authenticator::authenticate_request(const Request& request, int64_t now_ns) {
  ASSIGN_OR_RETURN(const SignatureFields fields,
                   request.headers.contains("authorization")
                       ? parse_authorization_header(request.headers)
                       : parse_presigned_query(request.target.parameters));
  const auto [access_key_id, scope] = split_pair(fields.credential, '/');
  if (access_key_id != credentials_.access_key_id) {
    return make_error(kInvalidAccessKeyId, "access key id '{}' is not this job's", access_key_id);
  }
  RETURN_IF_ERROR(check_time(fields, now_ns));
  RETURN_IF_ERROR(check_scope(scope, fields.time));
  ASSIGN_OR_RETURN(const std::string canonical_headers,
                   make_canonical_headers(request.headers, fields.signed_headers));
  const std::string canonical_request =
      fmt::format("{}\n{}\n{}\n{}\n{}\n{}", request.method, encode_uri_path(request.target.path),
                  make_canonical_query(request.target.parameters), canonical_headers,
                  fields.signed_headers, fields.payload_hash);
  ChunkVerifier verifier{get_signing_key(scope), fmt::format("{}\n{}", fields.time, scope),
                         std::string(fields.signature)};
  const std::string string_to_sign =
      fmt::format("{}\n{}\n{}", kSignatureAlgorithm, verifier.time_and_scope,
                  compute_sha256_hex(canonical_request));
  RETURN_IF_ERROR(check_signature(verifier.signing_key, string_to_sign, fields.signature));
  return verifier;
}

const std::string& Authenticator::get_signing_key(std::string_view scope) {
  if (scope != cached_scope_) {
    cached_scope_ = scope;
    cached_signing_key_ = "AWS4" + credentials_.secret_access_key;
    for (const std::string_view part : split_text(scope, '/')) {
      cached_signing_key_ = compute_hmac(cached_signing_key_, part);
    }
  }
  return cached_signing_key_;
}

}  // namespace mayfly::s3
