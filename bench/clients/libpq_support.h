#pragma once

#include <libpq-fe.h>

#include <cerrno>
#include <iostream>
#include <memory>
#include <string>

namespace bench {

struct LibpqDeleter {
  void operator()(PGconn* connection) const { PQfinish(connection); }
  void operator()(PGresult* result) const { PQclear(result); }
  void operator()(char* buffer) const { PQfreemem(buffer); }
};

using Connection = std::unique_ptr<PGconn, LibpqDeleter>;
using Result = std::unique_ptr<PGresult, LibpqDeleter>;

[[noreturn]] inline void exit_with_error(const std::string& message) {
  std::cerr << std::string(program_invocation_short_name) + ": " + message + "\n";
  std::_Exit(1);
}

}  // namespace bench
