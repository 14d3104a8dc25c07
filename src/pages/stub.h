// A *stub* is what stays in memory of a page that has left its frame: enough to log certain edits of it
// without a read. This folder keeps stubs. The layer that knows the page's layout makes and reads them.
#pragma once

#include <array>

#include "pages/edit.h"

namespace tideline {

// It describes its page at one position, and so never turns false. It only gets out of date.
struct Stub {
  static constexpr std::size_t kMostContentBytes = 400;

  [[nodiscard]] ByteView view() const { return {content.data(), size}; }

  Lsn position;
  std::uint32_t body_crc = 0;
  std::uint32_t body_check = 0;
  std::size_t size = 0;
  std::array<char, kMostContentBytes> content;  // NOLINT(*-member-init): only `size` bytes count.
};

class StubRules {
 public:
  // Whether the edit seems to be of the kind that a stub allows.
  [[nodiscard]] virtual bool calls_for_stub(const Edit& edit) const = 0;
  // Sets the stub's content. False if the page can have none.
  [[nodiscard]] virtual bool describe(const char* body, Stub& stub) const = 0;
  // Whether edits have made the content less useful than describe() would make it now.
  [[nodiscard]] virtual bool is_worn(const Stub& stub) const = 0;
  // Gives the stub the content and the checksums that follow from these runs. False if it cannot tell them,
  // or is of no use afterwards. The stub is then left in any state.
  [[nodiscard]] virtual bool advance(Stub& stub, const Edit& edit) const = 0;
  // Whether all that the content says is true of this body.
  [[nodiscard]] virtual bool is_true_of(const char* body, const Stub& stub) const = 0;

 protected:
  ~StubRules() = default;
};

}  // namespace tideline
