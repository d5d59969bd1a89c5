import assert from 'node:assert/strict';
import { test } from 'node:test';
import { setTimeout } from 'node:timers/promises';
import { type Call, Failed, Kind, post } from '../src/index.js';
import { Performance } from '../src/performers.js';
import { answer, hangUp, serve } from './server.js';

/** Runs an action for a host whose word on the lease is that of `lease`. */
function perform(action: (call: Call<unknown>) => Promise<unknown>, lease: () => Promise<string | undefined> = async () => undefined) {
  const kind = new Kind('k', {});
  kind.action('a', { do: async (call) => (await action(call)) as string });
  const commitment = { id: 'c', action: 'a', version: 1, data: '1', subject: 'yard/k/é', idempotencyKey: 'yard/k/a b', epoch: 1 };
  const running: Performance = new Performance({ id: 1, op: 'do', kind: 'k', commitment }, async () => running.leased(await lease()));
  return running.run(kind);
}

test('an answer that may not mean done is in doubt', async () => {
  for (const returned of [{ accepted: true }, new Failed('no'), false]) {
    assert.equal((await perform(async () => returned)).ending, 'unknown');
  }
});

test('a grant that was held up is not believed', async () => {
  let asked = 0;
  const lease = async () => (++asked === 1 ? setTimeout(60, undefined) : 'lapsed');
  assert.deepEqual(await perform(async () => assert.fail(), lease), { ending: 'notSent', reason: 'lapsed' });
});

test('a post that gets no answer is in doubt, and is not repeated', async (t) => {
  const crane = await serve(t, hangUp);
  assert.equal((await perform((call) => post(call, `http://${crane.address}`))).ending, 'unknown');
  assert.deepEqual(
    crane.got.map(({ headers }) => [headers['idempotency-key'], headers['tessel-subject']]),
    [['yard/k/a%20b', 'yard/k/%C3%A9']],
  );
});

test('a post sends nothing if the lease has lapsed as it connected', async (t) => {
  const crane = await serve(t, answer(200, ''));
  let denied: string | undefined;
  const result = await perform(
    (call) => {
      denied = 'lapsed';
      return post(call, `http://${crane.address}`);
    },
    async () => denied,
  );
  assert.deepEqual([result.ending, crane.got], ['notSent', []]);
});

test('a post that cannot connect was not sent, unless an earlier one was', async (t) => {
  const crane = await serve(t, answer(200, ''));
  const failing = (call: Call<unknown>) => post(call, `https://${crane.address}`);
  assert.equal((await perform(failing)).ending, 'notSent');
  assert.equal((await perform((call) => post(call, `http://${crane.address}`).then(() => failing(call)))).ending, 'unknown');
});

test('a post that cannot be formed was not sent, and does not count against its destination', async (t) => {
  const crane = await serve(t, answer(200, ''));
  const url = `http://${crane.address}`;
  for (const [to, options] of [['undefined/move'], [url, { headers: { Note: '\n' } }], [url, { body: {} as string }]] as const) {
    const { ending, unreadable } = await perform((call) => post(call, to, options));
    assert.deepEqual({ ending, unreadable }, { ending: 'notSent', unreadable: true });
  }
  assert.deepEqual(crane.got, []);
});
