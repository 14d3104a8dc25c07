// Ownership of OpenSSL's objects, the types in which it takes bytes, and its errors as text.
#pragma once

#include <openssl/err.h>

#include <memory>
#include <string>
#include <system_error>

#include "base/bytes.h"

namespace tideline::openssl {

template <class T, auto Free>
struct Deleter {
  void operator()(T* object) const { Free(object); }
};

template <class T, auto Free>
using Owned = std::unique_ptr<T, Deleter<T, Free>>;

inline const unsigned char* in(ByteView bytes) {
  return reinterpret_cast<const unsigned char*>(bytes.data());
}
inline unsigned char* out(ByteSpan bytes) { return reinterpret_cast<unsigned char*>(bytes.data()); }
inline int size_of(ByteView bytes) { return static_cast<int>(bytes.size()); }

// The first cause in this thread's error queue, which it empties.
inline std::string take_error() {
  const unsigned long code = ERR_get_error();
  ERR_clear_error();
  if (ERR_SYSTEM_ERROR(code)) return std::generic_category().message(ERR_GET_REASON(code));
  const char* reason = ERR_reason_error_string(code);
  return reason != nullptr ? reason : "unknown cause";
}

}  // namespace tideline::openssl
