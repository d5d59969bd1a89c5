// The pure calls: each takes a state as text, and gives the next.
import { Decision } from './decision.js';
import { explain, Refusal, Unreadable } from './errors.js';
import { copy, synchronous } from './json.js';
import { find, type Kind } from './kind.js';
import type { Answer, Decide, Pure, StoredEvent } from './protocol.js';
import { readState, writeState } from './state.js';

/** A replay lets other subjects' calls go first after this long. It is far from what the host takes for a hang. */
const replayTurnMs = 100;

export function answerPure(kind: Kind<object>, request: Pure): Answer {
  let state: string;
  try {
    if (request.op === 'upgrade')
      return { id: request.id, state: writeState(copy(kind.form.read(request.version, readState(request.state)), 'the state')) };
    const replayed = apply(kind, request.state, request.events, request.turnMs ?? replayTurnMs);
    if (request.op === 'apply' || replayed.left > 0) return { id: request.id, ...replayed };
    state = replayed.state;
  } catch (error) {
    return { id: request.id, stopped: explain(error) };
  }
  try {
    return decide(kind, state, request);
  } catch (error) {
    const { code, reason } = error instanceof Refusal ? error : { code: 'handler_failed', reason: explain(error) };
    return { id: request.id, refusal: { code: String(code), reason: String(reason), unreadable: error instanceof Unreadable } };
  }
}

/** Applies events until their time is up, and at least one. Each gets the state as if just decoded, so it cannot matter where a snapshot or a call ends. */
function apply(kind: Kind<object>, from: string, events: StoredEvent[] = [], ms = Infinity): { state: string; left: number } {
  let left = events.length;
  if (left === 0) return { state: from, left };
  let state = readState(from);
  const until = performance.now() + ms;
  for (const stored of events) {
    const event = find(kind.events, 'event', stored.type);
    const result: unknown = synchronous(
      event.apply(state as never, event.form.read(stored.version, JSON.parse(stored.data)) as never),
      'an event',
    );
    if (result instanceof Object && result !== state)
      throw new TypeError(`event "${event.name}" must change the state in place, and return nothing`);
    state = copy(state, 'the state');
    left--;
    if (performance.now() > until) break;
  }
  return { state: writeState(state), left };
}

function decide(kind: Kind<object>, state: string, { id, input, commitment }: Decide): Answer {
  const d = new Decision(kind.name, input);
  if (commitment) {
    find(kind.actions, 'action', commitment.action).decide(d, readState(state), commitment);
  } else if (input.question && !d.asked) {
    kind.answers.decide(d, readState(state), input, input.question);
  } else {
    const command = kind.commands.get(input.command ?? '');
    if (!command)
      throw new Unreadable(
        'unknown_command',
        `kind "${kind.name}" has no command "${input.command}"; it has ${[...kind.commands.keys()].join(', ')}`,
      );
    command.decide(d, readState(state), input.data);
  }
  const wantsIds = d.decided.opens.length + d.questions;
  if (wantsIds > input.ids.length) return { id, wantsIds };
  return { id, state: apply(kind, state, d.decided.events).state, ...d.decided };
}
