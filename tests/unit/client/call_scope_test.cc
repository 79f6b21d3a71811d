#include "client/library/call_scope.h"

#include <gtest/gtest.h>

namespace mayfly::client {
namespace {

TEST(CallScopeTest, OuterScopeOutlastsANestedOne) {
  CallScope::adopt_process();
  {
    const CallScope outer;
    {
      const CallScope inner;
    }
    EXPECT_FALSE(CallScope::is_available());
  }
  EXPECT_TRUE(CallScope::is_available());
}

}  // namespace
}  // namespace mayfly::client
