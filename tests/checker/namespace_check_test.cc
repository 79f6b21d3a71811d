#include <algorithm>

#include "checker/history_fixture.h"
#include "checker/linearizability.h"
#include "checker/namespace_model.h"
#include "support/simulation.h"

namespace mayfly::checker {
namespace {

using testing::StartsWith;

class NamespaceCheckTest : public HistoryFixture {
 protected:
  void add_directory(EntryKey entry, FileId directory) {
    add_operation(make_success(kMakeDirectory, entry, directory, FileType::kDirectory));
  }

  static Operation make_listing(std::vector<DirectoryEntry> entries) {
    return {.kind = kList, .file = kRootDirectory, .entries = std::move(entries)};
  }
};

TEST_F(NamespaceCheckTest, LinkCountIsTheNumberOfNames) {
  const auto make_stat = [](uint32_t link_count) {
    Operation stat = make_success(kStat, {});
    stat.attributes->link_count = link_count;
    return stat;
  };
  add_operation(make_success(kCreate, kA));
  add_operation({.kind = kMakeLink, .entry = kB, .file = kFile});
  add_operation({.kind = kRename, .entry = kA, .new_entry = kB});
  EXPECT_EQ(find_violation_with(make_stat(2)), "");
  EXPECT_THAT(find_violation_with(make_stat(1)), StartsWith("namespace"));
  add_operation({.kind = kUnlink, .entry = kA});
  EXPECT_EQ(find_violation_with(make_stat(1)), "");
  EXPECT_THAT(find_violation_with(make_stat(2)), StartsWith("namespace"));
  add_operation({.kind = kUnlink, .entry = kB});
  EXPECT_THAT(find_violation_with({.kind = kMakeLink, .entry = kA, .file = kFile}),
              StartsWith("namespace"));
}

TEST_F(NamespaceCheckTest, LookupMayMissACreateOnlyUntilItIsObserved) {
  Operation& create = start_operation(make_success(kCreate, kA));
  add_operation({.kind = kLookUp, .error = ENOENT, .entry = kA});
  add_operation(make_success(kLookUp, kA));
  create.end.tick = 1000;
  EXPECT_EQ(find_violation(), "");
  EXPECT_THAT(find_violation_with({.kind = kLookUp, .error = ENOENT, .entry = kA}),
              StartsWith("namespace"));
}

TEST_F(NamespaceCheckTest, FailedRenameIsRevertedOnlyIfItsNewNameIsLost) {
  add_operation(make_success(kCreate, kA));
  start_operation({.kind = kRename, .entry = kA, .new_entry = kB});
  add_operation(make_success(kLookUp, kB));
  history.allow_data_loss();
  add_operation(make_success(kLookUp, kA));
  EXPECT_THAT(find_violation(), StartsWith("namespace"));
  history.lost_entries.insert(kB);
  EXPECT_EQ(find_violation(), "");
}

TEST_F(NamespaceCheckTest, RejectsRetriesThatExecuteTwice) {
  EXPECT_THAT(
      find_violation_with({.kind = kCreate, .error = EEXIST, .entry = kA, .is_exclusive = true}),
      StartsWith("namespace"));
  add_operation(make_success(kCreate, kA));
  EXPECT_THAT(find_violation_with({.kind = kUnlink, .error = ENOENT, .entry = kA}),
              StartsWith("namespace"));
}

TEST_F(NamespaceCheckTest, IndeterminateCreateTakesEffectAtAnyLaterTimeButOnlyOnce) {
  history.allow_data_loss();
  add_operation({.kind = kCreate, .error = EIO, .entry = kA});
  add_operation({.kind = kLookUp, .error = ENOENT, .entry = kA});
  add_operation(make_success(kLookUp, kA));
  add_operation({.kind = kUnlink, .entry = kA});
  EXPECT_EQ(find_violation(), "");
  EXPECT_THAT(find_violation_with(make_success(kLookUp, kA, {101})), StartsWith("namespace"));
}

TEST_F(NamespaceCheckTest, IndeterminateOperationsWithoutEffectDoNotExhaustTheSearch) {
  std::vector<EntryKey> entries;
  for (char name = 'a'; name <= 'z'; ++name) entries.push_back({kRootDirectory, name});
  FileId file = kFile;
  for (const EntryKey entry : entries) {
    add_operation(make_success(kCreate, entry, {++file.value}));
    start_operation({.kind = kRename, .entry = entry, .new_entry = kA});
  }
  // Any subset of the renames may precede this unlink.
  EXPECT_EQ(find_violation_with({.kind = kUnlink, .entry = kA}), "");
}

TEST_F(NamespaceCheckTest, SoleSurvivorsLookupIdentifiesOnlyADirectoryThatWasCreated) {
  Operation& make_directory = start_operation({.kind = kMakeDirectory, .entry = kA});
  add_operation(make_success(kLookUp, kA, {10}, FileType::kDirectory));
  history.operations.back().end.is_sole_survivor = true;
  EXPECT_EQ(find_violation_with({.kind = kLookUp, .error = ENOENT, .entry = kA}), "");
  EXPECT_THAT(find_violation_with(make_success(kCreate, {{11}, 'a'})), StartsWith("namespace"));
  add_operation(make_success(kCreate, {{10}, 'a'}));
  EXPECT_EQ(find_violation(), "");
  EXPECT_THAT(find_violation_with({.kind = kLookUp, .error = ENOENT, .entry = kA}),
              StartsWith("namespace"));
  make_directory.kind = kMakeSymlink;
  EXPECT_THAT(find_violation(), StartsWith("namespace"));
}

TEST_F(NamespaceCheckTest, SoleSurvivorMaySeeAFailedCreateOnlyIfItsEvictionRevertsIt) {
  Operation& create = start_operation({.kind = kMakeSymlink, .error = EEXIST, .entry = kA});
  add_operation(make_success(kLookUp, kA, {10}, FileType::kSymlink));
  history.operations.back().end.is_sole_survivor = true;
  epoch = {2};
  add_operation(make_success(kCreate, kA));
  end_operation(create);
  EXPECT_THAT(find_violation(), StartsWith("namespace"));
  history.lease_ends.emplace(create.node, epoch);
  EXPECT_EQ(find_violation(), "");
}

TEST_F(NamespaceCheckTest, SoleSurvivorMayMissAnImportThatOnlyItsSeparatedPeerHasSeen) {
  add_operation(make_success(kCreate, kA, {10}));
  Operation& creation = history.operations.back();
  add_operation(make_success(kLookUp, kA, {10}));
  Operation& lookup = history.operations.back();
  lookup.node = {1};
  lookup.end.is_sole_survivor = true;
  add_operation({.kind = kOpen, .error = ESTALE, .file = {10}});
  history.operations.back().end.is_sole_survivor = true;
  EXPECT_THAT(find_violation(), StartsWith("namespace"));
  creation.end.epoch = {};
  EXPECT_EQ(find_violation(), "");
  lookup.end.is_sole_survivor = false;
  EXPECT_THAT(find_violation(), StartsWith("namespace"));
  lookup.end.is_sole_survivor = true;
  lookup.node = history.operations.back().node;
  EXPECT_THAT(find_violation(), StartsWith("namespace"));
}

TEST_F(NamespaceCheckTest, RejectsAReusedFileId) {
  add_operation(make_success(kCreate, kA));
  add_operation({.kind = kUnlink, .entry = kA});
  EXPECT_THAT(find_violation_with(make_success(kCreate, kB)), StartsWith("namespace"));
}

TEST_F(NamespaceCheckTest, RejectsARenameThatIsNotAtomic) {
  add_operation(make_success(kCreate, kA));
  Operation& rename = start_operation({.kind = kRename, .entry = kA, .new_entry = kB});
  add_operation(make_success(kLookUp, kB));
  add_operation(make_success(kLookUp, kA));
  end_operation(rename);
  EXPECT_THAT(find_violation(), StartsWith("namespace"));
}

TEST_F(NamespaceCheckTest, RejectsConcurrentRenamesThatFormACycle) {
  add_directory(kA, {10});
  add_directory(kB, {11});
  Operation& first = start_operation({.kind = kRename, .entry = kA, .new_entry = {{11}, 'a'}});
  add_operation({.kind = kRename, .entry = kB, .new_entry = {{10}, 'b'}});
  end_operation(first);
  EXPECT_THAT(find_violation(), StartsWith("namespace"));
  first.error = EINVAL;
  EXPECT_EQ(find_violation(), "");
}

TEST_F(NamespaceCheckTest, RejectsACreateThatSucceedsTogetherWithRmdir) {
  add_directory(kA, {10});
  Operation& create = start_operation(make_success(kCreate, {{10}, 'b'}));
  add_operation({.kind = kRemoveDirectory, .entry = kA});
  end_operation(create);
  EXPECT_THAT(find_violation(), StartsWith("namespace"));
}

TEST_F(NamespaceCheckTest, ListingShowsEachStableEntryOnce) {
  add_operation(make_success(kCreate, kA));
  const DirectoryEntry entry{"a", kFile};
  EXPECT_EQ(find_violation_with(make_listing({entry})), "");
  EXPECT_THAT(find_violation_with(make_listing({})), StartsWith("namespace"));
  EXPECT_THAT(find_violation_with(make_listing({entry, entry})), StartsWith("namespace"));
}

TEST_F(NamespaceCheckTest, ListingMayMissAFileThatIsRenamedMeanwhile) {
  add_operation(make_success(kCreate, kA));
  Operation& listing = start_operation(make_listing({}));
  add_operation({.kind = kRename, .entry = kA, .new_entry = kB});
  end_operation(listing);
  EXPECT_EQ(find_violation(), "");
}

TEST_F(NamespaceCheckTest, OnlyAFileWithoutANameIsStale) {
  const Operation stat{.kind = kStat, .error = ESTALE, .file = kFile};
  add_operation(make_success(kCreate, kA));
  EXPECT_THAT(find_violation_with(stat), StartsWith("namespace"));
  add_operation({.kind = kUnlink, .entry = kA});
  EXPECT_EQ(find_violation_with(stat), "");
}

TEST_F(NamespaceCheckTest, SymlinkKeepsItsTarget) {
  Operation create = make_success(kMakeSymlink, kA, kFile, FileType::kSymlink);
  create.data = "target";
  add_operation(create);
  EXPECT_EQ(find_violation_with({.kind = kReadSymlink, .file = kFile, .data = "target"}), "");
  EXPECT_THAT(find_violation_with({.kind = kReadSymlink, .file = kFile, .data = "other"}),
              StartsWith("symlink"));
}

/// Compares the search, with all its pruning, against the enumeration of all orders.
class ExhaustiveSearchTest : public NamespaceCheckTest {
 protected:
  static bool has_valid_order(const NamespaceModel& model, const std::vector<Operation>& rest) {
    if (std::ranges::all_of(rest, &Operation::is_indeterminate)) return true;
    for (auto next = rest.begin(); next != rest.end(); ++next) {
      const auto precedes = [&](const Operation& other) { return is_ordered_before(other, *next); };
      NamespaceModel successor = model;
      if (std::ranges::any_of(rest, precedes) ||
          successor.apply_operation(*next) == NamespaceModel::Effect::kImpossible) {
        continue;
      }
      std::vector<Operation> others(rest.begin(), next);
      others.insert(others.end(), next + 1, rest.end());
      if (has_valid_order(successor, others)) return true;
    }
    return false;
  }

