// The kind that `tessel bench --app` loads. It does what the built-in kind does for a benchmark. Bytes are in base64.
import { randomBytes } from 'node:crypto';
import { Kind, Refusal } from '@tessel-freight/sdk';
import { z } from 'zod';

export const bench = new Kind('bench', { events: 0, lastEventAt: 0 });

const appended = bench.event('appended', (state, event: { payload: string; at: number }) => {
  state.events++;
  state.lastEventAt = event.at;
});

const series = randomBytes(8);
let calls = 0n;

/** Numbers its calls, so that the benchmark can tell if one ran twice. */
const count = bench.action<string>('count', {
  do({ payload }) {
    const numbers = Buffer.alloc(16);
    numbers.writeBigUInt64BE(++calls);
    numbers.writeBigUInt64BE(BigInt(Date.now()) * 1_000_000n, 8);
    return Buffer.concat([series, numbers, Buffer.from(payload, 'base64')]).toString('base64');
  },
});

const Append = z.strictObject({
  payload: z.string(),
  after: z.number().optional(),
  call: z.string().optional(),
  key: z.string().optional(),
});

bench.command('append', Append, (d, state, { payload, after, call, key }) => {
  if (after !== undefined && (after < state.lastEventAt || after > d.position))
    throw new Refusal('wrong_position', 'another event came first');
  appended.record(d, { payload, at: d.position + 1 });
  if (call) count.owe(d, call, { key });
  return state.events + 1;
});
