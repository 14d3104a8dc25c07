#include "log/kept_log.h"

#include "log/control.h"
#include "log/data_folder.h"
#include "log/kept/reader.h"
#include "runtime/either_stop.h"

namespace tideline {
namespace {

bool share_a_disk(const Path& one, const Path& other) {
  const Result<File> first = File::open(one);
  const Result<File> second = File::open(other);
  return first && second && &first->device() == &second->device();
}

// An owner that may come and go.
class CurrentOwner final : public RecordOwner {
 public:
  void set(RecordOwner* owner) {
    MutexLock lock(mutex_);
    owner_ = owner;
    const std::stop_source leaving = std::exchange(leaving_, {});
    lock.unlock();
    leaving.request_stop();
    const MutexLock listing(listing_mutex_);
  }

  Result<> list_needed(const Visit& visit, const std::stop_token& stop) override {
    const MutexLock listing(listing_mutex_);
    MutexLock lock(mutex_);
    RecordOwner* const owner = owner_;
    const EitherStop either(stop, leaving_.get_token());
    lock.unlock();
    if (owner == nullptr) return fail(ErrorCode::kStopped, "the pages are closed");
    return owner->list_needed(visit, either.token());
  }

  bool is_catching_up() const override {
    const MutexLock lock(mutex_);
    return owner_ != nullptr && owner_->is_catching_up();
  }

 private:
  Mutex listing_mutex_;
  mutable Mutex mutex_;
  RecordOwner* owner_ GUARDED_BY(mutex_) = nullptr;
  std::stop_source leaving_ GUARDED_BY(mutex_);
};

class FolderKeptLog final : public KeptLog {
 public:
  explicit FolderKeptLog(const Control& control)
      : control_(control),
        files_(control.data_dir()),
        history_(std::make_shared<const History>(control.state().history)) {}

  bool keeps_records() const override { return keeps_records_; }
  // A client could end a value with a forged record, which would be found in its place.
  bool can_keep(Lsn start, Lsn end, ByteView edits) const override {
    return keeps_records_ && end.bytes_since(start) <= kMostValueRecordBytes &&
           !(may_end_with_record(edits) && record_ending_at(edits, end, *history()));
  }
  void keep(Lsn end) override { files_.note_needed(end); }
  Result<> begin_keeping() override { return files_.begin_keeping(); }
  void note_unneeded(std::uint64_t records) override {
    files_.uncounted_bytes() += records * kMostValueRecordBytes;
  }

  Result<> read(std::span<const Lsn> ends, Urgency urgency, const Found& found) override {
    return reader_.read(ends, *history(), urgency, found);
  }

  void set_owner(RecordOwner* owner) override {
    if (owner != nullptr) {
      keeps_records_ =
          share_a_disk(files_.folder(), control_.data_dir() / data_folder::kPages) && files_.begin_keeping();
    }
    files_.watch_from(owner != nullptr ? control_.state().redo : Lsn::max());
    owner_.set(owner);
  }
  KeptStatistics statistics() const override { return files_.statistics(); }

  void set_recent_log(CopyRecent copy) override { reader_.set_recent_log(std::move(copy)); }
  void set_history(const History& history) override {
    const MutexLock lock(mutex_);
    history_ = std::make_shared<const History>(history);
  }
  std::size_t usual_record_bytes() const override { return reader_.usual_record_bytes(); }
  KeptFiles& files() override { return files_; }
  RecordOwner& owner() override { return owner_; }

 private:
  std::shared_ptr<const History> history() const {
    const MutexLock lock(mutex_);
    return history_;
  }

  const Control& control_;
  KeptFiles files_;
  KeptReader reader_{files_};
  CurrentOwner owner_;
  std::atomic<bool> keeps_records_ = false;
  mutable Mutex mutex_;
  std::shared_ptr<const History> history_ GUARDED_BY(mutex_);
};

}  // namespace

std::unique_ptr<KeptLog> KeptLog::create(const Control& control) {
  return std::make_unique<FolderKeptLog>(control);
}

}  // namespace tideline
