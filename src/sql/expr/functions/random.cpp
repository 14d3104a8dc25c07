#include <openssl/rand.h>

#include <algorithm>
#include <cmath>
#include <random>

#include "sql/expr/function.h"

namespace tideline::sql {
namespace {

using enum TypeId;

constexpr std::int64_t kMaxRandomBytes = 1024;  // As in pgcrypto.

// OpenSSL's generator, drawn a block at a time: each call has a fixed cost worth kilobytes.
class RandomPool {
 public:
  using result_type = std::uint64_t;
  static constexpr result_type min() { return 0; }
  static constexpr result_type max() { return ~result_type{0}; }

  static RandomPool& of_this_thread() {
    thread_local RandomPool pool;
    return pool;
  }

  // Good until the next call.
  ByteView take(std::size_t size) {
    if (size > block_.size() - used_) refill();
    used_ += size;
    return ByteView(block_).substr(used_ - size, size);
  }
  result_type operator()() { return load<result_type>(take(sizeof(result_type)).data()); }

 private:
  // The block grows with use, so that idle connections stay small.
  void refill() {
    block_.resize(std::clamp<std::size_t>(2 * block_.size(), kMaxRandomBytes, 64 * kKiB));
    used_ = block_.size();
    if (RAND_bytes(reinterpret_cast<unsigned char*>(block_.data()), static_cast<int>(block_.size())) != 1) {
      throw SqlError(sqlstate::kInternalError, "OpenSSL could not generate random bytes");
    }
    used_ = 0;
  }

  Bytes block_;
  std::size_t used_ = 0;
};

Value random_bytes(const Call& call) {
  if (call.integer(0) < 1 || call.integer(0) > kMaxRandomBytes) {
    throw SqlError("39000", "Length not in range")
        .with_hint(fmt::format("Ask for 1 to {} bytes.", kMaxRandomBytes));
  }
  return call.keep(RandomPool::of_this_thread().take(static_cast<std::size_t>(call.integer(0))));
}

Value random_uuid(const Call& call) {
  constexpr std::size_t kSize = 16;
  char* bytes = call.arena().allocate(kSize);
  std::ranges::copy(RandomPool::of_this_thread().take(kSize), bytes);
  bytes[6] = static_cast<char>((bytes[6] & 0x0F) | 0x40);  // Version 4.
  bytes[8] = static_cast<char>((bytes[8] & 0x3F) | 0x80);  // The variant of RFC 9562.
  return Value::bytes({bytes, kSize});
}

Value random_fraction(const Call& /*call*/) {
  return Value::real(std::ldexp(static_cast<double>(RandomPool::of_this_thread()() >> 12), -52));
}

Value random_between(const Call& call) {
  if (call.integer(0) > call.integer(1)) {
    throw SqlError(sqlstate::kInvalidParameterValue, "lower bound must be less than or equal to upper bound");
  }
  return Value::integer(
      std::uniform_int_distribution(call.integer(0), call.integer(1))(RandomPool::of_this_thread()));
}

}  // namespace

void add_random_functions(FunctionTable& table) {
  table.add("gen_random_bytes", {kInt4}, kBytea, random_bytes).changing();
  table.add("gen_random_uuid", {}, kUuid, random_uuid).changing();
  table.add("uuidv4", {}, kUuid, random_uuid).changing();
  table.add("random", {}, kFloat8, random_fraction).changing();
  for (const TypeId type : {kInt4, kInt8}) table.add("random", {type, type}, type, random_between).changing();
  table.refuse("random", {kNumeric, kNumeric});
}

}  // namespace tideline::sql
