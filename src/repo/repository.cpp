#include "repo/repository.h"

#include "base/checksum.h"
#include "base/ids.h"
#include "repo/codec.h"
#include "repo/crypto.h"

namespace tideline::repo {
namespace {

// The one object that is never encrypted: the shard's id, a salt, and a proof of the key if there is one.
constexpr Format kIdentityFormat{"TLREPOID", 1};
constexpr std::size_t kMinKeyLength = 16;

Bytes proof_of(ByteView master_key, const std::string& shard_id) {
  return derive_key(master_key, "proof for " + shard_id);
}

}  // namespace

Result<std::shared_ptr<Repository>> Repository::open(const RepositoryOptions& options) {
  if (!options.key.empty() && options.key.size() < kMinKeyLength) {
    return fail(ErrorCode::kInvalid,
                "the repository's key is under {} characters; make one with `openssl rand -hex 32`",
                kMinKeyLength);
  }
  auto store = TRY(Store::open(options));
  return std::make_shared<Repository>(options, std::move(store));
}

Repository::Repository(RepositoryOptions options, std::unique_ptr<Store> store)
    : options_(std::move(options)), store_(std::move(store)) {}

Repository::~Repository() = default;

Result<> Repository::create(const std::stop_token& stop) {
  CHECK(!options_.shard_id.empty());
  if (auto found = connect_to_write(stop); found || found.error().code != ErrorCode::kNotFound) return found;
  for (const std::string& folder : TRY(store_->list("", stop)).folders) {
    if (folder != "log" && folder != "backups") continue;
    if (connect(stop)) break;  // Another node of this shard has just made it.
    return fail(ErrorCode::kCorrupt,
                "{} holds {}/ but lacks the object `{}`; put that back, or use an empty place", url(), folder,
                kIdentityKey);
  }

  std::unique_lock lock(mutex_);
  Bytes identity = identity_;
  lock.unlock();
  if (identity.empty()) {
    const std::string salt = random_hex(16);
    Encoder(identity)
        .put_sized(options_.shard_id)
        .put_sized(salt)
        .put_sized(options_.key.empty() ? Bytes()
                                        : proof_of(stretch_key(options_.key, salt), options_.shard_id));
    identity = kIdentityFormat.seal(identity);
  }
  TRY(store_->create(stop));
  auto stored = store_->put(kIdentityKey, Blob(identity), stop);
  if (!stored && stored.error().code != ErrorCode::kExists) return stored;
  return connect_to_write(stop);
}

Result<> Repository::connect(const std::stop_token& stop) {
  Blob identity;
  auto found = store_->get(kIdentityKey, identity, stop);
  if (!found && found.error().code == ErrorCode::kNotFound) {
    return fail(ErrorCode::kNotFound,
                "there is no repository at {} (no object `{}`); check the address and the mount", url(),
                kIdentityKey);
  }
  TRY(std::move(found));
  return accept_identity(identity.view());
}

Result<> Repository::connect_to_write(const std::stop_token& stop) {
  TRY(connect(stop));
  TRY(check_that_objects_stay(stop));
  return store_->prepare(stop);
}

// Some S3 servers ignore the condition on a put. A backup and its expiry could then both win.
Result<> Repository::check_that_objects_stay(const std::stop_token& stop) {
  if (objects_stay_ || !url().starts_with("s3://")) return {};
  std::unique_lock lock(mutex_);
  const Blob identity(identity_);
  lock.unlock();
  if (auto stored = store_->put(kIdentityKey, identity, stop); !stored) {
    if (stored.error().code == ErrorCode::kDiskFull) return {};  // Expiry must still get in.
    if (stored.error().code != ErrorCode::kExists) return stored;
    objects_stay_ = true;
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

  if (!options_.shard_id.empty() && shard_id != options_.shard_id) {
    return fail(ErrorCode::kDenied,
                "the repository {} belongs to another shard; give this one a place of its own", url());
  }
  if (proof.empty() != options_.key.empty()) {
    return fail(ErrorCode::kDenied, "the repository {} is {}", url(),
                proof.empty()
                    ? "not encrypted, but a key was given; drop repo_key_file, or use a new repository"
                    : "encrypted; name the file that holds its key in repo_key_file");
  }
  const std::lock_guard lock(mutex_);
  if (codec_) {
    if (identity == identity_) return {};
    return fail(ErrorCode::kDenied,
                "the repository at {} was replaced while in use; restart to use the new one", url());
  }
  Bytes master_key = proof.empty() ? Bytes() : stretch_key(options_.key, salt);
  if (!proof.empty() && proof != proof_of(master_key, shard_id)) {
    return fail(ErrorCode::kDenied, "wrong key for the repository {}; use the key that it was created with",
                url());
  }
  identity_ = identity;
  codec_ = std::make_unique<Codec>(shard_id, std::move(master_key), options_.compression_level);
  return {};
}

Result<const Codec*> Repository::codec(const std::stop_token& stop) {
  if (const std::lock_guard lock(mutex_); codec_) return codec_.get();
  TRY(confirm_present(stop));
  const std::lock_guard lock(mutex_);
  return codec_.get();
}

// An unmounted disk looks just like an empty one, so nothing counts as absent without this check.
Result<> Repository::confirm_present(const std::stop_token& stop) {
  auto present = connect(stop);
  if (!present && present.error().code == ErrorCode::kNotFound)
    present.error().code = ErrorCode::kUnavailable;
  return present;
}

Result<> Repository::put(const std::string& key, ByteView contents, Blob& scratch,
                         const std::stop_token& stop, Pace pace) {
  TRY(TRY(codec(stop))->encode(key, contents, scratch, pace));
  auto stored = store_->put(key, scratch, stop, pace);
  if (stored || stored.error().code != ErrorCode::kExists) return stored;
  Blob existing;
  TRY(get(key, existing, scratch, stop));
  if (existing.view() == contents) return {};
  return fail(ErrorCode::kExists, "{} is already in the repository, with other contents", key);
}

Result<> Repository::put(const std::string& key, ByteView contents, const std::stop_token& stop) {
  Blob scratch;
  return put(key, contents, scratch, stop);
}

Result<> Repository::get(const std::string& key, Blob& contents, Blob& scratch, const std::stop_token& stop) {
  const Codec* format = TRY(codec(stop));
  auto found = store_->get(key, scratch, stop);
  if (found) return format->decode(key, scratch, contents);
  if (found.error().code != ErrorCode::kNotFound) return found;
  TRY(confirm_present(stop));
  return fail(ErrorCode::kNotFound, "{} is missing from the repository", key);
}

Result<Bytes> Repository::get(const std::string& key, const std::stop_token& stop) {
  Blob contents;
  Blob scratch;
  TRY(get(key, contents, scratch, stop));
  return Bytes(contents.view());
}

Result<Listing> Repository::list(const std::string& folder, const std::stop_token& stop) {
  TRY(codec(stop));
  Listing listing = TRY(store_->list(folder, stop));
  if (listing.objects.empty() && listing.folders.empty()) TRY(confirm_present(stop));
  return listing;
}

Result<> Repository::remove(const std::string& key, const std::stop_token& stop) {
  TRY(codec(stop));
  return store_->remove(key, stop);
}

}  // namespace tideline::repo
