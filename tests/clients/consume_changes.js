// Prints and confirms the inserts of a pgoutput stream. Connects with the PG* variables.
// Arguments: SLOT_NAME END_LSN
const { LogicalReplicationService, PgoutputPlugin } = require("pg-logical-replication");

function parseLsn(text) {
  const [high, low] = text.split("/").map((half) => BigInt(`0x${half}`));
  return (high << 32n) | low;
}

const [slotName, endLsn] = process.argv.slice(2);
const service = new LogicalReplicationService({}, { acknowledge: { auto: false, timeoutSeconds: 0 } });
let isFinished = false;

service.on("data", async (lsn, message) => {
  if (isFinished) {
    return;
  }
  if (message.tag === "insert") {
    console.log(JSON.stringify(message.new));
  } else if (message.tag === "commit") {
    const isLastCommit = parseLsn(lsn) >= parseLsn(endLsn);
    isFinished = isLastCommit;
    await service.acknowledge(lsn);
    if (isLastCommit) {
      await service.stop();
    }
  }
});

const plugin = new PgoutputPlugin({ protoVersion: 1, publicationNames: ["all_tables"] });
service.subscribe(plugin, slotName).catch((error) => {
  if (!isFinished) {
    throw error;
  }
});
