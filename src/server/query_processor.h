#pragma once

namespace walshift::server {

class Session;

// Answers simple and extended queries until the client sends Terminate. Throws only fatal errors.
void process_queries(Session& session);

}  // namespace walshift::server
