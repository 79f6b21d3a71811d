#include "frontend/fuse/operations/retained_attributes.h"

namespace mayfly {

void RetainedAttributes::add_open_directory(const Attributes& directory) {
  OpenDirectory& open = directories_[directory.id];
  open.attributes = directory;
  ++open.open_count;
}

void RetainedAttributes::remove_open_directory(FileId directory) {
  if (--directories_.at(directory).open_count == 0) directories_.erase(directory);
}

void RetainedAttributes::record_attributes(const Attributes& attributes) {
  if (attributes.type == FileType::kDirectory) {
    const auto open = directories_.find(attributes.id);
    if (open != directories_.end()) open->second.attributes = attributes;
  } else if (attributes.type == FileType::kFifo || attributes.type == FileType::kSocket) {
    recent_special_files_[attributes.id] = attributes;
    if (recent_special_files_.size() == kMinSpecialFileCount) {
      older_special_files_ = std::exchange(recent_special_files_, {});
    }
  }
}

Result<Attributes> RetainedAttributes::get_removed_attributes(FileId file) {
  const Attributes* retained = find_attributes(file);
  if (retained == nullptr) return Error{ESTALE};
  Attributes attributes = *retained;
  attributes.link_count = 0;
  attributes.is_linked = false;
  record_attributes(attributes);
  return attributes;
}

const Attributes* RetainedAttributes::find_attributes(FileId file) const {
  if (const auto open = directories_.find(file); open != directories_.end()) {
    return &open->second.attributes;
  }
  for (const auto* files : {&recent_special_files_, &older_special_files_}) {
    if (const auto found = files->find(file); found != files->end()) return &found->second;
  }
  return nullptr;
}

}  // namespace mayfly
