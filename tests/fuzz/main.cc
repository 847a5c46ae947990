// The libFuzzer entry points. WALSHIFT_FUZZ_TARGET selects the target. The first argument is an
// input to replay, or a corpus directory, which receives the target's seeds.

#include <openssl/crypto.h>

#include <fstream>

#include "tests/fuzz/target.h"
#include "tests/unit/common/test_support.h"

namespace walshift::fuzz {
namespace {

const Target& get_selected_target() {
  static const Target target = [] {
    Targets targets;
    add_backup_targets(targets);
    add_connection_targets(targets);
    add_record_targets(targets);
    add_text_targets(targets);
    const char* name = std::getenv("WALSHIFT_FUZZ_TARGET");
    if (name == nullptr || !targets.contains(name)) {
      log_fatal("WALSHIFT_FUZZ_TARGET must name a target of tests/fuzz/CMakeLists.txt");
    }
    return targets[name];
  }();
  return target;
}

}  // namespace

// NOLINTNEXTLINE(readability-identifier-naming,readability-non-const-parameter)
extern "C" int LLVMFuzzerInitialize(int* argument_count, char*** arguments) {
  // Its cleanup would precede the end of the targets' threads.
  OPENSSL_init_crypto(OPENSSL_INIT_NO_ATEXIT, nullptr);
  WALSHIFT_CHECK(*argument_count > 1);
  if (const Path path = (*arguments)[1]; !std::filesystem::is_regular_file(path)) {
    std::filesystem::create_directories(path);
    for (size_t index = 0; const std::string& seed : get_selected_target().seeds) {
      std::ofstream(path / fmt::format("seed-{}", index++)) << seed;
    }
  }
  return 0;
}

// NOLINTNEXTLINE(readability-identifier-naming)
extern "C" int LLVMFuzzerTestOneInput(const char* data, size_t size) {
  const SqlState state = capture_sql_state([&] { get_selected_target().run_input({data, size}); });
  WALSHIFT_CHECK(state != sql_state::kInternalError);
  return 0;
}

}  // namespace walshift::fuzz
