#pragma once

#include "repo/store/repository.h"

namespace tideline::repo {

// An object of which parts are wanted. One that has no frames, as 0.4.0 wrote them, is held whole. Immutable.
class StoredObject {
 public:
  static constexpr std::size_t kUsualDirectoryBytes = 6 * kKiB;
  static constexpr std::size_t kRequestWorthBytes = kMiB;  // S3 sends so much in the time of a round trip.

  // A larger directory than expected costs a second request.
  static Result<StoredObject> open(Repository& repository, std::string key, const std::stop_token& stop,
                                   std::size_t directory_bytes = kUsualDirectoryBytes);
  static StoredObject in_memory(ByteView contents, Bytes note);

  [[nodiscard]] bool is_held_whole() const { return repository_ == nullptr; }
  [[nodiscard]] ByteView note() const { return directory_.note; }
  [[nodiscard]] std::uint64_t size() const {
    return is_held_whole() ? whole_.size() : directory_.content_starts.back();
  }
  [[nodiscard]] std::size_t memory_bytes() const;
  [[nodiscard]] std::unexpected<Error> damaged(std::string_view why) const {
    return fail(ErrorCode::kCorrupt, "{} is damaged: {}", key_, why);
  }

  // Calls `take` with the index and the bytes of each range, which must be sorted. Those that lie no more
  // than `gap_bytes` apart come in one request. `take` must not read another object.
  using Take = std::function<Result<>(std::size_t, ByteView)>;
  [[nodiscard]] Result<> read(std::span<const ByteRange> ranges, std::uint64_t gap_bytes, const Take& take,
                              const std::stop_token& stop) const;

 private:
  Repository* repository_ = nullptr;
  std::string key_;
  FrameDirectory directory_;
  Blob whole_;
};

}  // namespace tideline::repo
