// Run by StockClientsTest with the ports of two nodes. "alice" and "bob" lie on different shards.
const assert = require('node:assert/strict');
const { createClient, WatchError } = require('redis');

async function main([port, otherPort]) {
  const client = createClient({ url: `redis://127.0.0.1:${port}`, name: 'node' });
  const other = createClient({ url: `redis://127.0.0.1:${otherPort}` });
  await Promise.all([client.connect(), other.connect()]);

  await client.mSet({ alice: '100', bob: '0' });
  await client.watch('alice');
  assert.deepEqual(await client.multi().decrBy('alice', 30).incrBy('bob', 30).exec(), [70, 30]);

  await client.watch(['alice', 'bob']);
  await other.incr('bob');
  await assert.rejects(client.multi().set('alice', '0').exec(), WatchError);
  assert.deepEqual(await other.mGet(['alice', 'bob']), ['70', '31']);

  const transfer = ['TXN', 'node', 'ADDMIN', 'alice', '-70', '0', 'ADD', 'bob', '70'];
  assert.equal(await client.sendCommand(transfer), 'COMMITTED');
  assert.equal(await other.sendCommand(transfer), 'COMMITTED');

  const counts = Array.from({ length: 500 }, (_, index) => index + 1);
  assert.deepEqual(await Promise.all(counts.map(() => client.incr('alice'))), counts);

  const keys = [];
  for await (const key of client.scanIterator()) keys.push(key);
  assert.deepEqual(keys.flat().sort(), ['alice', 'bob']);

  await Promise.all([client.quit(), other.quit()]);
  console.log('node-redis works');
}

main(process.argv.slice(2)).catch((error) => {
  console.error(error);
  process.exit(1);
});
