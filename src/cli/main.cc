#include <sys/resource.h>

#include <CLI/CLI.hpp>

#include "cli/command_line.h"
#include "common/error.h"

namespace walshift::cli {
namespace {

constexpr int kUsageExitCode = 2;

// The usual soft limit of 1,024 descriptors is too low for the sessions of a node.
void raise_file_limit() {
  rlimit limit{};
  ::getrlimit(RLIMIT_NOFILE, &limit);
  limit.rlim_cur = limit.rlim_max;
  ::setrlimit(RLIMIT_NOFILE, &limit);
}

int run_command(int argument_count, char** argument_values) {
  CLI::App app("A replicated SQL database that speaks PostgreSQL's protocols", "walshift");
  app.set_version_flag("--version", "walshift " WALSHIFT_VERSION);
  app.require_subcommand(1);
  const std::shared_ptr<void> arguments = add_commands(app);
  raise_file_limit();
  try {
    app.parse(argument_count, argument_values);
    return EXIT_SUCCESS;
  } catch (const CLI::RuntimeError& error) {
    return error.get_exit_code();
  } catch (const CLI::RequiredError& error) {
    // Also for a misspelled subcommand, so the help lists the valid ones.
    fmt::print(stderr, "walshift: error: {}\n\n{}", error.what(), app.help());
    return kUsageExitCode;
  } catch (const CLI::ParseError& error) {
    return app.exit(error) == 0 ? EXIT_SUCCESS : kUsageExitCode;
  } catch (const Error& error) {
    fmt::print(stderr, "walshift: error: {}\n", error.what());
    for (const auto& [field, text] : error.get_fields()) {
      fmt::print(stderr, "{}\n", text);
    }
  } catch (const std::filesystem::filesystem_error& error) {
    fmt::print(stderr, "walshift: error: {}\n", error.what());
    if (error.code() == std::errc::permission_denied) {
      fmt::print(stderr, "Run the command as the owner of the directory.\n");
    }
  }
  return EXIT_FAILURE;
}

}  // namespace
}  // namespace walshift::cli

int main(int argc, char** argv) { return walshift::cli::run_command(argc, argv); }
