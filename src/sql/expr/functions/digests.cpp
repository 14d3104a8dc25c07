// Digests, with those of the extensions pgcrypto and uuid-ossp.
#include <openssl/evp.h>
#include <openssl/hmac.h>

#include <array>
#include <map>

#include "runtime/task_local.h"
#include "sql/expr/function.h"
#include "sql/types/text.h"

namespace tideline::sql {
namespace {

using enum TypeId;

constexpr std::size_t kUuidBytes = 16;

// Keeps OpenSSL's algorithms and state between calls: finding them costs more than a short digest.
class Digests {
 public:
  // Both are good until the next call.
  ByteView of(std::string_view name, ByteView bytes) {
    unsigned size = 0;
    if (!state_ || EVP_DigestInit_ex2(state_.get(), algorithm(name), nullptr) != 1 ||
        EVP_DigestUpdate(state_.get(), bytes.data(), bytes.size()) != 1 ||
        EVP_DigestFinal_ex(state_.get(), result_.data(), &size) != 1)
      throw failure(name);
    return bytes_of(result_).substr(0, size);
  }
  ByteView keyed(std::string_view name, ByteView bytes, ByteView key) {
    unsigned size = 0;
    if (HMAC(algorithm(name), key.empty() ? "" : key.data(), static_cast<int>(key.size()),
             reinterpret_cast<const unsigned char*>(bytes.data()), bytes.size(), result_.data(),
             &size) == nullptr)
      throw failure(name);
    return bytes_of(result_).substr(0, size);
  }

 private:
  using Algorithm = std::unique_ptr<EVP_MD, decltype(&EVP_MD_free)>;

  static SqlError failure(std::string_view name) {
    return {sqlstate::kInternalError, "OpenSSL could not compute {}", name};
  }

  const EVP_MD* algorithm(std::string_view name) {
    if (const auto known = algorithms_.find(name); known != algorithms_.end()) return known->second.get();
    Algorithm fetched(EVP_MD_fetch(nullptr, std::string(name).c_str(), nullptr), EVP_MD_free);
    if (!fetched) throw failure(name);
    return algorithms_.emplace(name, std::move(fetched)).first->second.get();
  }

  std::map<std::string, Algorithm, std::less<>> algorithms_;
  std::unique_ptr<EVP_MD_CTX, decltype(&EVP_MD_CTX_free)> state_{EVP_MD_CTX_new(), EVP_MD_CTX_free};
  std::array<unsigned char, EVP_MAX_MD_SIZE> result_{};
};

Value md5(const Call& call) { return hex_of(call, task_local<Digests>().of("md5", call.text(0))); }

Value named_by_function(const Call& call) {
  return call.keep(task_local<Digests>().of(function_name(call.expr), call.text(0)));
}

// Only those that every OpenSSL has, since an index may depend on them on all nodes.
std::string algorithm_named(std::string_view written) {
  constexpr std::string_view kKnown =
      " md5 sha1 sha224 sha256 sha384 sha512 sha-1 sha-224 sha-256 sha-384 sha-512 sha3-224 sha3-256 sha3-384"
      " sha3-512 ";
  std::string name = lowercase(written);
  if (!name.contains(' ') && kKnown.contains(" " + name + " ")) return name;
  if (EVP_get_digestbyname(name.c_str()) != nullptr)
    throw unsupported(fmt::format("the digest \"{}\"", name));
  throw SqlError(sqlstate::kInvalidParameterValue, "Cannot use \"{}\": No such hash algorithm", name);
}

Value digest(const Call& call) {
  return call.keep(task_local<Digests>().of(algorithm_named(call.text(1)), call.text(0)));
}

Value hmac(const Call& call) {
  return call.keep(task_local<Digests>().keyed(algorithm_named(call.text(2)), call.text(0), call.text(1)));
}

// RFC 9562's versions 3 and 5.
template <int Version>
Value uuid_of_name(const Call& call) {
  Bytes uuid(
      task_local<Digests>().of(Version == 3 ? "md5" : "sha1", Bytes(call.text(0)).append(call.text(1))));
  uuid[6] = static_cast<char>((uuid[6] & 0x0F) | Version << 4);
  uuid[8] = static_cast<char>((uuid[8] & 0x3F) | 0x80);
  return call.keep(ByteView(uuid).substr(0, kUuidBytes));
}

template <char LastDigit>
Value uuid_namespace(const Call& call) {
  return parse_hex(fmt::format("6ba7b81{}9dad11d180b400c04fd430c8", LastDigit), call.arena());
}

}  // namespace

void add_digests(FunctionTable& table) {
  for (const TypeId type : {kText, kBytea}) {
    table.add("md5", {type}, kText, md5);
    table.add("digest", {type, kText}, kBytea, digest).extension = kPgcrypto;
    table.add("hmac", {type, type, kText}, kBytea, hmac).extension = kPgcrypto;
  }
  for (const std::string_view name : {"sha224", "sha256", "sha384", "sha512"})
    table.add(name, {kBytea}, kBytea, named_by_function);
  table.add("uuid_generate_v3", {kUuid, kText}, kUuid, uuid_of_name<3>).extension = kUuidOssp;
  table.add("uuid_generate_v5", {kUuid, kText}, kUuid, uuid_of_name<5>).extension = kUuidOssp;
  table.add("uuid_ns_dns", {}, kUuid, uuid_namespace<'0'>).extension = kUuidOssp;
  table.add("uuid_ns_url", {}, kUuid, uuid_namespace<'1'>).extension = kUuidOssp;
  table.add("uuid_ns_oid", {}, kUuid, uuid_namespace<'2'>).extension = kUuidOssp;
  table.add("uuid_ns_x500", {}, kUuid, uuid_namespace<'4'>).extension = kUuidOssp;
  table.add("uuid_nil", {}, kUuid, [](const Call& c) { return c.keep(Bytes(kUuidBytes, '\0')); }).extension =
      kUuidOssp;
  for (const std::string_view name : {"uuid_generate_v1", "uuid_generate_v1mc"})
    table.add(name, {}, kUnknown).extension = kUuidOssp;
}

}  // namespace tideline::sql
