#include "server/settings/configuration.h"

#include <absl/strings/str_replace.h>
#include <gmock/gmock.h>

#include "tests/unit/common/test_support.h"

namespace walshift::server {
namespace {

class ConfigurationTest : public testing::Test {
 protected:
  Configuration load_text(const std::string& text) const {
    write_file_atomically(root / "node.toml", text);
    return load_configuration(root / "node.toml");
  }

  std::string format_with_replacement(const char* original, const char* replacement) const {
    return absl::StrReplaceAll(format_configuration(configuration), {{original, replacement}});
  }

  void expect_error(const char* original, const char* replacement, const char* message) const {
    EXPECT_THAT([&] { load_text(format_with_replacement(original, replacement)); },
                testing::ThrowsMessage<Error>(testing::HasSubstr(message)));
  }

  const TemporaryDirectory directory;
  const Path root = std::filesystem::canonical(directory.get_path());
  const Configuration configuration{
      .cluster_name = "quoted \"name\"",
      .node_name = "node1",
      .system_identifier = UINT64_MAX,
      .data_directory = root / "data",
      .listen_address = "127.0.0.1:1",
      .http_address = "127.0.0.1:2",
      .password_file = root / "password",
      .peer_secret_file = root / "secret",
      .members = {{1, "node1", "127.0.0.1:3", ""}, {2, "node2", "127.0.0.1:4", "node1"}},
      .settings = {{"max_connections", "50"}}};
};

TEST_F(ConfigurationTest, LoadsEquivalentSpellings) {
  EXPECT_EQ(load_text(format_configuration(configuration)), configuration);
  EXPECT_EQ(load_text("\xEF\xBB\xBF" + format_with_replacement("\n", "\r\n\r\n")), configuration);
  EXPECT_EQ(load_text(format_with_replacement(R"("50")", "50")), configuration);
  EXPECT_EQ(load_text(format_with_replacement(root.c_str(), ".")), configuration);
}

TEST_F(ConfigurationTest, NamesCauseOfError) {
  expect_error("http_address", "htp_address", "unknown key \"htp_address\"");
  expect_error("node_name", "# node_name", "\"node_name\" is missing");
  expect_error("cluster_name =", "cluster_name", "line 1");
  expect_error(R"("50")", "'many'", "max_connections");
  expect_error("max_connections", "wal_level", "cannot be configured");
  expect_error("id = 2", "id = 1", "repeats an id");
  expect_error(R"(upstream = "node1")", "upstream = 'node2'", "cycle");
  expect_error("127.0.0.1:1", "127.0.0.1", "expected host:port");
}

TEST_F(ConfigurationTest, PreservesNewlines) {
  Configuration expected = configuration;
  expected.settings["application_name"] = "\norders\n";
  EXPECT_EQ(load_text(format_configuration(expected)), expected);
}

TEST(SettingFileTest, PreservesNewlines) {
  const TemporaryDirectory directory;
  const Path path = directory.get_path() / "settings.toml";
  const SettingTexts settings{{"application_name", "\norders\n"}};
  write_file_atomically(path, format_setting_file(settings));
  EXPECT_EQ(load_setting_file(path), settings);
}

}  // namespace
}  // namespace walshift::server
