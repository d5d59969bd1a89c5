import assert from 'node:assert/strict';
import { spawn } from 'node:child_process';
import { createInterface } from 'node:readline';
import type { Readable, Writable } from 'node:stream';
import { type TestContext, test } from 'node:test';
import { fileURLToPath } from 'node:url';
import type { Answer } from '../src/protocol.js';

/** Starts a child as a host does. Each command is then for a new subject. */
async function startChild(t: TestContext) {
  const app = fileURLToPath(new URL('apps/careless.ts', import.meta.url));
  const child = spawn('node', ['--eval', "import('@tessel-freight/sdk/child')", app], { stdio: ['ignore', 2, 2, 'pipe', 'pipe'] });
  t.after(() => child.kill('SIGKILL'));
  const lines = createInterface({ input: child.stdio[4] as Readable })[Symbol.asyncIterator]();
  const next = async () => JSON.parse((await lines.next()).value);
  const state = (await next()).kinds[0].initial;
  return (command: string, data: string[]): Promise<Answer> => {
    const input = { subject: 'yard/tree/a', position: 0, now: 0, ids: [], command, data: JSON.stringify(data) };
    (child.stdio[3] as Writable).write(`${JSON.stringify({ id: 1, op: 'decide', kind: 'tree', state, input })}\n`);
    return next();
  };
}

test("no key in one subject's data changes what another reads", async (t) => {
  const decide = await startChild(t);
  const own = ['__proto__.x', '__proto__.toString', 'constructor', 'toString'];
  const shared = ['constructor.x', 'constructor.keys', 'constructor.prototype.x', 'constructor.prototype.valueOf', 'toString.x'];
  for (const text of [...own, ...shared, 'toString.call.x', 'list.map.x', 'list.constructor.prototype.x', 'text.trim.x']) {
    const path = text.split('.');
    const before = await decide('read', path);
    const { state, refusal } = await decide('write', path);
    assert.deepEqual(await decide('read', path), before, text);
    if (own.includes(text)) assert.ok(state?.includes(`"${path.join('":{"')}":{}`), text);
    else assert.equal(refusal?.code, 'handler_failed', text);
  }
});

test('an app is not the main program', async (t) => {
  assert.equal((await (await startChild(t))('isMain', [])).reply, 'false');
});
