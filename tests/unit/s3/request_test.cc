// The signatures are those of the examples in the Amazon S3 API Reference.

#include <absl/strings/str_replace.h>
#include <gmock/gmock.h>

#include "memory_stream.h"

namespace mayfly::s3 {
namespace {

std::string make_signed_header(std::string_view lines, std::string_view signed_headers,
                               std::string_view signature) {
  return fmt::format(
      "{}x-amz-date: 20130524T000000Z\r\nAuthorization: AWS4-HMAC-SHA256 "
      "Credential=AKIAIOSFODNN7EXAMPLE/20130524/us-east-1/s3/aws4_request,"
      "SignedHeaders={},Signature={}\r\n\r\n",
      lines, signed_headers, signature);
}

std::string make_listing_request() {
  return make_signed_header(
      "GET /?prefix=J&max-keys=2 HTTP/1.1\r\nHost: examplebucket.s3.amazonaws.com\r\n"
      "x-amz-content-sha256: e3b0c44298fc1c149afbf4c8996fb92427ae41e4649b934ca495991b7852b855\r\n",
      "host;x-amz-content-sha256;x-amz-date",
      "34b48302e7b5fa45bde8084f4b7868a86f0a534bc59db6670ed5711ef69dc6f7");
}

std::string make_request_with_trailer() {
  const std::string header = make_signed_header(
      "PUT /examplebucket/chunkObject.txt HTTP/1.1\r\nHost: s3.amazonaws.com\r\n"
      "x-amz-storage-class: REDUCED_REDUNDANCY\r\nContent-Encoding: aws-chunked\r\n"
      "x-amz-content-sha256: STREAMING-AWS4-HMAC-SHA256-PAYLOAD-TRAILER\r\n"
      "x-amz-decoded-content-length: 66560\r\nx-amz-trailer: x-amz-checksum-crc32c\r\n"
      "Content-Length: 66946\r\n",
      "content-encoding;host;x-amz-content-sha256;x-amz-date;x-amz-decoded-content-length;"
      "x-amz-storage-class;x-amz-trailer",
      "106e2a8a18243abcf37539882f36619c00e2dfc72633413f02d3b74544bfeb8e");
  return fmt::format(
      "{}10000;chunk-signature=b474d8862b1487a5145d686f57f013e54db672cee1c953b3010fb58501ef5aa2\r\n"
      "{}\r\n400;chunk-signature=1c1344b170168f8e65b41376b44b20fe354e373826ccbbe2c1d40a8cae51e5c7"
      "\r\n{}\r\n0;chunk-signature=2ca2aba2005185cf7159c6277faf83795951dd77a3a99e6e65d5c9f85863f992"
      "\r\nx-amz-checksum-crc32c:sOO8/Q==\r\nx-amz-trailer-signature:"
      "d81f82fc3505edab99d459891051a732e8730629a2e4a59689829ca17fe2e435\r\n\r\n",
      header, std::string(65536, 'a'), std::string(1024, 'a'));
}

int decode_changed_request(const std::string& request, const char* text, const char* replacement) {
  return decode_request(absl::StrReplaceAll(request, {{text, replacement}})).get_code();
}

TEST(RequestTest, AcceptsOnlyTheSignedQuery) {
  const std::string request = make_listing_request();
  EXPECT_EQ(decode_request(request).get_code(), 0);
  EXPECT_EQ(decode_changed_request(request, "=J", "=%4a"), 0);
  EXPECT_EQ(decode_changed_request(request, "=J", "=K"), kSignatureDoesNotMatch);
  EXPECT_EQ(decode_changed_request(request, "GET", "DELETE"), kSignatureDoesNotMatch);
  EXPECT_EQ(decode_changed_request(request, "AKIA", "BKIA"), kInvalidAccessKeyId);
  EXPECT_EQ(decode_changed_request(request, "T000000Z", "T001501Z"), kRequestTimeTooSkewed);
  EXPECT_EQ(decode_changed_request(request, "/s3/", "/ec2/"), kAuthorizationHeaderMalformed);
  EXPECT_EQ(decode_changed_request(request, "Host", "x-amz-meta-a: b\r\nHost"), kAccessDenied);
  EXPECT_EQ(decode_changed_request(request, "Authorization", "Other"), kAccessDenied);
}

TEST(RequestTest, AcceptsAPresignedUrl) {
  const std::string request =
      "GET /test.txt?X-Amz-Algorithm=AWS4-HMAC-SHA256&X-Amz-Credential=AKIAIOSFODNN7EXAMPLE%2F"
      "20130524%2Fus-east-1%2Fs3%2Faws4_request&X-Amz-Date=20130524T000000Z&X-Amz-Expires=86400"
      "&X-Amz-SignedHeaders=host&X-Amz-Signature="
      "aeeed9bbccd4d02ee5c0109b86d86835f995330da4c265957d157751f604d404 HTTP/1.1\r\n"
      "Host: examplebucket.s3.amazonaws.com\r\n\r\n";
  EXPECT_EQ(decode_request(request).get_code(), 0);
  EXPECT_EQ(decode_changed_request(request, "86400", "86401"), kSignatureDoesNotMatch);
  EXPECT_EQ(decode_changed_request(request, "20130524", "20130522"), kAccessDenied);
}

TEST(RequestTest, DecodesSignedChunksInSegmentsOfAnyLength) {
  for (const size_t segment_length : {1, 2, 87, 4096, 100'000}) {
    const Result<std::string> body = decode_request(make_request_with_trailer(), segment_length);
    ASSERT_TRUE(body) << body.get_error().to_string();
    EXPECT_EQ(*body, std::string(66560, 'a'));
  }
}

TEST(RequestTest, RejectsAChangedChunkOrTrailer) {
  const std::string request = make_request_with_trailer();
  EXPECT_EQ(decode_changed_request(request, "a\r\n400", "b\r\n400"), kSignatureDoesNotMatch);
  EXPECT_EQ(decode_changed_request(request, "sOO8", "sOO9"), kSignatureDoesNotMatch);
  EXPECT_EQ(decode_changed_request(request, "\n400;", "\n3ff;"), kInvalidRequest);
  EXPECT_EQ(decode_changed_request(request, "66946", "65626"), kIncompleteBody);
  EXPECT_EQ(decode_changed_request(request, "66946", "66822"), kInvalidRequest);
}

TEST(RequestTest, BoundsHeadersAndChunkLines) {
  const std::string filler(100'000, '1');
  EXPECT_EQ(decode_request("GET / HTTP/1.1\r\nName: " + filler).get_code(),
            kRequestHeaderSectionTooLarge);
  const std::string chunked = "PUT /b/k HTTP/1.1\r\nTransfer-Encoding: chunked\r\n\r\n1;" + filler;
  EXPECT_EQ(decode_request(chunked, 1000, true).get_code(), kRequestHeaderSectionTooLarge);
}

}  // namespace
}  // namespace mayfly::s3
