// One shard's archive and backups: named, immutable objects, each compressed, checksummed and, given
// a key, encrypted.
#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <stop_token>
#include <string>

#include "repo/store/frames.h"
#include "repo/store/options.h"
#include "repo/store/store.h"
#include "repo/store/tally.h"
#include "runtime/sync.h"

namespace tideline::repo {

class Codec;

// Whether the error is about what the repository holds, and not about reaching it.
[[nodiscard]] inline bool is_about_contents(const Error& error) {
  return error.code == ErrorCode::kCorrupt || error.code == ErrorCode::kNotFound ||
         error.code == ErrorCode::kUnsupported;
}

// Thread-safe. Every call returns kStopped promptly once `stop` is requested, however the store hangs.
// Absent (kNotFound), unreachable (kUnavailable, kIo) and damaged (kCorrupt) are never confused.
class Repository {
 public:
  // Checks the options, but does not touch the store: a node must start while its repository is away.
  // With a node's `tally`, a stale copy counts as unreachable: nothing is listed, stored or removed there.
  static Result<std::shared_ptr<Repository>> open(const RepositoryOptions& options,
                                                  std::shared_ptr<Tally> tally = std::make_shared<Tally>());
  struct Shared;
  Repository(std::shared_ptr<Shared> shared, Duration patience)
      : shared_(std::move(shared)), patience_(patience) {}

  // The same repository, for long work: while it is away, each call waits for up to `patience`.
  [[nodiscard]] std::shared_ptr<Repository> patient(Duration patience = kOutagePatience) const {
    return std::make_shared<Repository>(shared_, patience);
  }
  // Takes new S3 credentials, and a new key unless one has been accepted.
  void reload(const RepositoryOptions& options);

  // Before any other use. From then on, a place that proves to be `first` by another name is refused, and
  // connect_to_write() also asks `may_write`.
  using WriteCheck = std::function<Result<>(Repository&, const std::stop_token&)>;
  void make_second_to(const Repository& first, WriteCheck may_write);

  // Makes the place this shard's repository, unless it already is. kDenied if it is another's.
  [[nodiscard]] Result<> create(const std::stop_token& stop);
  // The same on an operator's word, which also makes the nodes accept an old copy.
  [[nodiscard]] Result<> adopt(const std::stop_token& stop);
  // For the primary: makes every copy that was taken until now stale.
  [[nodiscard]] Result<> advance_tally(const std::stop_token& stop);
  // The same between pulses. kUnavailable until a pulse has begun the tally.
  [[nodiscard]] Result<> outdate_copies(const std::stop_token& stop);
  // kUnavailable if the place is an old copy.
  [[nodiscard]] Result<> confirm_current(const std::stop_token& stop);
  // kNotFound if there is no repository; kDenied for a wrong key or another shard.
  [[nodiscard]] Result<> connect(const std::stop_token& stop);
  // The same, and makes the store ready for put().
  [[nodiscard]] Result<> connect_to_write(const std::stop_token& stop);
  // Whose repository the place is. That needs no key.
  [[nodiscard]] Result<std::string> read_shard_id(const std::stop_token& stop) const;
  [[nodiscard]] const std::string& url() const;
  [[nodiscard]] bool is_s3() const { return url().starts_with("s3://"); }
  [[nodiscard]] bool is_encrypted() const;

  // Durable on return. Finding the same contents there is success; other contents are kExists.
  // This one is for large objects, and writes frames. `scratch` is working memory that the caller
  // may keep between calls.
  [[nodiscard]] Result<> put(const std::string& key, ByteView contents, Blob& scratch,
                             const std::stop_token& stop, Pace pace = Pace::kFlatOut,
                             const std::function<void()>& on_encoded = {}, const Framing& framing = {});
  [[nodiscard]] Result<> put(const std::string& key, ByteView contents, const std::stop_token& stop);
  [[nodiscard]] Result<> get(const std::string& key, Blob& contents, Blob& scratch,
                             const std::stop_token& stop);
  [[nodiscard]] Result<Bytes> get(const std::string& key, const std::stop_token& stop);
  // For StoredObject. Nothing for an object without frames.
  [[nodiscard]] Result<std::optional<FrameDirectory>> get_directory(const std::string& key,
                                                                    std::size_t expected_bytes, Blob& scratch,
                                                                    const std::stop_token& stop);
  [[nodiscard]] Result<ByteView> get_part(const std::string& key, const FrameDirectory& directory,
                                          ByteRange part, ObjectBuffers& buffers,
                                          const std::stop_token& stop);
  [[nodiscard]] Result<Listing> list(const std::string& folder, const std::stop_token& stop,
                                     std::span<const std::string> shares = {});
  [[nodiscard]] Result<> remove(const std::string& key, const std::stop_token& stop);

  // As they are stored, and so readable without the key.
  [[nodiscard]] Result<> put_plain(const std::string& key, const Blob& contents, const std::stop_token& stop);
  [[nodiscard]] Result<> get_plain(const std::string& key, Blob& contents, const std::stop_token& stop,
                                   std::optional<ByteRange> range = {});
  // See Store.
  [[nodiscard]] Result<> prepare(const std::stop_token& stop);
  [[nodiscard]] Result<std::uint64_t> remove_all(std::span<const std::string> keys,
                                                 const std::stop_token& stop);

  [[nodiscard]] Result<Removal> tidy(std::span<const std::string> keys, const std::stop_token& stop);

  // Whether the bucket is known to keep what is removed, as under Object Lock, or to deny removals. Each
  // listing must then step over all that its folder ever held, so what is often renewed must be kept in
  // another way.
  [[nodiscard]] Result<bool> keeps_removed(const std::stop_token& stop);
  // Finds that out by a trial, and leaves word for all readers.
  [[nodiscard]] Result<> try_removal(const std::stop_token& stop);

  [[nodiscard]] Store& store() const;

 private:
  Result<> check_that_objects_stay(const std::stop_token& stop);
  Result<const Codec*> codec(const std::stop_token& stop);
  Result<> accept_identity(ByteView identity);
  Result<> confirm_present(const std::stop_token& stop);
  Result<> require_own_place() const;
  Result<> refuse_as_stale(const std::stop_token& stop);
  Result<> put_encoded(const std::string& key, ByteView contents, Blob& scratch, const std::stop_token& stop,
                       Pace pace);
  Result<> store_object(const std::string& key, const Blob& contents, const std::stop_token& stop, Pace pace);

  template <class Call>
  std::invoke_result_t<Call> patiently(const std::stop_token& stop, const Call& call);
  template <class Call>
  std::invoke_result_t<Call> doubting_damage(const std::stop_token& stop, const Call& read);
  // For what changes the place.
  template <class Call>
  std::invoke_result_t<Call> between_checks(const std::stop_token& stop, const Call& call);
  Result<> read_identity(const std::stop_token& stop);

  const std::shared_ptr<Shared> shared_;
  const Duration patience_;
};

}  // namespace tideline::repo
