// The application of the black-box check, as test/blackbox/office has it in Go.
import { type Call, type Command, type Decision, Failed, Kind, post, Refusal, TryLater } from '@tessel-freight/sdk';
import { z } from 'zod';

const Bug = z.object({ Until: z.string(), Panics: z.boolean() }).nullish();
const Letter = z.object({ To: z.string(), Text: z.string(), Bug });
const Alarm = z.object({ Name: z.string(), Text: z.string(), Due: z.string(), Bug });
const Order = z.object({
  target: z.enum(['crane', 'hoist', 'ledger', 'sensor']),
  key: z.string(),
  data: z.unknown(),
  deadline: z.string().optional(),
});
const Append = z.strictObject({
  events: z.object({ data: z.unknown() }).array().nullish(),
  commitments: Order.array().optional(),
  letters: Letter.array().optional(),
  alarms: Alarm.array().optional(),
  bug: Bug,
});

/** The check's times have nanoseconds, and nothing may come early. */
const roundedUp = (time: string) => new Date(Date.parse(time) + (/\.\d{4}/.test(time) ? 1 : 0));

function strike(d: Decision, bug: z.output<typeof Bug>) {
  if (bug && d.now < roundedUp(bug.Until)) throw new Error('a bug that is not mended yet');
}

async function ask(call: Call<unknown>, target: string, verb: 'offer' | 'check'): Promise<string> {
  const url = `http://${target === 'crane' ? process.env.CRANE : process.env.SHAKY}/${target}/${verb}`;
  const { status, headers, body } = await post(call, url, { timeoutMs: 120_000, body: verb === 'check' ? '' : undefined });
  if (status === 422) throw new Failed('422');
  if (status === 429) throw new TryLater('429', 1000 * Number(headers['retry-after']));
  if (status !== 200) throw new Error(`status ${status}`);
  return body;
}

const mailboxes = new Map<string | undefined, Command<z.input<typeof Letter>, void>>();

function define(name: string) {
  const kind = new Kind(name, { events: 0 });
  const counted = (type: string) =>
    kind.event<unknown>(type, (tally) => {
      tally.events++;
    });
  const [noted, heard, rang, settled, overdue] = [
    counted('noted'),
    counted('heard'),
    counted('rang'),
    counted('settled'),
    counted('overdue'),
  ];

  const hear = kind.command('hear', Letter, (d, _, { Text, Bug }) => {
    strike(d, Bug);
    if (Text === 'insult') throw new Refusal('insult', 'this letter is not welcome');
    heard.record(d, { From: d.from, Text });
  });
  mailboxes.set(name, hear);
  const ring = kind.command('ring', Alarm, (d, _, { Text, Bug }) => {
    rang.record(d, { Name: d.timer, Text, At: d.now.toISOString() });
    strike(d, Bug);
  });
  const action = (target: string, repeat?: 'deduplicated' | 'harmless') => {
    const check = async (call: Call<unknown>) => {
      if (!(await ask(call, target, 'check')).includes('"done"')) throw new Failed('the crane has closed the key');
    };
    return kind.action<unknown>(target, {
      repeat,
      remembersKeysMs: 86_400_000,
      address: target,
      keyHome: 'each',
      do: async (call) => void (await ask(call, target, 'offer')),
      check: target === 'sensor' ? undefined : check,
      settled(d, _, { id, fulfilled, payload, deadline }) {
        settled.record(d, { ID: id, Fulfilled: fulfilled });
        if (deadline && JSON.stringify(payload).includes('"fussy":true')) strike(d, { Until: deadline.toISOString(), Panics: true });
      },
      overdue: (d, _, { id }) => overdue.record(d, { ID: id, Fulfilled: false }),
    });
  };
  const actions = {
    crane: action('crane'),
    hoist: action('hoist'),
    ledger: action('ledger', 'deduplicated'),
    sensor: action('sensor', 'harmless'),
  };

  kind.command('append', Append, (d, tally, { events, commitments = [], letters = [], alarms = [], bug }) => {
    for (const { data } of events ?? []) noted.record(d, data);
    for (const o of commitments)
      actions[o.target].owe(d, o.data, { key: o.key || undefined, deadline: o.deadline ? roundedUp(o.deadline) : undefined });
    for (const letter of letters) mailboxes.get(letter.To.split('/')[1])?.tell(d, letter.To, letter);
    for (const alarm of alarms) {
      if (alarm.Due.startsWith('0001')) d.cancelTimer(alarm.Name);
      else ring.schedule(d, alarm.Name, roundedUp(alarm.Due), alarm);
    }
    strike(d, bug);
    return { events: tally.events + (events?.length ?? 0) };
  });
  return kind;
}

const [desk, clerk] = [define('desk'), define('clerk')];
export default process.env.ROLE === 'work' ? clerk : desk;
