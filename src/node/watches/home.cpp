#include "node/watches/home.h"

#include "base/checksum.h"

namespace tideline {
namespace {

constexpr Format kFormat{"TLNDHOME", 1};

}  // namespace

Home::Home(const Path& data_dir) : file_(data_dir / "home"), present_(FolderIdentity::of(data_dir)) {
  if (!present_) return;
  const Bytes stored = read_file(file_).value_or(Bytes());
  const Result<ByteView> earlier = kFormat.open(stored);
  is_new_ = !earlier || present_->differs_from(Decoder(*earlier).get<FolderIdentity>());
  if (!earlier) settle();
}

// If it cannot be stored, the question only comes up again at the next start.
void Home::settle() {
  if (is_new_.exchange(false) && present_) (void)replace_file(file_, kFormat.seal(bytes_of(*present_)));
}

}  // namespace tideline
