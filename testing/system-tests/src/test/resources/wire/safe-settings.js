// One scene of SafeSettingsTest, with a library set as docs/clients.md says.
const [library, scene, port, key, marked] = process.argv.slice(2);
const ignore = () => {};
const timeToReconnect = () => new Promise(resolve => setTimeout(resolve, 1000));

async function connect() {
  if (library === 'ioredis') {
    const client = new (require('ioredis'))(port, '127.0.0.1', { retryStrategy: null });
    client.on('error', ignore);
    return words => client.call(...words);
  }
  const client = require('redis').createClient({ socket: { host: '127.0.0.1', port } });
  await client.on('error', () => client.isOpen && client.disconnect()).connect();
  return words => client.sendCommand(words);
}

async function main() {
  const send = await connect();
  const attempt = (...words) => Promise.race([send(words).catch(ignore), timeToReconnect()]);
  await send(scene === 'PIPELINE' ? ['PING'] : scene === 'MULTI' ? ['MULTI'] : ['WATCH', key]);
  if (scene === 'PIPELINE') {
    await Promise.all([attempt('INCR', key), attempt('INCR', marked)]);
  } else {
    await attempt('INCR', marked);
  }
  await timeToReconnect();
  if (scene === 'WATCH') await attempt('MULTI');
  if (scene !== 'PIPELINE') await Promise.all([attempt('INCR', key), attempt('EXEC')]);
}

main().then(() => process.exit(0));
