import assert from 'node:assert/strict';
import { test } from 'node:test';
import { inspect } from 'node:util';
import { z } from 'zod';
import { answerPure } from '../src/handlers.js';
import { type Command, type Decision, Kind } from '../src/index.js';
import type { StoredEvent } from '../src/protocol.js';
import { readState, writeState } from '../src/state.js';

const about = { id: 1, kind: 'k', state: '{}' };
const decide = (kind: Kind<object>, data?: string, events?: StoredEvent[]) =>
  answerPure(kind, {
    ...about,
    op: 'decide',
    events,
    input: { subject: 'yard/k/a', position: 0, now: 0, ids: ['c1'], command: 'c', data },
  });

test('a state that JSON would change is refused, and the reason says where', () => {
  class Stack extends Array {}
  const keyed = [-1, 1.5, 4_471_000_000, 'top', Symbol('top')].map((key) => Object.assign(['a'], { [key]: 'b' }));
  const hidden = [{ [Symbol('top')]: 1 }, Object.defineProperty({}, 'top', { value: 1 })];
  for (const value of [new Map(), new Set(), new Date(), Number.NaN, 1n, [undefined], () => {}, new Stack(), ...keyed, ...hidden]) {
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

const numbered = (count: number) => Array.from({ length: count }, (_, i) => ({ type: 'e', version: 1, data: `${i}` }));

/** Applies events as a host does. */
function replay(kind: Kind<object>, from: string, events: StoredEvent[]): string {
  const { state, left, stopped } = answerPure(kind, { ...about, op: 'apply', state: from, events });
  assert.ok(state, stopped);
  return left ? replay(kind, state, events.slice(-left)) : state;
}

test('a replay ends as if the state had been stored after each event', () => {
  type Cell = Record<string, unknown>;
  const constant = { n: 0 };
  const steps: ((s: { a: Cell; b: Cell; list: number[]; saw: string[] }) => unknown)[] = [
    (s) => Object.assign(s, { b: s.a }),
    (s) => Object.assign(s, { a: constant }),
    (s) => Object.assign(s, { a: Object.freeze({ n: -0 }) }),
    (s) => Object.assign(s, { a: Object.create(null) }),
    (s) => Object.assign(s, { a: JSON.parse('{"__proto__":{"n":7}}') }),
    (s) => Object.assign(s.a, { n: s.saw.length }),
    (s) => Object.assign(s.a, { n: undefined, m: 1, 2: 2 }),
    (s) => Object.assign(s.list, { 0: 1 }),
  ];
  const step = (s: Parameters<(typeof steps)[0]>[0], i: number): undefined => {
    s.saw.push(inspect([s.a, s.b, s.list]));
    steps[i]?.(s);
  };
  const initial = { a: {}, b: {}, list: [], saw: [] };
  const kind = new Kind('k', initial);
  kind.event('e', step);
  const all = numbered(steps.length);
  for (const events of all.flatMap((a) => all.flatMap((b) => all.map((c) => [a, b, c])))) {
    const stored = events.reduce((text, { data }) => {
      const state = readState(text) as Parameters<typeof step>[0];
      step(state, Number(data));
      for (const [key, value] of Object.entries(state.a)) if (value === undefined) delete state.a[key];
      return writeState(state);
    }, JSON.stringify(initial));
    assert.equal(replay(kind, JSON.stringify(initial), events), stored);
  }
});

test('a replay encodes the state once', (t) => {
  t.mock.method(performance, 'now', () => 0);
  const kind = new Kind('k', {});
  kind.event('e', () => {});
  const stringify = t.mock.method(JSON, 'stringify');
  replay(kind, '{}', numbered(100));
  assert.equal(stringify.mock.callCount(), 1);
});

test('a slow replay gives way to other calls, and nothing is decided until it ends', (t) => {
  let now = 0;
  t.mock.method(performance, 'now', () => now);
  const kind = new Kind<{ last?: number }>('k', {});
  const event = kind.event('e', (state, i: number) => {
    state.last = i;
    now += 1000;
  });
  kind.command('c', z.object({}), (d) => {
    event.record(d, 8);
    event.record(d, 9);
  });
  assert.deepEqual(decide(kind, '{}', numbered(3)), { id: 1, state: '{"last":0}', left: 2 });
  assert.equal(decide(kind, '{}', numbered(1)).state, '{"last":9}');
});

test('an event that returns a new state fails', () => {
  const kind = new Kind('k', {});
  const event = kind.event<null>('e', (state) => ({ ...state, n: 1 }) as never);
  kind.command('c', z.object({}), (d) => event.record(d, null));
  assert.match(decide(kind).refusal?.reason ?? '', /must change the state in place/);
});

test('an empty after means none', () => {
  const kind = new Kind('k', {});
  const action = kind.action<null>('a', { do: async () => {} });
  kind.command('c', z.object({}), (d) => action.owe(d, null, { after: '' }));
  assert.equal(JSON.stringify(decide(kind).opens), '[{"id":"c1","action":"a","data":"null"}]');
});

test('a name with half of a character fails its step', () => {
  const half = '😀'.slice(0, 1);
  const kind = new Kind('k', {});
  const action = kind.action<null>('a', { do() {} });
  const uses: ((d: Decision) => unknown)[] = [
    (d) => action.owe(d, null, { key: half }),
    (d) => action.owe(d, null, { destination: half }),
    (d) => command.schedule(d, half, d.now, 0),
    (d) => command.tell(d, `yard/k/${half}`, 0),
    (d) => d.cancelTimer(half),
  ];
  const command: Command<number, unknown> = kind.command('c', z.number(), (d, _, i) => uses[i]?.(d));
  for (const i of uses.keys()) assert.match(decide(kind, `${i}`).refusal?.reason ?? '', /half of a character/);
});

test('a table with no prototype stays one, wherever the state is stored', () => {
  type Table = Record<string, { n?: number }>;
  const kind = new Kind('k', { tables: [Object.create(null)] as Table[], text: '{\t}' });
  kind.event('e', (state, i: number) => {
    for (const table of state.tables) {
      const key = ['__proto__', 'constructor', 'toString'][i] ?? '';
      table[key] ??= {};
      table[key].n = i;
    }
    if (i === 0) state.tables.push(Object.create(null));
  });
  const { initial } = kind.describe();
  const whole = replay(kind, initial, numbered(3));
  assert.equal(
    numbered(3).reduce((state, event) => replay(kind, state, [event]), initial),
    whole,
  );
  const rest = '"constructor":{"n":1},"toString":{"n":2}';
  assert.equal(JSON.stringify(JSON.parse(whole)), `{"tables":[{"__proto__":{"n":0},${rest}},{${rest}}],"text":"{\\t}"}`);
});

test("an event's code changes with its upgrades", () => {
  const codeWith = (upgrade: (t: number) => number) =>
    new Kind('k', {}).event<number>('e', () => {}, { version: 2, upgrades: { 1: upgrade } }).describe().code;
  const [first, same, other] = [codeWith((t) => 100 * t), codeWith((t) => 100 * t), codeWith((t) => 1000 * t)];
  assert.equal(first, same);
  assert.notEqual(first, other);
});
