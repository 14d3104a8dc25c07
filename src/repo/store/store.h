// Where a repository's objects live: a folder or S3.
#pragma once

#include <atomic>
#include <memory>
#include <optional>
#include <set>
#include <span>
#include <stop_token>
#include <string>
#include <vector>

#include "base/memory.h"
#include "repo/store/options.h"
#include "repo/store/pace.h"

namespace tideline::repo {

struct ByteRange {
  std::uint64_t offset = 0;
  std::uint64_t bytes = 0;

  [[nodiscard]] std::uint64_t end() const { return offset + bytes; }
};

// Reusable memory for one object, fit for direct I/O. Copies share the memory, so that a call which
// was abandoned in a hung system call can keep it alive. Discard a blob after kStopped.
class Blob {
 public:
  Blob() = default;
  explicit Blob(ByteView contents);

  void reserve(std::size_t capacity);
  // New bytes have no particular value.
  void resize(std::size_t size);
  void append(ByteView bytes);
  // Keeps what it has of that range.
  void cut_to(ByteRange range);
  [[nodiscard]] char* data() const { return memory_ ? memory_->data() : nullptr; }
  [[nodiscard]] std::size_t size() const { return size_; }
  [[nodiscard]] ByteView view() const { return {data(), size_}; }
  [[nodiscard]] ByteSpan span() const { return {data(), size_}; }
  // Rounded up to whole blocks of direct I/O.
  [[nodiscard]] ByteSpan padded_span() const;

 private:
  std::shared_ptr<AlignedBuffer> memory_;
  std::size_t size_ = 0;
};

// A thread that reads many objects keeps one pair.
struct ObjectBuffers {
  Blob contents;
  Blob scratch;
};

inline constexpr std::uint64_t kMaxObjectBytes = 512 * kMiB;
inline constexpr const char* kInColdStorage = "is in cold storage, and must be fetched back from there first";
// The object that makes a place a repository.
inline constexpr const char* kIdentityKey = "repository";

// What lies directly in a folder, each sorted by name.
struct Listing {
  struct Object {
    std::string name;
    std::uint64_t bytes;
  };
  std::vector<Object> objects;
  std::vector<std::string> folders;
  std::set<std::string> cold;  // Those of the objects that cannot be read until they are fetched back.
};

// Whether S3 has accepted the credentials, and refused them the right.
[[nodiscard]] bool lacks_right(const Error& error);

// What became of objects that are no longer needed.
enum class Removal : std::uint8_t {
  kGone,
  kHidden,  // The bucket keeps them as old versions.
  kDenied,  // The key may not delete.
};

// Keys are paths such as "a/b/c"; the top folder is "". Thread-safe, and every call gives kStopped
// promptly on `stop`, and kUnavailable if the place stays silent. A put that failed or was stopped may still
// take effect, but only whole.
class Store {
 public:
  static Result<std::unique_ptr<Store>> open(const RepositoryOptions& options);
  virtual ~Store() = default;

  // Only this call creates the top folder: an unmounted disk must not become a new, empty repository.
  [[nodiscard]] virtual Result<> create(const std::stop_token& stop) = 0;
  // Makes ready for put() a repository that was copied without its empty folders, and no other place.
  [[nodiscard]] virtual Result<> prepare(const std::stop_token& stop) = 0;
  // Atomic and durable. kExists if the key is taken.
  [[nodiscard]] Result<> put(const std::string& key, const Blob& contents, const std::stop_token& stop,
                             Pace pace = Pace::kFlatOut) {
    return counted(put_at_pace(key, contents, stop, pace));
  }
  // A range, which must not be empty, gives fewer bytes only where the object ends.
  [[nodiscard]] Result<> get(const std::string& key, Blob& into, const std::stop_token& stop,
                             std::optional<ByteRange> range = {}) {
    return counted(get_range(key, into, stop, range));
  }
  // put(), but only into a place that has `witness`, whatever is mounted or answers meanwhile. Else
  // kNotFound. The witness must lie in the same folder, and have the same contents.
  [[nodiscard]] virtual Result<> put_beside(const std::string& witness, const std::string& key,
                                            const Blob& contents, const std::stop_token& stop) = 0;
  // For a small object. Nothing if it is absent.
  [[nodiscard]] Result<std::optional<std::uint64_t>> size_of(const std::string& key,
                                                             const std::stop_token& stop) {
    return counted(find_size(key, stop));
  }
  [[nodiscard]] Result<bool> has(const std::string& key, const std::stop_token& stop) {
    return TRY(size_of(key, stop)).has_value();
  }
  // If every name of interest begins with one of `shares`, a store may list these side by side.
  [[nodiscard]] Result<Listing> list(const std::string& folder, const std::stop_token& stop,
                                     std::span<const std::string> shares = {}) {
    return counted(list_in_shares(folder, stop, shares));
  }
  // Removing what is absent succeeds. Gives the bytes that a bucket still keeps as old versions.
  [[nodiscard]] virtual Result<std::uint64_t> remove_all(std::span<const std::string> keys,
                                                         const std::stop_token& stop) = 0;
  [[nodiscard]] Result<> remove(const std::string& key, const std::stop_token& stop) {
    TRY(remove_all({&key, 1}, stop));
    return {};
  }
  // remove_all() for what may as well stay. After a denial it does not ask again for a while.
  [[nodiscard]] Result<Removal> tidy(std::span<const std::string> keys, const std::stop_token& stop);
  // A bucket has no limit that it would tell.
  [[nodiscard]] virtual Result<std::uint64_t> free_bytes(const std::stop_token& /*stop*/) {
    return UINT64_MAX;
  }
  // Rises for as long as the place answers reads and puts, however slowly.
  [[nodiscard]] std::uint64_t answers() const { return answers_; }
  // Rises with each of them that was given up, or turned away for now.
  [[nodiscard]] std::uint64_t unanswered() const { return unanswered_; }
  // Whether a call was given up for lack of an answer, and none has ended since.
  [[nodiscard]] virtual bool hangs() const { return false; }
  virtual void use_credentials(const S3Options& /*options*/) {}
  // Clears away what uploads that began before `before` and never finished have left behind.
  [[nodiscard]] virtual Result<> sweep(WallTime before, const std::stop_token& stop) = 0;

 private:
  template <class T>
  Result<T> counted(Result<T> outcome) {
    if (outcome || outcome.error().code == ErrorCode::kNotFound) ++answers_;
    if (!outcome && outcome.error().code == ErrorCode::kUnavailable) ++unanswered_;
    return outcome;
  }

  virtual Result<> put_at_pace(const std::string& key, const Blob& contents, const std::stop_token& stop,
                               Pace pace) = 0;
  virtual Result<> get_range(const std::string& key, Blob& into, const std::stop_token& stop,
                             std::optional<ByteRange> range) = 0;
  virtual Result<std::optional<std::uint64_t>> find_size(const std::string& key, const std::stop_token& stop);
  virtual Result<Listing> list_in_shares(const std::string& folder, const std::stop_token& stop,
                                         std::span<const std::string> shares) = 0;

  std::atomic<Instant> denied_until_{};
  std::atomic<std::uint64_t> answers_ = 0;
  std::atomic<std::uint64_t> unanswered_ = 0;
};

}  // namespace tideline::repo
