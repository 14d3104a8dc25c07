#include "repo/store/stored_object.h"

#include "runtime/task_local.h"

namespace tideline::repo {

Result<StoredObject> StoredObject::open(Repository& repository, std::string key, const std::stop_token& stop,
                                        std::size_t directory_bytes) {
  StoredObject object;
  Blob& scratch = task_local<ObjectBuffers>().scratch;
  if (auto directory = TRY(repository.get_directory(key, directory_bytes, scratch, stop))) {
    object.repository_ = &repository;
    object.directory_ = *std::move(directory);
  } else {
    TRY(repository.get(key, object.whole_, scratch, stop));
  }
  object.key_ = std::move(key);
  return object;
}

StoredObject StoredObject::in_memory(ByteView contents, Bytes note) {
  StoredObject object;
  object.directory_.note = std::move(note);
  object.whole_ = Blob(contents);
  return object;
}

std::size_t StoredObject::memory_bytes() const {
  return sizeof *this + key_.size() + whole_.size() + note().size() +
         2 * directory_.content_starts.size() * sizeof(std::uint32_t);
}

Result<> StoredObject::read(std::span<const ByteRange> ranges, std::uint64_t gap_bytes, const Take& take,
                            const std::stop_token& stop) const {
  for (std::size_t next = 0; next < ranges.size();) {
    const std::size_t first = next;
    const std::uint64_t from = ranges[first].offset;
    std::uint64_t to = from;
    for (; next < ranges.size() && ranges[next].offset <= to + gap_bytes; ++next)
      to = std::max(to, ranges[next].end());
    if (to > size()) return damaged("it is too short");
    const ByteView bytes = is_held_whole() ? whole_.view().substr(from)
                                           : TRY(repository_->get_part(key_, directory_, {from, to - from},
                                                                       task_local<ObjectBuffers>(), stop));
    for (std::size_t i = first; i < next; ++i)
      TRY(take(i, bytes.substr(ranges[i].offset - from, ranges[i].bytes)));
  }
  return {};
}

}  // namespace tideline::repo
