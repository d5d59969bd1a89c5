import assert from 'node:assert/strict';
import { readFileSync } from 'node:fs';
import { type TestContext, test } from 'node:test';
import { Erased, isPersonal, PersonalKeys } from '../src/index.js';
import { answer, hangUp, serve } from './server.js';

type Vector = Record<'key' | 'person' | 'requestId' | 'text' | 'value', string>;
const vectors: [Vector, ...Vector[]] = JSON.parse(
  readFileSync(new URL('../../../personal/testdata/vectors.json', import.meta.url), 'utf8'),
);
const [first] = vectors;
const found = (key: string) => answer(200, { data: { data: { key }, metadata: { version: 1, destroyed: false } } });
const missing = answer(404, { errors: [] });

async function keysFrom(t: TestContext, ...replies: (typeof hangUp)[]) {
  return new PersonalKeys({ address: `http://${(await serve(t, ...replies)).address}`, token: 'test' });
}

test('values are those of the shared vectors', async (t) => {
  for (const { key, person, requestId, text, value } of vectors) {
    const keys = await keysFrom(t, found(key));
    assert.equal((await keys.for(person)).encrypt(requestId, text), value);
    assert.equal(await keys.decrypt(value), text);
    assert.ok(isPersonal(value));
  }
});

test('a caller that loses the race for a new key takes the one that won', async (t) => {
  for (const reply of [answer(400, { errors: ['check-and-set'] }), hangUp]) {
    const keys = await keysFrom(t, missing, reply, found(first.key));
    assert.equal((await keys.for(first.person)).encrypt(first.requestId, first.text), first.value);
  }
});

test('only a destroyed key is an erasure', async (t) => {
  const without = (destroyed: boolean) => answer(404, { data: { data: null, metadata: { version: 1, destroyed } } });
  const otherKey = found(Buffer.alloc(64).toString('base64'));
  for (const reply of [hangUp, missing, answer(404, 'a proxy'), answer(403, {}), answer(503, {}), without(false), found(''), otherKey]) {
    const keys = await keysFrom(t, reply);
    await assert.rejects(keys.decrypt(first.value), (error) => !(error instanceof Erased));
  }
  const keys = await keysFrom(t, found(first.key), without(true));
  assert.equal(await keys.decrypt(first.value), first.text);
  await assert.rejects(keys.decrypt(first.value), Erased);
  await assert.rejects(keys.for(first.person), Erased);
});

test('plain text and ids that are paths are refused', async (t) => {
  const keys = await keysFrom(t, found(first.key));
  for (const id of ['', '../sys', 'a/b', 'a?b', 'a\n', 'x'.repeat(129)]) await assert.rejects(keys.for(id), /person's id/);
  for (const text of ['plain text', 'personal1.p.AAAA', `${first.value}.`, `${first.value}\n`, first.value.slice(1)]) {
    assert.ok(!isPersonal(text));
    await assert.rejects(keys.decrypt(text), /not an encrypted/);
  }
});
