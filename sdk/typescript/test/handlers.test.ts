import assert from 'node:assert/strict';
import { test } from 'node:test';
import { z } from 'zod';
import { answerPure } from '../src/handlers.js';
import { Kind } from '../src/index.js';

const about = { id: 1, kind: 'k', state: '{}' };
const decide = (kind: Kind<object>, data?: string) =>
  answerPure(kind, { ...about, op: 'decide', input: { subject: 'yard/k/a', position: 0, now: 0, ids: [], command: 'c', data } });

test('a state that JSON would change is refused, and the reason says where', () => {
  for (const value of [new Map(), new Set(), new Date(), Number.NaN, 1n, [undefined], () => {}]) {
    const kind = new Kind<{ deep?: unknown }>('k', {});
    const event = kind.event<null>('e', (state) => {
      state.deep = { value };
    });
    kind.command('c', z.object({}), (d) => event.record(d, null));
    assert.match(decide(kind).refusal?.reason ?? '', /the state\.deep\.value.* which JSON does not keep/);
  }
});

test('only events change the state', () => {
  const kind = new Kind('k', {});
  kind.command('c', z.object({}), (_, state) => void Object.assign(state, { changed: true }));
  assert.equal(decide(kind).state, '{}');
});

test('an async handler fails, and bad data is named', () => {
  const kind = new Kind('k', {});
  kind.command('c', z.object({ box: z.string() }), async () => assert.fail());
  assert.match(decide(kind, '{"box":""}').refusal?.reason ?? '', /must not be async/);
  assert.match(decide(kind, '{"box":1}').refusal?.reason ?? '', /^command "c": box: /);
});

test('earlier names and versions are read', () => {
  const kind = new Kind('k', { kg: 0 }, { version: 2, upgrades: { 1: (old: { t: number }) => ({ kg: 1000 * old.t }) } });
  kind.event(
    'loaded',
    (state, kg: number) => {
      state.kg += kg;
    },
    { version: 2, aliases: ['put'], upgrades: { 1: (t: number) => 1000 * t } },
  );
  const { state = '' } = answerPure(kind, { ...about, op: 'upgrade', version: 1, state: '{"t":1}' });
  const events = [
    { type: 'put', version: 1, data: '2' },
    { type: 'loaded', version: 2, data: '5' },
  ];
  assert.equal(answerPure(kind, { ...about, op: 'apply', state, events }).state, '{"kg":3005}');
});
