// Cryptographic digests, random bytes, and the UUIDs that are made of them.
#include <openssl/evp.h>
#include <openssl/hmac.h>

#include "common/bytes.h"
#include "common/clock.h"
#include "common/crypto.h"
#include "common/error.h"
#include "runtime/task.h"
#include "sql/functions/builtins.h"
#include "types/byte_loops.h"
#include "types/bytea.h"
#include "types/format.h"
#include "types/text.h"

namespace walshift::sql {
namespace {

using namespace types;

constexpr size_t kUuidSize = 16;

const EVP_MD& get_algorithm(std::string_view name) {
  // OpenSSL takes a global lock to look up an algorithm, so that happens once.
  static const auto* const algorithms = [] {
    auto* result = new std::map<std::string, const EVP_MD*>();
    for (const char* algorithm_name : {"md5", "sha1", "sha224", "sha256", "sha384", "sha512"}) {
      (*result)[algorithm_name] = EVP_MD_fetch(nullptr, algorithm_name, nullptr);
    }
    return result;
  }();
  std::string key = convert_to_lower(name);
  std::erase(key, '-');
  const auto entry = algorithms->find(key);
  if (entry == algorithms->end() || entry->second == nullptr) {
    throw Error(sql_state::kInvalidParameterValue, "no such hash algorithm: \"{}\"", name);
  }
  return *entry->second;
}

void check_hash_result(bool is_success) {
  if (!is_success) {
    throw Error(sql_state::kInternalError, "could not compute a hash");
  }
}

std::string compute_digest(std::string_view bytes, const EVP_MD& algorithm) {
  const std::unique_ptr<EVP_MD_CTX, decltype(&EVP_MD_CTX_free)> context(EVP_MD_CTX_new(),
                                                                        EVP_MD_CTX_free);
  check_hash_result(EVP_DigestInit_ex(context.get(), &algorithm, nullptr) == 1);
  visit_blocks(bytes, [&](std::string_view block) {
    check_hash_result(EVP_DigestUpdate(context.get(), block.data(), block.size()) == 1);
  });
  unsigned char buffer[EVP_MAX_MD_SIZE];
  unsigned size = 0;
  check_hash_result(EVP_DigestFinal_ex(context.get(), buffer, &size) == 1);
  return {buffer, buffer + size};
}

Value compute_hmac(const FunctionCall& call) {
  constexpr size_t kMaxInlineSize = size_t{64} << 10;
  const std::string_view bytes = call[0].get_bytes();
  const std::string key(call[1].get_bytes());
  const EVP_MD& algorithm = get_algorithm(call[2].get_text());
  unsigned char buffer[EVP_MAX_MD_SIZE];
  unsigned size = 0;
  const auto compute_result = [&] {
    check_hash_result(HMAC(&algorithm, key.data(), static_cast<int>(key.size()),
                           reinterpret_cast<const unsigned char*>(bytes.data()), bytes.size(),
                           buffer, &size) != nullptr);
  };
  bytes.size() + key.size() <= kMaxInlineSize ? compute_result()
                                              : runtime::run_blocking(compute_result);
  return Value::from_bytes(std::string(buffer, buffer + size));
}

Value generate_random_bytea(const FunctionCall& call) {
  constexpr int64_t kMaxSize = 1024;
  constexpr SqlState kExternalRoutineInvocationException = "39000";
  const int64_t size = call[0].get_integer();
  if (size < 1 || size > kMaxSize) {
    throw Error(kExternalRoutineInvocationException, "length {} is not between 1 and {}", size,
                kMaxSize);
  }
  return Value::from_bytes(generate_random_bytes(size));
}

// Truncates `bytes`, and sets the version and variant fields of RFC 9562.
Value make_uuid(std::string bytes, int version) {
  bytes.resize(kUuidSize);
  bytes[6] = static_cast<char>((bytes[6] & 0x0F) | version << 4);
  bytes[8] = static_cast<char>((bytes[8] & 0x3F) | 0x80);
  return Value::from_bytes(bytes);
}

// A call of OpenSSL's generator takes locks, and as long as the bytes of a hundred UUIDs do. This
// function never waits, so it can refer to a thread_local.
Value generate_random_uuid(const FunctionCall&) {
  constexpr size_t kBufferSize = 256 * kUuidSize;
  thread_local std::string buffer;
  if (buffer.empty()) {
    buffer = generate_random_bytes(kBufferSize);
  }
  std::string bytes = buffer.substr(buffer.size() - kUuidSize);
  buffer.resize(buffer.size() - kUuidSize);
  return make_uuid(std::move(bytes), 4);
}

// The clock sequence and the node are random, which the multicast bit indicates.
Value generate_time_uuid(const FunctionCall&) {
  constexpr uint64_t kTicksBeforeUnixEpoch = 0x01B21DD213814000;  // Of 100 ns, since 1582-10-15.
  const uint64_t ticks =
      kTicksBeforeUnixEpoch +
      std::chrono::system_clock::now().time_since_epoch() / std::chrono::nanoseconds(100);
  std::string bytes;
  ByteWriter writer(bytes);
  writer.write_big_endian(static_cast<uint32_t>(ticks));
  writer.write_big_endian(static_cast<uint16_t>(ticks >> 32));
  writer.write_big_endian(static_cast<uint16_t>(ticks >> 48));
  writer.write_bytes(generate_random_bytes(kUuidSize - bytes.size()));
  bytes[10] |= 1;
  return make_uuid(std::move(bytes), 1);
}

void add_uuid_functions(FunctionRegistry& registry) {
  for (const char* name : {"gen_random_uuid", "uuid_generate_v4"}) {
    registry.add_scalar(name, {}, kUuid, generate_random_uuid, Volatility::kVolatile,
                        Effect::kNone);
  }
  for (const char* name : {"uuid_generate_v1", "uuid_generate_v1mc"}) {
    registry.add_scalar(name, {}, kUuid, generate_time_uuid, Volatility::kVolatile);
  }
  for (const int version : {3, 5}) {
    registry.add_scalar(
        fmt::format("uuid_generate_v{}", version), {{kUuid, "namespace"}, {kText, "name"}}, kUuid,
        [version](const FunctionCall& call) {
          const std::string input = std::string(call[0].get_bytes()).append(call[1].get_text());
          return make_uuid(compute_digest(input, get_algorithm(version == 3 ? "md5" : "sha1")),
                           version);
        });
  }
  const auto add_constant = [&](const char* name, std::string_view text) {
    registry.add_scalar(name, {}, kUuid,
                        [text](const FunctionCall&) { return parse_text(text, kUuid); });
  };
  add_constant("uuid_nil", "00000000-0000-0000-0000-000000000000");
  add_constant("uuid_ns_dns", "6ba7b810-9dad-11d1-80b4-00c04fd430c8");
  add_constant("uuid_ns_url", "6ba7b811-9dad-11d1-80b4-00c04fd430c8");
  add_constant("uuid_ns_oid", "6ba7b812-9dad-11d1-80b4-00c04fd430c8");
  add_constant("uuid_ns_x500", "6ba7b814-9dad-11d1-80b4-00c04fd430c8");
}

}  // namespace

void add_digest_functions(FunctionRegistry& registry) {
  for (const char* name : {"sha224", "sha256", "sha384", "sha512"}) {
    registry.add_scalar(name, {kBytea}, kBytea, [name](const FunctionCall& call) {
      return Value::from_bytes(compute_digest(call[0].get_bytes(), get_algorithm(name)));
    });
  }
  for (const Oid type : {kText, kBytea}) {
    registry.add_scalar("md5", {type}, kText, [](const FunctionCall& call) {
      static const EVP_MD& algorithm = get_algorithm("md5");
      return Value::from_text(encode_hex(compute_digest(call[0].get_bytes(), algorithm)));
    });
    registry.add_scalar("digest", {type, kText}, kBytea, [](const FunctionCall& call) {
      return Value::from_bytes(
          compute_digest(call[0].get_bytes(), get_algorithm(call[1].get_text())));
    });
    registry.add_scalar("hmac", {type, type, kText}, kBytea, compute_hmac);
  }
  registry.add_scalar("gen_random_bytes", {kInt4}, kBytea, generate_random_bytea,
                      Volatility::kVolatile);
  add_uuid_functions(registry);
}

}  // namespace walshift::sql
