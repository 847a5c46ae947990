// Runs an application's statements on the server that PG* selects, and prints their results.
const { Pool } = require('pg');

async function runOrders() {
  const pool = new Pool();
  const client = await pool.connect();
  const insert = {
    name: 'insert',
    text: 'INSERT INTO orders VALUES (DEFAULT, $1, $2, $3, $4, $5, $6, $7) RETURNING *',
    values: ['a0eebc99-9c0b-4ef8-bb6d-6bb9bd380a11', 'paid', ['new', null], '19.995',
             new Date('2024-02-29T12:00:00.5+02:00'), { gift: true }, Buffer.from([0, 255])],
  };
  await client.query('BEGIN');
  console.log((await client.query(insert)).rows);
  await client.query('SAVEPOINT retry');
  await client.query(insert).catch((error) => console.log(error.code, error.constraint));
  await client.query('ROLLBACK TO retry');
  await client.query('COMMIT');
  client.release();
  const claim = `UPDATE orders SET state = $1 WHERE id = (
    SELECT id FROM orders WHERE state = ANY ($2) LIMIT 1 FOR UPDATE SKIP LOCKED)`;
  const results = await Promise.all([1, 2, 3].map(() => pool.query(claim, ['shipped', ['paid']])));
  console.log(results.map((result) => result.rowCount).sort());
  await pool.end();
}

runOrders();
