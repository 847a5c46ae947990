#pragma once

#include <functional>
#include <string_view>

#include "catalog/catalog.h"

namespace walshift::sql {

class SessionContext;

using RowFilterCompiler = std::function<std::function<bool(const types::Row&)>(
    const catalog::Catalog&, const catalog::Table&, std::string_view expression)>;

// Returns a value for decoding::DecoderEnvironment::compile_row_filter. `session` must outlive it
// and its filters, and needs no transaction.
RowFilterCompiler make_row_filter_compiler(SessionContext& session);

}  // namespace walshift::sql
