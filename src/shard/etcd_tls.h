#pragma once

#include <optional>

#include "runtime/net.h"
#include "runtime/sync.h"

namespace tideline {

// What connections to etcd show and trust. It is kept in memory, so that a file which a reload refused is
// used nowhere. Thread-safe.
class EtcdTls {
 public:
  // In PEM. Each is empty if its file is not set.
  struct Texts {
    std::string authority;
    std::string certificate;
    std::string key;
  };

  [[nodiscard]] static Result<Texts> read(const TlsFiles& files);

  explicit EtcdTls(TlsFiles files) : files_(std::move(files)) {}

  // Reads the files until that has succeeded once.
  [[nodiscard]] Result<Texts> texts();
  void replace(Texts texts);

 private:
  const TlsFiles files_;
  Mutex mutex_;
  std::optional<Texts> texts_ GUARDED_BY(mutex_);
};

}  // namespace tideline
