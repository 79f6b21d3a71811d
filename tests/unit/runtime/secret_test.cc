#include "runtime/tcp/secret.h"

#include <unistd.h>

#include <filesystem>
#include <fstream>

#include <gmock/gmock.h>

namespace mayfly {
namespace {

class SecretTest : public testing::Test {
 protected:
  void TearDown() override { std::filesystem::remove(path); }

  Result<Secret> load_contents(const std::string& contents) {
    std::ofstream(path) << contents;
    return Secret::load_file(path);
  }

  const std::string path = fmt::format("{}/mayfly-secret-{}", testing::TempDir(), ::getpid());
};

TEST_F(SecretTest, GeneratedSecretsDiffer) {
  EXPECT_NE(Secret::generate().compute_mac({}), Secret::generate().compute_mac({}));
}

TEST_F(SecretTest, SavesToANewPrivateFile) {
  const Secret secret = Secret::generate();
  ASSERT_TRUE(secret.save_file(path));
  EXPECT_EQ(Secret::generate().save_file(path).get_code(), EEXIST);
  EXPECT_EQ(std::filesystem::status(path).permissions(), static_cast<std::filesystem::perms>(0600));
  EXPECT_EQ(Secret::load_file(path)->compute_mac({}), secret.compute_mac({}));
}

TEST_F(SecretTest, IgnoresByteOrderMarkAndSurroundingWhiteSpace) {
  const std::string text = "a secret of several words";
  const Secret::Mac expected = load_contents(text)->compute_mac({});
  EXPECT_EQ(load_contents(text + "\n")->compute_mac({}), expected);
  EXPECT_EQ(load_contents("\xEF\xBB\xBF\r\n " + text + "\t\r\n\r\n")->compute_mac({}), expected);
  EXPECT_NE(load_contents(text + "s")->compute_mac({}), expected);
}

TEST_F(SecretTest, ErrorNamesTheFileButNotItsContents) {
  EXPECT_EQ(Secret::load_file(path).get_code(), ENOENT);
  EXPECT_EQ(Secret::load_file(testing::TempDir()).get_code(), EISDIR);
  for (const size_t size : {0, 15, 4097}) {
    EXPECT_EQ(load_contents(std::string(size, 'x')).get_error().message,
              "the secret file " + path + " must hold 16 to 4096 bytes");
  }
}

}  // namespace
}  // namespace mayfly
