#pragma once

#include <cstdint>
#include <map>
#include <vector>

#include "log/control.h"

namespace tideline {

// Notices page versions that were lost in all their copies. The control file keeps a digest of what each
// family of them comes to on disk. While the journal takes a batch, which a crash keeps or loses whole, it
// names the digests of both outcomes. So nothing that is stored later can make up for a loss.
//
// Thread-safe, but all calls other than admit() are for one task at a time.
class VersionDigests {
 public:
  // What a stored version adds to its family's digest. One that was never stored adds nothing.
  [[nodiscard]] static std::uint64_t share_of(PageId page, Lsn stored);
  // What a batch adds, by family.
  using Steps = std::map<std::size_t, std::uint64_t>;

  // Without a control file there are none.
  explicit VersionDigests(Control* control);

  // When a family has been read. False if it is not as recorded. Release 0.4.0 recorded a lower bound of the
  // `sum` of its ranks instead.
  [[nodiscard]] bool admit(std::size_t family, std::uint64_t digest, PositionSum sum);
  // For a family that has not been read. False unless this is its only digest: of two, only its versions can
  // tell which one a crash left.
  [[nodiscard]] bool admit_unread(std::size_t family, std::uint64_t digest);
  // From the next record on, the families that were admitted so far must be found as they were.
  void adopt_admitted();

  // Before the journal takes a batch, and afterwards.
  [[nodiscard]] Result<> announce(const Steps& steps);
  void advance(const Steps& steps);
  // Makes what was adopted and advanced durable.
  [[nodiscard]] Result<> record() { return announce({}); }

 private:
  enum class Stage : std::uint8_t { kUnread, kAdmitted, kAdopted };
  struct Family {
    PositionSum recorded = 0;  // As found in the control file.
    std::uint64_t digest = 0;
    Stage stage = Stage::kUnread;
  };

  Control* const control_;
  Mutex mutex_;
  std::vector<Family> families_ GUARDED_BY(mutex_);
};

}  // namespace tideline
