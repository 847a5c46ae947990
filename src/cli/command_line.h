#pragma once

#include <CLI/CLI.hpp>
#include <memory>

namespace walshift::cli {

// Defines every command with its options. Parsing with `app` then runs the selected one. The result
// owns the values of the options, and must outlive that call.
[[nodiscard]] std::shared_ptr<void> add_commands(CLI::App& app);

}  // namespace walshift::cli
