#include "cli/commands/option_values.h"

#include <gmock/gmock.h>

namespace mayfly {
namespace {

template <typename Parser>
void expect_rejections(Parser parse, std::initializer_list<const char*> texts) {
  for (const char* text : texts) {
    const auto result = parse(text);
    ASSERT_EQ(result.get_code(), EINVAL) << text;
    EXPECT_THAT(result.get_error().message, testing::HasSubstr(fmt::format("'{}'", text)));
  }
}

TEST(OptionValuesTest, ParsesSizesAsUsersTypeThem) {
  for (const char* text : {"4g", "4G", "4 GiB", "4gib", "4Gi", " 4096M\r\n", "4294967296"}) {
    EXPECT_EQ(parse_size(text)->to_bytes(0), 4 * kGiB) << text;
  }
  EXPECT_EQ(parse_size("1.5GiB")->to_bytes(0), 1536 * kMiB);
  EXPECT_EQ(parse_size("2 TB")->to_bytes(0), 2'000'000'000'000);
  EXPECT_EQ(parse_size("80%")->to_bytes(1000), 800);
  EXPECT_EQ(parse_size("12.5 %")->to_bytes(1000), 125);
  EXPECT_EQ(parse_size("0")->to_bytes(1000), 0);
  expect_rejections(parse_size, {"", "G", "-1G", "1,5G", "1.2.3G", "4X", "4GiBs", "101%", "nan",
                                 "1e3", "99999999P"});
}

TEST(OptionValuesTest, ParsesDurations) {
  for (const char* text : {"90", "90s", "90 S", "1.5m", "1.5 min", "90000ms", "0.025h"}) {
    EXPECT_EQ(*parse_duration(text), 90s) << text;
  }
  expect_rejections(parse_duration, {"", "0", "-5s", "soon", "5 weeks", "99999999999999h"});
}

TEST(OptionValuesTest, ParsesPortRanges) {
  EXPECT_THAT(*parse_port_range("7000-7010"), testing::FieldsAre(7000, 7010));
  EXPECT_THAT(*parse_port_range("7000"), testing::FieldsAre(7000, 65535));
  expect_rejections(parse_port_range, {"", "0", "7010-7000", "7000-", "65536", "http"});
}

TEST(OptionValuesTest, BoundsTheNodeCount) {
  EXPECT_EQ(*parse_node_count("010"), 10);
  expect_rejections(parse_node_count, {"0", "1", "-2", "2.5", "100000"});
}

TEST(OptionValuesTest, MakesDirectoriesAbsolute) {
  EXPECT_EQ(parse_directory("/a//b/./")->string(), "/a/b");
  EXPECT_EQ(*parse_directory("a/"), std::filesystem::current_path() / "a");
  expect_rejections(parse_directory, {""});
}

}  // namespace
}  // namespace mayfly
