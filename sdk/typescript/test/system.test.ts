import assert from 'node:assert/strict';
import type { ServerResponse } from 'node:http';
import { test } from 'node:test';
import { z } from 'zod';
import { Failed, Kind, post } from '../src/index.js';
import { Performance } from '../src/performers.js';
import { serve } from './server.js';

const stating = (system?: string) => (response: ServerResponse) => response.writeHead(200, system ? { 'Tessel-System': system } : {}).end();

/** Its check takes any answer for a closed key. */
function perform(op: 'do' | 'check', url: string) {
  const kind = new Kind('k', {});
  kind.action('a', {
    system: 'cranes',
    do: async (call) => void (await post(call, url)),
    async check(call) {
      await post(call, url);
      throw new Failed('closed');
    },
  });
  const commitment = { id: 'c', action: 'a', version: 1, data: '1', subject: 'yard/k/a', idempotencyKey: 'yard/k/a', epoch: 1 };
  const running: Performance = new Performance({ id: 1, op, kind: 'k', commitment }, async () => running.leased(await undefined));
  return running.run(kind);
}

test('nothing is posted to an address that does not state its system', async (t) => {
  for (const stated of [undefined, 'scales']) {
    const other = await serve(t, stating(stated));
    assert.equal((await perform('do', `http://${other.address}/other`)).ending, 'notSent');
    assert.deepEqual(
      other.got.map(({ headers }) => headers['idempotency-key']),
      [undefined],
    );
  }
});

test('a check is believed only while its answer states the system', async (t) => {
  const cranes = await serve(t, stating('cranes'), stating('cranes'), stating());
  const url = `http://${cranes.address}/check`;
  assert.equal((await perform('check', url)).ending, 'failed');
  assert.equal(cranes.got[1]?.headers['tessel-system'], 'cranes');
  assert.notEqual((await perform('check', url)).ending, 'failed');
});

test("a proxy's refusal needs no id, and closes no key", async (t) => {
  const busy = (response: ServerResponse) => response.writeHead(429).end();
  const cranes = await serve(t, stating('cranes'), busy, stating('cranes'), busy);
  assert.equal((await perform('do', `http://${cranes.address}/busy`)).ending, 'notSent');
  assert.notEqual((await perform('check', `http://${cranes.address}/busy`)).ending, 'failed');
});

test('a kind tells its host of its internal commands, under all their names', () => {
  const kind = new Kind('k', {});
  kind.command('wind', z.null(), () => {});
  kind.command('strike', z.null(), () => {}, { internal: true, aliases: ['chime'] });
  assert.deepEqual(kind.describe().internal, ['strike', 'chime']);
});
