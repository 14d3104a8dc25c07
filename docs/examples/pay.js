// Makes each payment on standard input ("key payer payee amount") exactly once. Uses pg.
//
// PGHOST and PGPORT list every node, separated by commas. pg takes one host, so this tries each.
const readline = require("node:readline");
const { setTimeout: sleep } = require("node:timers/promises");
const { Client, DatabaseError } = require("pg");

async function connectToPrimary() {
  const ports = process.env.PGPORT.split(",");
  for (const [i, host] of process.env.PGHOST.split(",").entries()) {
    // A paused primary never answers, so each query has a time limit.
    const client = new Client({ host, port: Number(ports[i]), connectionTimeoutMillis: 2000, query_timeout: 10_000 });
    client.on("error", () => {}); // A connection lost while idle fails its next query.
    try {
      await client.connect();
      const { rows } = await client.query("SHOW transaction_read_only");
      if (rows[0].transaction_read_only === "off") return client;
    } catch (error) {
      if (!isTemporary(error)) throw error;
    }
    discard(client);
  }
  throw new Error("no node is primary");
}

// Does not wait: in pg 8.8, end() never settles once the connection has broken.
function discard(client) {
  client?.end().catch(() => {});
}

class NoAccount extends Error {}

function isTemporary(error) {
  if (error instanceof NoAccount) return false;
  return !(error instanceof DatabaseError) || /^(08|40|53|57|25006)/.test(error.code);
}

async function pay(client, key, payer, payee, amount) {
  await client.query("BEGIN");
  const insert = "INSERT INTO transfers VALUES ($1, $2, $3, $4) ON CONFLICT (key) DO NOTHING";
  // With no row, an earlier attempt was saved.
  if ((await client.query(insert, [key, payer, payee, amount])).rowCount === 1) {
    const debit = await client.query("UPDATE accounts SET balance = balance - $1 WHERE id = $2", [amount, payer]);
    const credit = await client.query("UPDATE accounts SET balance = balance + $1 WHERE id = $2", [amount, payee]);
    if (debit.rowCount !== 1 || credit.rowCount !== 1) {
      await client.query("ROLLBACK");
      throw new NoAccount(`an account of ${key} does not exist`);
    }
  }
  await client.query("COMMIT");
}

async function main() {
  let client = null;
  for await (const line of readline.createInterface({ input: process.stdin })) {
    const payment = line.split(" ");
    for (const deadline = Date.now() + 60_000; ; await sleep(50)) {
      try {
        client ??= await connectToPrimary();
        await pay(client, ...payment);
        break;
      } catch (error) {
        // Past the deadline the outcome is unknown: keep the key, and try again later.
        if (!isTemporary(error) || Date.now() > deadline) throw error;
        discard(client);
        client = null;
      }
    }
    console.log("paid", payment[0]);
  }
  await client?.end();
}

main();
