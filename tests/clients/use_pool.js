// The node-postgres program of test_pools.py.
const { Pool } = require('pg');

async function runWorker(pool, text) {
  let commitCount = 0;
  for (; !process.stdin.readableEnded; ++commitCount) {
    const client = await pool.connect();
    await client.query('BEGIN');
    await client.query({ name: 'insert', text, values: ['node_postgres'] });
    await client.query('COMMIT');
    client.release();
  }
  return commitCount;
}

async function runPool(connectionString, size, setup, text) {
  const pool = new Pool({ connectionString, max: Number(size) });
  pool.on('connect', (client) => client.query(setup));
  process.stdin.resume();
  const counts = await Promise.all(Array.from({ length: 2 * size }, () => runWorker(pool, text)));
  console.log(counts.reduce((sum, count) => sum + count));
  await pool.end();
}

runPool(...process.argv.slice(2));
