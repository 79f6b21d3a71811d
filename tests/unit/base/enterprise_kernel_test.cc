#include "base/enterprise_kernel.h"

#include <gtest/gtest.h>

namespace mayfly {
namespace {

TEST(EnterpriseKernelTest, ReleaseGivesTheMajorReleaseAndTheBuild) {
  EXPECT_EQ(parse_enterprise_kernel("4.18.0-553.8.1.el8_10.x86_64"), (EnterpriseKernel{8, 553}));
  EXPECT_EQ(parse_enterprise_kernel("5.14.0-70.el9.x86_64"), (EnterpriseKernel{9, 70}));
  EXPECT_EQ(parse_enterprise_kernel("6.12.0-249.el10.x86_64"), (EnterpriseKernel{10, 249}));
}

TEST(EnterpriseKernelTest, OtherKernelsAreNotRecognized) {
  for (const char* release : {"", "4.18.0-25-generic", "6.12.0-1.el9.elrepo.x86_64",
                              "6.12.0-100.28.2.el10uek.x86_64", "4.18.0-x.el8.x86_64"}) {
    EXPECT_EQ(parse_enterprise_kernel(release), std::nullopt) << release;
  }
}

}  // namespace
}  // namespace mayfly
