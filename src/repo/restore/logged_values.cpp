#include "repo/restore/logged_values.h"

#include "repo/store/stored_object.h"

namespace tideline::repo {

Result<> LoggedValues::in_batches(std::vector<LoggedValue> values, std::size_t threads,
                                  const std::function<Result<>(const Batch&)>& visit,
                                  const std::stop_token& stop) const {
  constexpr std::size_t kBatchesAtOnce = 4096;
  std::ranges::sort(values, {}, &LoggedValue::record_end);
  for (auto next = values.begin(); next != values.end();) {
    std::vector<Batch> batches;
    while (next != values.end() && batches.size() < kBatchesAtOnce) {
      Chunk chunk = TRY(archive_.covering(next->record_start(), stop));
      const auto end =
          std::ranges::upper_bound(next + 1, values.end(), chunk.usable_end, {}, &LoggedValue::record_end);
      batches.push_back({std::move(chunk), {std::exchange(next, end), end}});
    }
    TRY(archive_.heed(parallel_for("read-values", threads, batches.size(),
                                   [&](std::size_t i) { return visit(batches[i]); })));
  }
  return {};
}

Result<> LoggedValues::read(const Batch& batch, const std::function<char*(PageId)>& place_of,
                            const std::stop_token& stop) const {
  const auto object = TRY(cache_.get<StoredObject>(
      batch.chunk.key, [&] { return StoredObject::open(archive_.repository(), batch.chunk.key, stop); },
      stop));
  std::vector<ByteRange> records;
  records.reserve(batch.values.size());
  for (const LoggedValue& value : batch.values)
    records.push_back({value.record_start().bytes_since(batch.chunk.start), value.record_bytes});
  const auto take = [&](std::size_t index, ByteView bytes) -> Result<> {
    const LoggedValue& value = batch.values[index];
    const Lsn start = value.record_start();
    const auto record =
        RecordCursor(bytes.substr(0, intact_prefix(bytes, start, archive_.history())), start).next();
    bool found = false;
    TRY(for_each_edit(record && record->end == value.record_end ? record->edits : ByteView(),
                      [&](const Edit& edit) {
                        if (edit.page != PageId{value.page} || !edit.clears) return;
                        char* const page = place_of(edit.page);
                        found = overwrite_body(page, edit);
                        stamp_page(page, edit, value.record_end);
                      }));
    if (found) return {};
    return object->damaged(fmt::format("it has no value for page {} at {}", value.page, start));
  };
  Result<> read = object->read(records, StoredObject::kRequestWorthBytes, take, stop);
  if (!read) cache_.forget(batch.chunk.key);  // A node may store it again, under another seal.
  return read;
}

}  // namespace tideline::repo
