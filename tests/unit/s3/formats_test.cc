#include <gmock/gmock.h>

#include "fixture/test_cluster.h"
#include "frontend/s3/conditions.h"
#include "frontend/s3/text.h"
#include "frontend/s3/xml.h"

namespace mayfly::s3 {
namespace {

TEST(DigestTest, CrcsHaveTheirCheckValues) {
  EXPECT_EQ(encode_hex(compute_digest(Algorithm::kCrc32, "123456789")), "cbf43926");
  EXPECT_EQ(encode_hex(compute_digest(Algorithm::kCrc32c, "123456789")), "e3069283");
  EXPECT_EQ(encode_hex(compute_digest(Algorithm::kCrc64Nvme, "123456789")), "ae8b14860a799888");
}

TEST(DigestTest, CombinedCrcIsThatOfTheConcatenation) {
  const std::string first = make_contents(1001);
  const std::string second = make_contents(70'003, 2);
  for (const Algorithm algorithm : {Algorithm::kCrc32, Algorithm::kCrc32c, Algorithm::kCrc64Nvme}) {
    EXPECT_EQ(combine_crcs(algorithm, compute_digest(algorithm, first),
                           compute_digest(algorithm, second), second.size()),
              compute_digest(algorithm, first + second));
  }
}

TEST(RangeTest, ClampsIgnoresOrRefuses) {
  EXPECT_EQ(*parse_range("bytes=0-0", 10), (ByteRange{0, 1}));
  EXPECT_EQ(*parse_range("bytes=3-", 10), (ByteRange{3, 10}));
  EXPECT_EQ(*parse_range("bytes=3-18446744073709551615", 10), (ByteRange{3, 10}));
  EXPECT_EQ(*parse_range("bytes=-4", 10), (ByteRange{6, 10}));
  EXPECT_EQ(*parse_range("bytes=-40", 10), (ByteRange{0, 10}));
  for (const char* text : {"", "bytes=5-4", "bytes=-", "bytes=5", "bytes=0-1,3-4", "lines=0-1"}) {
    EXPECT_EQ(*parse_range(text, 10), std::nullopt) << text;
  }
  EXPECT_EQ(parse_range("bytes=10-", 10).get_code(), kInvalidRange);
  EXPECT_EQ(parse_range("bytes=-0", 10).get_code(), kInvalidRange);
}

TEST(XmlTest, RefusesWhatIsNotAListOfRecords) {
  for (const char* document :
       {"", "<D/>", "<X><O/></X>", "<D><O/><O/><O/></D>", "<D><O><K>a&#0;b</K></O></D>",
        "<D><O><K><K/></K></O></D>", "<D><O><K/><K/></O></D>",
        "<!DOCTYPE D [<!ENTITY e 'x'>]><D><O><K>&e;</K></O></D>"}) {
    EXPECT_EQ(parse_xml_records(document, {"D", "O", 2}).get_code(), kMalformedXML) << document;
  }
}

}  // namespace
}  // namespace mayfly::s3
