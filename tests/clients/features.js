// Prints what pg sees of a server. PostgreSQL and Tideline must print the same.
const { Client } = require("pg");

async function main() {
  const client = new Client({ statement_timeout: 60_000, lock_timeout: 5000, options: "-c timezone=Asia/Kolkata" });
  await client.connect();
  const show = async (...query) => {
    try {
      const { command, rowCount, rows, fields } = await client.query(...query);
      console.log(JSON.stringify([command, rowCount, rows, fields.map((field) => field.dataTypeID)]));
    } catch (error) {
      console.log(error.code, error.constraint, error.column, error.position);
    }
  };
  const insert = {
    name: "insert",
    text: `INSERT INTO items (name, amount, key, at, day, wait, body, doc, rate)
           VALUES ($1, $2, $3, $4, $5, $6, $7, $8, $9) RETURNING *`,
  };
  for (const name of ["a", "é", "a", null]) {
    const key = "a0eebc99-9c0b-4ef8-bb6d-6bb9bd380a11";
    await show(insert, [name, 12.345, key, new Date(1e12), "2024-02-29", "90 minutes", Buffer.from([0, 255]), { b: [1] }, 0.25]);
  }
  await show("SELECT count(*), sum(amount) FROM items WHERE name = ANY ($1) AND id BETWEEN $2 AND $3", [["a", 'x"y'], 0, 9]);
  await show("SELECT 'é', nothing FROM items");
  await show("SHOW lock_timeout");
  await show("SET statement_timeout = 1");
  await show("SELECT pg_sleep(60)");
  await client.end();
}

main();
