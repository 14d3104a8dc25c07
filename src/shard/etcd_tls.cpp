#include "shard/etcd_tls.h"

#include "runtime/file.h"

namespace tideline {
namespace {

// An empty file must not pass for one that is not set, or the system's authorities would be trusted.
Result<std::string> read_pem(const Path& file) {
  std::string text = TRY(read_file(file));
  if (text.empty()) return fail(ErrorCode::kInvalid, "{} is empty", file.string());
  return text;
}

}  // namespace

Result<EtcdTls::Texts> EtcdTls::read(const TlsFiles& files) {
  Texts texts;
  if (!files.authority.empty()) texts.authority = TRY(read_pem(files.authority));
  if (files.certificate.empty()) return texts;
  texts.certificate = TRY(read_pem(files.certificate));
  texts.key = TRY(read_pem(files.key));
  return texts;
}

Result<EtcdTls::Texts> EtcdTls::texts() {
  const MutexLock lock(mutex_);
  if (!texts_) texts_ = TRY(read(files_));
  return *texts_;
}

void EtcdTls::replace(Texts texts) {
  const MutexLock lock(mutex_);
  texts_ = std::move(texts);
}

}  // namespace tideline