  EntryKey draw_entry() {
    return random.draw_element<EntryKey>({kA, kB, {{10}, 'a'}, {{11}, 'a'}});
  }

  Operation draw_operation() {
    const OperationKind kind = random.draw_element(
        {kLookUp, kCreate, kMakeDirectory, kUnlink, kRemoveDirectory, kRename, kRename});
    const FileId file{random.draw_between(10, 15)};
    Operation operation = make_success(kind, draw_entry(), file,
                                       file.value < 13 ? FileType::kDirectory : FileType::kRegular);
    if (random.draw_bool(0.25)) {
      operation = {.kind = kind,
                   .error = random.draw_element({EIO, ENOENT, EEXIST, EISDIR, ENOTEMPTY, EINVAL}),
                   .entry = operation.entry};
    }
    operation.new_entry = draw_entry();
    return operation;
  }

  /// Draws a valid sequence and gives its operations random intervals, which may contradict it.
  std::vector<Operation> draw_history() {
    std::vector<Operation> operations(history.operations.begin(), history.operations.end());
    NamespaceModel model;
    for (const Operation& operation : operations) model.apply_operation(operation);
    while (operations.size() < 9) {
      Operation operation = draw_operation();
      operation.start.tick = 100 * random.draw_between(1, 6) + operations.size();
      operation.end.tick = operation.start.tick + 100 * random.draw_between(0, 6) + 50;
      if (model.apply_operation(operation) != NamespaceModel::Effect::kImpossible) {
        operations.push_back(operation);
      }
    }
    return operations;
  }

  Simulation random;
};

TEST_F(ExhaustiveSearchTest, AgreesOnRandomHistories) {
  constexpr int kHistoryCount = 20'000;
  add_directory(kA, {10});
  add_directory(kB, {11});
  int valid_count = 0;
  for (int index = 0; index < kHistoryCount; ++index) {
    const std::vector<Operation> operations = draw_history();
    const bool is_valid = has_valid_order({}, operations);
    ASSERT_EQ(check_linearizability(operations).is_ok(), is_valid) << "history " << index;
    if (is_valid) ++valid_count;
  }
  EXPECT_GT(valid_count, kHistoryCount / 10);
  EXPECT_LT(valid_count, kHistoryCount * 9 / 10);
}

}  // namespace
}  // namespace mayfly::checker
