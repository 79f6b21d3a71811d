#pragma once

#include <gmock/gmock.h>

#include "simulator/simulated_cluster.h"

namespace mayfly {

/// A simulated cluster: the code under test runs on `local`, and `remote` makes competing changes.
class SimulatedStoreTest : public testing::Test {
 protected:
  /// Creates an empty file in the root directory through `remote`.
  FileId create_file(const std::string& name) {
    const OpenedFile file =
        *remote.run_task(remote_files.create_file(kRootDirectory, name, 0644, {}));
    EXPECT_TRUE(remote.run_task(remote_files.close_file(file.handle)));
    return file.attributes.id;
  }

  Simulation simulation;
  SimulatedCluster cluster{simulation};
  SimulatedNode& local = cluster.get_node({0});
  SimulatedNode& remote = cluster.get_node({1});
  FileSystem& local_files = local.get_file_system();
  FileSystem& remote_files = remote.get_file_system();
};

}  // namespace mayfly
