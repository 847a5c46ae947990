#include "server/relay/creation_rollback.h"

#include "common/bytes.h"
#include "node/node.h"
#include "server/relay/relay_service.h"
#include "server/session/session.h"

namespace walshift::server {
namespace {

constexpr std::string_view kPurpose = "slot creation rollback";

}  // namespace

protocol::RollbackRequest make_rollback_request(const ServerContext& server,
                                                const node::SlotCreationId& creation) {
  std::string contents;
  ByteWriter(contents).write_fixed(creation.create_record_lsn);
  contents += creation.name;
  protocol::RollbackRequest request;
  ByteWriter writer(request.body);
  writer.write_string(server.relay.get_token_authority().compute_signature(kPurpose, contents));
  writer.write_bytes(contents);
  return request;
}

void handle_rollback_request(const ServerContext& server,
                             const protocol::RollbackRequest& request) {
  ByteReader reader(request.body, sql_state::kProtocolViolation);
  const std::string_view signature = reader.read_string();
  if (!server.relay.get_token_authority().is_signature_valid(signature, kPurpose,
                                                             reader.get_remaining())) {
    throw Error(sql_state::kInvalidAuthorizationSpecification,
                "the request to undo a slot creation has an invalid signature");
  }
  const auto lsn = reader.read_fixed<Lsn>();
  server.node.get_slot_service().undo_creation({std::string(reader.get_remaining()), lsn});
}

}  // namespace walshift::server
