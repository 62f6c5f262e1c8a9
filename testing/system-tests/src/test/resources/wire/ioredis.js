// Run by DefaultSettingsTest with the ports of two nodes, and the process id of the first.
const assert = require('node:assert/strict');
const { readdirSync, readFileSync } = require('node:fs');
const { setTimeout: sleep } = require('node:timers/promises');
const Redis = require('ioredis');

async function insist(send) {
  for (;;) {
    try {
      return await send();
    } catch (error) {
      assert.match(error.message, /^(REFUSED|TRYAGAIN|INDOUBT)/);
      await sleep(50);
    }
  }
}

// A signal stops nothing until one of the threads has had a processor to take it on.
async function pause(pid) {
  process.kill(pid, 'SIGSTOP');
  const hasStopped = (thread) => {
    try {
      return /\) T /.test(readFileSync(`/proc/${pid}/task/${thread}/stat`, 'utf8'));
    } catch {
      return false; // The thread has ended, and the next listing lacks it.
    }
  };
  while (!readdirSync(`/proc/${pid}/task`).every(hasStopped)) {
    await sleep(10);
  }
}

async function main([port, otherPort, pid]) {
  const client = new Redis(port, '127.0.0.1');
  const other = new Redis(otherPort, '127.0.0.1');
  await insist(() => client.set('k', 'first'));

  await pause(pid);
  const abandoned = client.pipeline().set('k', 'old').call('TXN', 't', 'SET', 'k', 'old').exec();
  await sleep(3000);
  await insist(() => other.set('k', 'new'));
  process.kill(pid, 'SIGCONT');

  const errors = (await abandoned).map(([error]) => error?.message.split(' ')[0]);
  assert.equal(await insist(() => other.get('k')), 'new');
  assert.deepEqual(errors, ['REFUSED', 'INDOUBT']);
  assert.equal(await insist(() => other.call('TXN.STATUS', 't')), 'UNKNOWN');
  assert.equal(await insist(() => client.call('TXN', 't', 'SET', 'k', 'old')), 'COMMITTED');

  await Promise.all([client.quit(), other.quit()]);
  console.log('ioredis works');
}

main(process.argv.slice(2).map(Number)).catch((error) => {
  console.error(error);
  process.exit(1);
});
