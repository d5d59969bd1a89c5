// The kind of the conformance tests, as test/conformance/probe_test.go has it in Go.
import { writeSync } from 'node:fs';
import {
  accepted,
  type Call,
  type Command,
  type Decision,
  Failed,
  Kind,
  type Outcome,
  post,
  type Question,
  Refusal,
  TryLater,
} from '@tessel-freight/sdk';
import { z } from 'zod';

const [flag, span] = [z.boolean().optional(), z.number().optional()];
const Order = z.object({
  url: z.string(),
  harmless: flag,
  long: flag,
  unchecked: flag,
  key: z.string().optional(),
  deadline: span,
  notBefore: span,
  notAfter: span,
  afterPrevious: flag,
  cancel: flag,
});
const Later = z.object({ name: z.string(), in: z.number(), script: z.looseObject({}) });
const Script = z
  .strictObject({
    notes: z.string().array(),
    refuse: z.string(),
    fail: z.boolean(),
    retire: z.boolean(),
    labels: z.record(z.string(), z.string()),
    due: z.number(),
    tell: Later.array(),
    timers: Later.array(),
    cancelTimers: z.string().array(),
    cancel: z.string().array(),
    owe: Order.array(),
    ask: Later.array(),
    withdraw: z.boolean(),
    later: z.boolean(),
    answer: z.string(),
    harm: z.enum(['exit', 'hang', 'rubbish']),
  })
  .partial();

export const probe = new Kind('probe', { notes: [] as string[], waiting: [] as Question[] }, { dropsLateMessages: true });

const noted = probe.event('noted', (state, note: string) => {
  state.notes.push(note);
});

const kept = probe.event('kept', (state, waiting: Question[]) => {
  state.waiting = waiting;
});

const ask = (query: string) => async (call: Call<string>) => {
  const timeoutMs = Number(/timeout=(\d+)/.exec(call.payload)?.[1] ?? 120_000);
  const { status, body } = await post(call, call.payload + query, { timeoutMs });
  if (status === 200) return body;
  if (status === 202) return accepted;
  throw new (status === 422 ? Failed : status === 429 ? TryLater : Error)(`status ${status}`);
};

const settled = (d: Decision, _: unknown, o: Outcome<string>) => {
  noted.record(d, `settled ${o.id}: ${o.fulfilled} ${o.expired} ${o.basis} ${o.answer}`);
  if (o.notStarted) noted.record(d, `never started ${o.id}`);
};
const call = probe.action('call', {
  do: ask(''),
  check: ask('?check'),
  address: 'the crane',
  settled,
  overdue: (d, _, { id }) => noted.record(d, `overdue ${id}`),
});
const sense = probe.action('sense', { do: ask(''), settled, repeat: 'harmless' });
const toss = probe.action('throw', { do: ask(''), settled });
const drive = probe.action('drive', {
  do: ask(''),
  check: ask('?check'),
  stop: ask('?stop'),
  settled,
  reportsWithinMs: 3_600_000,
  address: 'the crane',
});

const harms = {
  exit: () => process.exit(3),
  hang: () => Atomics.wait(new Int32Array(new SharedArrayBuffer(4)), 0, 0),
  rubbish: () => writeSync(4, 'rubbish\n'),
};

const ping = probe.command('ping', z.object({}), () => 'pong');

const run: Command<z.input<typeof Script>, { name: string }> = probe.command('run', Script, (d, state, script) => {
  const fromNow = (ms: number) => new Date(d.now.getTime() + ms);
  const time = (ms?: number) => (ms ? fromNow(ms) : undefined);
  for (const note of script.notes ?? []) noted.record(d, note + (d.from ?? d.timer ?? ''));
  for (const message of script.tell ?? []) run.tell(d, message.name, message.script);
  for (const timer of script.timers ?? []) run.schedule(d, timer.name, fromNow(timer.in), timer.script);
  for (const name of script.cancelTimers ?? []) d.cancelTimer(name);
  for (const id of script.cancel ?? []) d.cancel(id);
  const ids: string[] = [];
  for (const o of script.owe ?? []) {
    const times = { deadline: time(o.deadline), notBefore: time(o.notBefore), notAfter: time(o.notAfter) };
    const id = (o.long ? drive : o.harmless ? sense : o.unchecked ? toss : call).owe(d, o.url, {
      key: o.key,
      after: o.afterPrevious ? ids.at(-1) : undefined,
      ...times,
    });
    if (o.cancel) d.cancel(id);
    ids.push(id);
  }
  const asked: string[] = [];
  for (const q of script.ask ?? []) {
    const id = q.in ? run.ask(d, q.name, q.script, q.in) : ping.ask(d, q.name, {}, 3_600_000);
    if (script.withdraw) d.withdraw(id);
    asked.push(id);
  }
  if (script.later) kept.record(d, [...state.waiting, d.answerLater()]);
  if (script.answer) {
    for (const q of state.waiting) {
      if (script.answer === 'none') run.refuse(d, q, script.answer, 'as asked');
      else run.answer(d, q, { name: script.answer });
    }
    kept.record(d, []);
  }
  for (const [name, value] of Object.entries(script.labels ?? {})) d.label(name, value);
  if (script.due) d.due(fromNow(script.due), 'as asked');
  if (script.due === 0) d.clearDue();
  if (script.retire) d.retire();
  if (script.harm) harms[script.harm]();
  if (script.fail) throw new Error('as asked');
  if (script.refuse) throw new Refusal(script.refuse, 'as asked');
  return { notes: state.notes.length, ids, asked, name: d.name, onBoard: d.onBoard };
});

probe.onAnswer(run, (d, _, a) => {
  const how = a.ending === 'replied' ? a.reply.name : a.ending === 'refused' ? a.refusal.code : 'timeout';
  noted.record(d, `heard ${a.id}: ${a.asked} ${a.question.notes?.length ?? 0} ${how}`);
});
probe.onReturned(run, (d, _, r) => noted.record(d, `returned ${r.id}: ${r.asker} ${r.reply.name} ${r.why.code}`));
probe.onAnswer(ping, () => {});
probe.onLateAnswer(ping, (d, _, late) => noted.record(d, `late ${late.id}: ${late.asked} ${late.ending === 'replied' && late.reply}`));
