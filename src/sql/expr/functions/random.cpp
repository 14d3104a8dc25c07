#include <openssl/rand.h>

#include <algorithm>
#include <cmath>
#include <random>

#include "runtime/task_local.h"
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

  [[gnu::noinline]] static RandomPool& of_this_thread() {
    thread_local RandomPool pool;
    return pool;
  }

  // Good until the next call, or until the task waits.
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
  const auto size = static_cast<std::size_t>(call.integer(0));
  char* const bytes = call.allocate(size);
  store_raw(bytes, RandomPool::of_this_thread().take(size));
  return Value::bytes({bytes, size});
}

// `high` gives the first eight bytes, but for the four bits of the version.
Value make_uuid(std::uint64_t high, std::uint64_t version, Arena& arena) {
  constexpr std::uint64_t kVariant = std::uint64_t{1} << 63;  // That of RFC 9562.
  const std::array halves{std::byteswap((high & ~std::uint64_t{0xF000}) | version << 12),
                          std::byteswap(RandomPool::of_this_thread()() >> 2 | kVariant)};
  return Value::bytes(arena.copy(bytes_of(halves)));
}

Value random_uuid(const Call& call) { return make_uuid(RandomPool::of_this_thread()(), 4, call.arena()); }

// Milliseconds, then twelve bits of their fraction. Within a session each is greater than the last.
Value time_ordered_uuid(const Call& call) {
  constexpr std::uint64_t kSteps = 4096;
  struct Sequence {
    std::uint64_t last = 0;
  };
  std::uint64_t& last = task_local<Sequence>().last;
  const auto micros = static_cast<std::uint64_t>(
      std::chrono::duration_cast<std::chrono::microseconds>(wall_now().time_since_epoch()).count());
  last = std::max(last + 1, micros / 1000 * kSteps + micros % 1000 * kSteps / 1000);
  return make_uuid(last / kSteps << 16 | last % kSteps, 7, call.arena());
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
  table.add("gen_random_bytes", {kInt4}, kBytea, random_bytes).changing().extension = kPgcrypto;
  table.add("uuid_generate_v4", {}, kUuid, random_uuid).changing().extension = kUuidOssp;
  table.add("gen_random_uuid", {}, kUuid, random_uuid).changing();
  table.add("uuidv4", {}, kUuid, random_uuid).changing();
  table.add("uuidv7", {}, kUuid, time_ordered_uuid).changing();
  table.refuse("uuidv7", {kInterval});
  table.add("random", {}, kFloat8, random_fraction).changing();
  for (const TypeId type : {kInt4, kInt8}) table.add("random", {type, type}, type, random_between).changing();
  table.refuse("random", {kNumeric, kNumeric});
}

}  // namespace tideline::sql
