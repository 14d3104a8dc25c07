#include "repo/store/repository.h"

#include "base/checksum.h"
#include "base/error_cause.h"
#include "base/ids.h"
#include "repo/store/codec.h"
#include "repo/store/crypto.h"
#include "runtime/backoff.h"

namespace tideline::repo {
namespace {

// The one object that is never encrypted: the shard's id, a salt, and a proof of the key if there is one.
constexpr Format kIdentityFormat{"TLREPOID", 1};
constexpr const char* kKeepsRemovedKey = "keeps-removed";
constexpr std::size_t kMinKeyLength = 16;
// Until a repository has answered once, its address may just be wrong.
constexpr Duration kFirstPatience = 15s;

Bytes proof_of(ByteView master_key, const std::string& shard_id) {
  return derive_key(master_key, "proof for " + shard_id);
}

}  // namespace

struct Repository::Shared {
  Shared(RepositoryOptions given, std::unique_ptr<Store> opened, std::shared_ptr<Tally> counted)
      : options(std::move(given)), store(std::move(opened)), tally(std::move(counted)) {}

  RepositoryOptions options;  // Only the key changes, under the mutex.
  const std::unique_ptr<Store> store;
  const std::shared_ptr<Tally> tally;
  std::shared_ptr<Shared> first;  // Only a second repository has these two.
  WriteCheck may_write;
  std::atomic<bool> objects_stay = false;
  std::atomic<bool> keeps_removed = false;
  Mutex mutex;
  // Both are set once, and guarded by the mutex.
  Bytes identity;
  std::unique_ptr<const Codec> codec;
};

Result<std::shared_ptr<Repository>> Repository::open(const RepositoryOptions& options,
                                                     std::shared_ptr<Tally> tally) {
  if (!options.key.empty() && options.key.size() < kMinKeyLength) {
    return fail(ErrorCode::kInvalid,
                "the repository's key is under {} characters; make one with `openssl rand -hex 32`",
                kMinKeyLength);
  }
  auto store = TRY(Store::open(options));
  return std::make_shared<Repository>(std::make_shared<Shared>(options, std::move(store), std::move(tally)),
                                      Duration());
}

const std::string& Repository::url() const { return shared_->options.url; }
Store& Repository::store() const { return *shared_->store; }

bool Repository::is_encrypted() const {
  const std::lock_guard lock(shared_->mutex);
  return !shared_->options.key.empty();
}

void Repository::reload(const RepositoryOptions& options) {
  store().use_credentials(options.s3);
  const std::lock_guard lock(shared_->mutex);
  if (!shared_->codec && (options.key.empty() || options.key.size() >= kMinKeyLength))
    shared_->options.key = options.key;
}

template <class Call>
std::invoke_result_t<Call> Repository::patiently(const std::stop_token& stop, const Call& call) {
  const Instant began = now();
  auto outcome = call();
  for (Backoff pause(10ms, 2s); !outcome && outcome.error().code == ErrorCode::kUnavailable;) {
    if (const std::lock_guard lock(shared_->mutex);
        now() >= began + (shared_->codec ? patience_ : std::min(patience_, kFirstPatience))) {
      break;
    }
    if (!sleep_for(pause.next(), stop)) return fail(ErrorCode::kStopped, "stopped");
    // Whatever answers after an outage may not be this repository.
    const Result<> present = confirm_present(stop);
    outcome = present ? call() : fail(present.error());
  }
  return outcome;
}

Result<> Repository::create(const std::stop_token& stop) {
  CHECK(!shared_->options.shard_id.empty());
  const Result<> found = connect_to_write(stop);
  // A shard with a tally has a repository, wherever that may be.
  if (found || found.error().code != ErrorCode::kNotFound || shared_->tally->known() != 0 ||
      shared_->tally->is_lost())
    return found;
  for (const std::string& folder : TRY(shared_->store->list("", stop)).folders) {
    if (folder != "log" && folder != "backups") continue;
    if (connect(stop)) break;  // Another node of this shard has just made it.
    return fail(ErrorCode::kCorrupt,
                "{} holds {}/ but lacks the object `{}`; put that back, or use an empty place", url(), folder,
                kIdentityKey);
  }

  std::unique_lock lock(shared_->mutex);
  Bytes identity = shared_->identity;
  const std::string key = shared_->options.key;
  lock.unlock();
  if (identity.empty()) {
    const std::string salt = random_hex(16);
    Encoder(identity)
        .put_sized(shared_->options.shard_id)
        .put_sized(salt)
        .put_sized(key.empty() ? Bytes() : proof_of(stretch_key(key, salt), shared_->options.shard_id));
    identity = kIdentityFormat.seal(identity);
  }
  TRY(shared_->store->create(stop));
  auto stored = shared_->store->put(kIdentityKey, Blob(identity), stop);
  if (!stored && stored.error().code != ErrorCode::kExists) return stored;
  return connect_to_write(stop);
}

Result<> Repository::adopt(const std::stop_token& stop) {
  TRY(create(stop));
  return Tally::adopt(store(), stop);
}

Result<> Repository::advance_tally(const std::stop_token& stop) {
  return TRY(shared_->tally->advance(store(), stop)) ? Result<>() : refuse_as_stale(stop);
}

Result<> Repository::outdate_copies(const std::stop_token& stop) {
  if (shared_->tally->known() != 0) return advance_tally(stop);
  return fail(ErrorCode::kUnavailable, "the primary has yet to leave its first pulse and count in {}", url());
}

Result<> Repository::connect(const std::stop_token& stop) {
  return patiently(stop, [&] { return read_identity(stop); });
}

Result<> Repository::read_identity(const std::stop_token& stop) {
  Blob identity;
  auto found = shared_->store->get(kIdentityKey, identity, stop);
  if (!found && found.error().code == ErrorCode::kNotFound) {
    return fail(ErrorCode::kNotFound,
                "there is no repository at {} (no object `{}`); check the address and the mount", url(),
                kIdentityKey);
  }
  TRY(std::move(found));
  return accept_identity(identity.view());
}

Result<std::string> Repository::read_shard_id(const std::stop_token& stop) const {
  Blob identity;
  TRY(store().get(kIdentityKey, identity, stop));
  return std::string(Decoder(TRY(kIdentityFormat.open(identity.view()))).get_sized());
}

Result<> Repository::connect_to_write(const std::stop_token& stop) {
  shared_->tally->catch_up(stop);
  TRY(connect(stop));
  TRY(patiently(stop, [&] { return confirm_current(stop); }));
  if (shared_->may_write) TRY(shared_->may_write(*this, stop));
  TRY(patiently(stop, [&] { return check_that_objects_stay(stop); }));
  return prepare(stop);
}

Result<> Repository::prepare(const std::stop_token& stop) {
  return patiently(stop, [&] { return store().prepare(stop); });
}

// Some S3 servers ignore the condition on a put. A backup and its expiry could then both win.
Result<> Repository::check_that_objects_stay(const std::stop_token& stop) {
  if (shared_->objects_stay || !is_s3()) return {};
  std::unique_lock lock(shared_->mutex);
  const Blob identity(shared_->identity);
  lock.unlock();
  if (auto stored = shared_->store->put(kIdentityKey, identity, stop); !stored) {
    if (stored.error().code == ErrorCode::kDiskFull) return {};  // Expiry must still get in.
    if (stored.error().code != ErrorCode::kExists) return stored;
    shared_->objects_stay = true;
    return {};
  }
  return fail(
      ErrorCode::kUnsupported,
      "the server of {} ignores `If-None-Match: *` and overwrites objects; upgrade it, or use a folder",
      url());
}

Result<> Repository::accept_identity(ByteView identity) {
  const auto payload = kIdentityFormat.open(identity);
  if (!payload)
    return fail(payload.error().context(fmt::format("the object `{}` in {}", kIdentityKey, url())));
  Decoder in(*payload);
  const std::string shard_id(in.get_sized());
  const ByteView salt = in.get_sized();
  const ByteView proof = in.get_sized();
  if (!in.finished() || kIdentityFormat.seal(*payload) != identity)
    return fail(ErrorCode::kCorrupt, "the object `{}` is damaged", kIdentityKey);

  if (!shared_->options.shard_id.empty() && shard_id != shared_->options.shard_id) {
    return fail(ErrorCode::kDenied,
                "the repository {} belongs to another shard; give this one a place of its own", url());
  }
  const std::lock_guard lock(shared_->mutex);
  if (proof.empty() != shared_->options.key.empty()) {
    return fail(ErrorCode::kDenied, "the repository {} is {}", url(),
                proof.empty() ? "not encrypted, but a key was given; drop repo_key_file, and add an "
                                "encrypted place as `second_repo`"
                              : "encrypted; name the file that holds its key in repo_key_file");
  }
  if (shared_->codec) {
    if (identity == shared_->identity) return {};
    return fail(ErrorCode::kDenied,
                "the repository at {} was replaced while in use; restart to use the new one", url());
  }
  Bytes master_key = proof.empty() ? Bytes() : stretch_key(shared_->options.key, salt);
  if (!proof.empty() && proof != proof_of(master_key, shard_id)) {
    return fail(ErrorCode::kDenied,
                "wrong key for the repository {}; use the key that it was created with. To change keys, add "
                "a new place as `second_repo`",
                url());
  }
  shared_->identity = identity;
  shared_->codec =
      std::make_unique<Codec>(shard_id, std::move(master_key), shared_->options.compression_level);
  return {};
}

Result<const Codec*> Repository::codec(const std::stop_token& stop) {
  if (const std::lock_guard lock(shared_->mutex); shared_->codec) return shared_->codec.get();
  TRY(patiently(stop, [&] { return confirm_present(stop); }));
  const std::lock_guard lock(shared_->mutex);
  return shared_->codec.get();
}

// An unmounted disk looks just like an empty one, so nothing counts as absent without this check.
Result<> Repository::confirm_present(const std::stop_token& stop) {
  auto present = read_identity(stop);
  if (present) return {};
  // Nor may damage to the identity pass for damage to the object that the caller asked for.
  const std::lock_guard lock(shared_->mutex);
  if (present.error().code == ErrorCode::kNotFound || (shared_->codec && is_about_contents(present.error())))
    present.error().code = ErrorCode::kUnavailable;
  return present;
}

void Repository::make_second_to(const Repository& first, WriteCheck may_write) {
  shared_->first = first.shared_;
  shared_->may_write = std::move(may_write);
}

// A link, a mount or another host name hides that from the settings. Each identity has a random salt.
Result<> Repository::require_own_place() const {
  if (!shared_->first) return {};
  const auto identity_of = [](Shared& shared) {
    const std::lock_guard lock(shared.mutex);
    return shared.identity;
  };
  if (const Bytes own = identity_of(*shared_); own.empty() || own != identity_of(*shared_->first)) return {};
  return fail(ErrorCode::kInvalid,
              "{} is the first repository by another name, or a copy of it; give second_repo an empty place "
              "of its own",
              url());
}

Result<> Repository::confirm_current(const std::stop_token& stop) {
  TRY(require_own_place());
  return TRY(shared_->tally->is_current(store(), stop)) ? Result<>() : refuse_as_stale(stop);
}

Result<> Repository::refuse_as_stale(const std::stop_token& stop) {
  TRY(confirm_present(stop));
  if (shared_->tally->is_lost()) {
    return fail(ErrorCode::kUnavailable,
                "this node cannot read its file `repository-tally`, and so cannot tell {} from an old copy. "
                "Start another node, or accept the place with `tideline backup init`",
                url());
  }
  return fail(
      ErrorCode::kUnavailable, ErrorCause::kOldCopy,
      "{} is an old copy of the repository, and lacks what the shard has stored since. Check the mount or "
      "the address; if the newer one is lost, accept this one with `tideline backup init{}`",
      url(), shared_->first ? " --second" : "");
}

// The place may be swapped at any moment, either way. So whatever changes it, or says what it lacks, is
// checked on both sides.
template <class Call>
std::invoke_result_t<Call> Repository::between_checks(const std::stop_token& stop, const Call& call) {
  return patiently(stop, [&]() -> std::invoke_result_t<Call> {
    TRY(confirm_current(stop));
    auto outcome = call();
    if (outcome || outcome.error().code == ErrorCode::kExists) TRY(confirm_current(stop));
    return outcome;
  });
}

Result<> Repository::store_object(const std::string& key, const Blob& contents, const std::stop_token& stop,
                                  Pace pace) {
  return between_checks(stop, [&] { return store().put(key, contents, stop, pace); });
}

Result<> Repository::put(const std::string& key, ByteView contents, Blob& scratch,
                         const std::stop_token& stop, Pace pace, const std::function<void()>& on_encoded,
                         const Framing& framing) {
  const Codec* format = TRY(codec(stop));
  TRY(format->encode_in_frames(key, contents, framing, scratch, pace));
  if (on_encoded) on_encoded();
  return put_encoded(key, contents, scratch, stop, pace);
}

Result<> Repository::put_encoded(const std::string& key, ByteView contents, Blob& scratch,
                                 const std::stop_token& stop, Pace pace) {
  auto stored = store_object(key, scratch, stop, pace);
  if (stored || stored.error().code != ErrorCode::kExists) return stored;
  Blob existing;
  TRY(get(key, existing, scratch, stop));
  if (existing.view() == contents) return {};
  return fail(ErrorCode::kExists, "{} is already in the repository, with other contents", key);
}

Result<> Repository::put(const std::string& key, ByteView contents, const std::stop_token& stop) {
  Blob scratch;
  TRY(TRY(codec(stop))->encode(key, contents, scratch));
  return put_encoded(key, contents, scratch, stop, Pace::kFlatOut);
}

// An object is damaged only if it reads so on both sides of a sound answer from the same place.
template <class Call>
std::invoke_result_t<Call> Repository::doubting_damage(const std::stop_token& stop, const Call& read) {
  if (auto first = read(); first || first.error().code != ErrorCode::kCorrupt) return first;
  TRY(patiently(stop, [&] { return confirm_present(stop); }));
  return read();
}

Result<> Repository::get(const std::string& key, Blob& contents, Blob& scratch, const std::stop_token& stop) {
  const Codec* format = TRY(codec(stop));
  return doubting_damage(stop, [&]() -> Result<> {
    TRY(get_plain(key, scratch, stop));
    return format->decode(key, scratch, contents);
  });
}

Result<std::optional<FrameDirectory>> Repository::get_directory(const std::string& key,
                                                                std::size_t expected_bytes, Blob& scratch,
                                                                const std::stop_token& stop) {
  const Codec* format = TRY(codec(stop));
  return doubting_damage(stop, [&]() -> Result<std::optional<FrameDirectory>> {
    TRY(get_plain(key, scratch, stop, ByteRange{0, std::max(expected_bytes, Codec::kLeadBytes)}));
    const std::optional<std::uint64_t> end = Codec::directory_end(scratch.view());
    if (!end) return std::nullopt;
    if (*end > scratch.size()) TRY(get_plain(key, scratch, stop, ByteRange{0, *end}));
    return TRY(format->decode_directory(key, scratch.view()));
  });
}

Result<ByteView> Repository::get_part(const std::string& key, const FrameDirectory& directory, ByteRange part,
                                      ObjectBuffers& buffers, const std::stop_token& stop) {
  const Codec* format = TRY(codec(stop));
  if (part.bytes == 0) return ByteView();
  const FrameDirectory::Span frames = directory.holding(part);
  TRY(doubting_damage(stop, [&]() -> Result<> {
    TRY(get_plain(key, buffers.scratch, stop, directory.stored(frames)));
    return format->decode_frames(key, directory, frames, buffers.scratch.span(), buffers.contents);
  }));
  return buffers.contents.view().substr(part.offset - directory.content_starts[frames.first], part.bytes);
}

Result<> Repository::put_plain(const std::string& key, const Blob& contents, const std::stop_token& stop) {
  return store_object(key, contents, stop, Pace::kFlatOut);
}

Result<> Repository::get_plain(const std::string& key, Blob& contents, const std::stop_token& stop,
                               std::optional<ByteRange> range) {
  return patiently(stop, [&]() -> Result<> {
    // Only the second look has a check before it.
    for (int look = 0; look < 2; ++look) {
      auto found = store().get(key, contents, stop, range);
      if (found || found.error().code != ErrorCode::kNotFound) return found;
      TRY(confirm_present(stop));
      TRY(confirm_current(stop));
    }
    return fail(ErrorCode::kNotFound, "{} is missing from the repository", key);
  });
}

Result<Bytes> Repository::get(const std::string& key, const std::stop_token& stop) {
  Blob contents;
  Blob scratch;
  TRY(get(key, contents, scratch, stop));
  return Bytes(contents.view());
}

Result<Listing> Repository::list(const std::string& folder, const std::stop_token& stop,
                                 std::span<const std::string> shares) {
  TRY(codec(stop));
  return patiently(stop, [&]() -> Result<Listing> {
    // A disk may be away for just the time of one look.
    const int looks = is_s3() && shared_->tally->known() != 0 ? 1 : 2;
    TRY(confirm_current(stop));
    Listing listing;
    for (int look = 0; look < looks; ++look) {
      listing = TRY(store().list(folder, stop, shares));
      if (!listing.objects.empty() || !listing.folders.empty()) break;
      TRY(confirm_present(stop));
    }
    TRY(confirm_current(stop));
    return listing;
  });
}

Result<> Repository::remove(const std::string& key, const std::stop_token& stop) {
  TRY(remove_all({&key, 1}, stop));
  return {};
}

Result<std::uint64_t> Repository::remove_all(std::span<const std::string> keys, const std::stop_token& stop) {
  TRY(codec(stop));
  return between_checks(stop, [&] { return store().remove_all(keys, stop); });
}

Result<Removal> Repository::tidy(std::span<const std::string> keys, const std::stop_token& stop) {
  if (keys.empty()) return Removal::kGone;
  TRY(codec(stop));
  return between_checks(stop, [&] { return store().tidy(keys, stop); });
}

Result<bool> Repository::keeps_removed(const std::stop_token& stop) {
  if (is_s3() && !shared_->keeps_removed &&
      TRY(patiently(stop, [&] { return store().has(kKeepsRemovedKey, stop); })))
    shared_->keeps_removed = true;
  return shared_->keeps_removed.load();
}

Result<> Repository::try_removal(const std::stop_token& stop) {
  if (!is_s3() || TRY(keeps_removed(stop))) return {};
  const std::string trial = "trial-" + random_hex(8);
  TRY(put(trial, {}, stop));
  return TRY(tidy({&trial, 1}, stop)) == Removal::kGone ? Result<>() : put(kKeepsRemovedKey, {}, stop);
}

}  // namespace tideline::repo
