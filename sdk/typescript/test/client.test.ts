import assert from 'node:assert/strict';
import { test } from 'node:test';
import { Client, Kind, OutcomeUnknown } from '@tessel-freight/sdk';
import { z } from 'zod';
import { answer, hangUp, serve } from './server.js';

const add = new Kind('sum', {}).command('add', z.number(), () => 0);
const saved = answer(200, { status: 'SAVED', position: '7', data: 3 });

test('a lost answer is asked for again at the next server, as the very same request', async (t) => {
  const [a, b, c] = [await serve(t, hangUp), await serve(t, answer(502, 'a proxy')), await serve(t, saved)];
  const receipt = await new Client({ servers: [a.address, b.address, c.address] }).send(add, 'yard/sum/a', 3);
  assert.deepEqual([receipt.position, receipt.reply], [7, 3]);
  assert.equal(new Set([a, b, c].map((server) => server.got[0]?.body)).size, 1);
  assert.equal(JSON.parse(c.got[0]?.body ?? '').request_id, receipt.requestId);
  assert.match(receipt.requestId, /^[\da-f]{8}-[\da-f]{4}-7[\da-f]{3}-[89ab][\da-f]{3}-[\da-f]{12}$/);
});

for (const code of ['offline', 'forbidden']) {
  const refused = answer(503, { code, reason: 'no', retry_after_ms: code === 'offline' ? 1000 : 0 });

  test(`${code} is a refusal only if no earlier attempt may have run`, async (t) => {
    const client = new Client({ servers: [(await serve(t, refused, hangUp, refused)).address] });
    await assert.rejects(client.send(add, 'yard/sum/a', 1), { name: 'Refusal', code });
    await assert.rejects(
      client.send(add, 'yard/sum/a', 1, { requestId: 'r' }),
      (e) => e instanceof OutcomeUnknown && e.again.requestId === 'r' && !!e.again.firstSent,
    );
  });
}

test("a handler's refusal stands after a lost answer", async (t) => {
  const server = await serve(t, hangUp, answer(422, { code: 'busy', position: '2' }));
  await assert.rejects(new Client({ servers: [server.address] }).send(add, 'yard/sum/a', 1), { code: 'busy', retryable: false });
});

test('a name stays whole in the path, and what cannot be sent is not', async (t) => {
  const server = await serve(t, saved);
  const client = new Client({ servers: [server.address] });
  await assert.rejects(client.send(add, 'yard/other/a', 1), /not of kind/);
  await assert.rejects(client.send(add, 'yard/sum/a', Number.NaN), /JSON does not keep/);
  await client.send(add, 'yard/sum/../a?#', 1);
  assert.equal(server.got[0]?.url, '/v1/subjects/yard%2Fsum%2F..%2Fa%3F%23');
});
