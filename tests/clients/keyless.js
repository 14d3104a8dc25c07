// Pays without keys until its input ends, through pg's pool with default settings. Prints each success.
const { Pool } = require("pg");

const pool = new Pool();
let stopping = false;
process.stdin.on("end", () => (stopping = true)).resume();

async function pay(payer, number) {
  const client = await pool.connect();
  try {
    if (payer % 2) await client.query("BEGIN");
    const { rows } = await client.query("INSERT INTO paid VALUES ($1, $2) RETURNING serial", [payer, number]);
    if (payer % 2) await client.query("COMMIT");
    console.log(payer, number, rows[0].serial);
  } catch (error) {
    if (error.code !== "40001") throw error;
    await client.query("ROLLBACK");
  } finally {
    client.release();
  }
}

async function payOn(payer) {
  for (let number = 0; !stopping; ++number) await pay(payer, number);
}

Promise.all([0, 1, 2, 3].map(payOn)).then(() => pool.end());
