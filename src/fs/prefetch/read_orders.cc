#include "fs/prefetch/read_orders.h"

#include <algorithm>
#include <numeric>
#include <ranges>

namespace mayfly {
namespace {

using Step = NumberedName::Step;

constexpr size_t kDenseVisitCount = 6;
constexpr int64_t kMaxDenseSpan = 2 * kDenseVisitCount;

bool is_nonzero(int64_t value) { return value != 0; }

/// Returns the steps from the last name to up to `max_count` earlier ones of its form, newest
/// first.
std::vector<Step> find_backward_steps(const VisitList& visits, size_t max_count) {
  std::vector<Step> steps;
  for (const auto& visit : visits | std::views::reverse | std::views::drop(1)) {
    std::optional<Step> step = visits.back()->numbers.find_step_to(visit->numbers);
    if (step && std::ranges::any_of(*step, is_nonzero)) steps.push_back(*std::move(step));
    if (steps.size() == max_count) break;
  }
  return steps;
}

Prediction predict_name(FileId directory, std::string name) {
  Prediction prediction{.name = {directory, std::move(name)}};
  prediction.key = make_read_key(prediction.name);
  return prediction;
}

/// The order begins with the name after that which is `first_step` from the last of `visits`.
ReadOrder make_numbered_order(const VisitList& visits, const Step& first_step, Step step) {
  NumberedName name = visits.back()->numbers;
  for (const auto& visit : visits) name.adopt_padding(visit->numbers);
  name.add_step(first_step);
  return [directory = visits.back()->name.directory, name = std::move(name),
          step = std::move(step)]() mutable -> std::optional<Prediction> {
    if (!name.add_step(step)) return std::nullopt;
    return predict_name(directory, name.to_string());
  };
}

ReadOrder find_dense_order(const VisitList& visits, const std::vector<Step>& steps) {
  if (steps.size() + 1 < kDenseVisitCount) return nullptr;
  const size_t index = std::ranges::find_if(steps[0], is_nonzero) - steps[0].begin();
  std::array<int64_t, kDenseVisitCount> values = {};  // Newest first.
  for (size_t age = 1; age < kDenseVisitCount; ++age) {
    const Step& step = steps[age - 1];
    if (step[index] == 0 || std::ranges::count_if(step, is_nonzero) != 1) return nullptr;
    values[age] = step[index];
  }
  const auto [lowest, highest] = std::ranges::minmax(values);
  if (highest - lowest >= kMaxDenseSpan) return nullptr;
  auto* const middle = values.begin() + kDenseVisitCount / 2;
  const bool is_ascending = std::reduce(values.begin(), middle) > std::reduce(middle, values.end());
  Step first_step(steps[0].size());
  Step step(steps[0].size());
  first_step[index] = is_ascending ? highest : lowest;
  step[index] = is_ascending ? 1 : -1;
  return make_numbered_order(visits, first_step, step);
}

ReadOrder make_indexed_order(std::shared_ptr<const DirectoryIndex> index, int64_t position,
                             int64_t step) {
  return [=, index = std::move(index)]() mutable -> std::optional<Prediction> {
    position += step;
    if (position < 0 || position >= std::ssize(index->names)) return std::nullopt;
    return predict_name(index->directory, index->names[position]);
  };
}

}  // namespace

std::optional<int64_t> DirectoryIndex::find_position(std::string_view name) const {
  const auto found = std::ranges::lower_bound(names, name);
  if (found == names.end() || *found != name) return std::nullopt;
  return found - names.begin();
}

void SuccessorTable::set_successor(FileId first, FileId second, FileId successor) {
  const uint64_t key = make_read_key(first, second.value);
  entries_[key % entries_.size()] = {key, successor};
}

std::optional<FileId> SuccessorTable::find_successor(FileId first, FileId second) const {
  const uint64_t key = make_read_key(first, second.value);
  const Entry& entry = entries_[key % entries_.size()];
  return entry.key == key ? std::optional(entry.successor) : std::nullopt;
}

ReadOrder find_numbered_order(const VisitList& visits) {
  const std::vector<Step> steps = find_backward_steps(visits, kDenseVisitCount - 1);
  if (steps.size() < 2) return nullptr;
  if (!std::ranges::equal(steps[0], steps[1],
                          [](int64_t one, int64_t two) { return 2 * one == two; }))
    return find_dense_order(visits, steps);
  Step step = steps[0];
  std::ranges::transform(step, step.begin(), std::negate());
  return make_numbered_order(visits, Step(step.size()), step);
}

ReadOrder find_indexed_order(const VisitList& visits, std::shared_ptr<const DirectoryIndex> index) {
  std::array<int64_t, 3> positions = {};
  if (visits.size() < positions.size()) return nullptr;
  for (size_t age = 0; age < positions.size(); ++age) {
    const auto position = index->find_position(visits[visits.size() - 1 - age]->name.name);
    if (!position) return nullptr;
    positions[age] = *position;
  }
  const int64_t step = positions[0] - positions[1];
  if (step == 0 || positions[1] - positions[2] != step) return nullptr;
  return make_indexed_order(std::move(index), positions[0], step);
}

ReadOrder find_recorded_order(const VisitList& visits, const SuccessorTable& successors) {
  if (visits.size() < 3) return nullptr;
  FileId first = visits.end()[-2]->file;
  FileId second = visits.back()->file;
  if (successors.find_successor(visits.end()[-3]->file, first) != second ||
      !successors.find_successor(first, second))
    return nullptr;
  return [first, second, &successors]() mutable -> std::optional<Prediction> {
    const std::optional<FileId> file = successors.find_successor(first, second);
    if (!file) return std::nullopt;
    first = std::exchange(second, *file);
    return Prediction{make_read_key(*file), *file};
  };
}

ReadOrder find_strided_order(const FileVisit& visit) {
  if (visit.stride == 0 || visit.stride != visit.previous_stride) return nullptr;
  return [file = visit.file, size = visit.size, offset = visit.run.begin, stride = visit.stride,
          length = visit.previous_run_length]() mutable -> std::optional<Prediction> {
    offset += stride;  // Before the file's start it wraps around.
    if (offset >= size) return std::nullopt;
    Prediction prediction{make_read_key(file, offset), file};
    add_block_range(prediction.ranges, {offset, offset + length});
    return prediction;
  };
}

ReadOrder make_directory_order(std::shared_ptr<const DirectoryIndex> index) {
  return make_indexed_order(std::move(index), -1, 1);
}

bool may_follow_sorted_order(const VisitList& visits) {
  if (const std::vector<Step> steps = find_backward_steps(visits, 2); steps.size() == 2) {
    const size_t index = std::ranges::find_if(steps[0], is_nonzero) - steps[0].begin();
    if (2 * steps[0][index] == steps[1][index]) return true;
  }
  if (visits.size() < kDenseVisitCount) return false;
  const auto last_visits = std::span(visits).last(kDenseVisitCount);
  const auto get_name = [](const auto& visit) -> std::string_view { return visit->name.name; };
  return std::ranges::is_sorted(last_visits, std::less(), get_name) ||
         std::ranges::is_sorted(last_visits, std::greater(), get_name);
}

}  // namespace mayfly
