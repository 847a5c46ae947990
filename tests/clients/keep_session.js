// For each input line, commits the statement argv[3] on the URL argv[2] and prints its result.
const readline = require('node:readline');
const { Client } = require('pg');

async function runSession(url, text) {
  const client = new Client(url);
  await client.connect();
  await client.query("SET app.tenant = 'north'");
  await client.query("SET default_transaction_isolation = 'repeatable read'");
  for await (const line of readline.createInterface({ input: process.stdin })) {
    await client.query('BEGIN');
    const { rows } = await client.query({ name: 'increment', text, values: [line] });
    await client.query('COMMIT');
    console.log(rows[0].result);
  }
  await client.end();
}

runSession(...process.argv.slice(2));
