#pragma once

#include <gmock/gmock.h>

#include "fixture/test_cluster.h"

namespace mayfly {

/// A cluster whose root directory has one closed file with the contents "data".
class FileSystemTest : public testing::Test {
 protected:
  TestCluster cluster;
  const TestClient& client = cluster.client;
  const TestClient& observer = cluster.observer;
  const TestFile file = cluster.add_file("data");
};

}  // namespace mayfly
