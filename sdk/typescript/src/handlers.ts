// The pure calls: each takes a state as text, and gives the next.
import { Decision } from './decision.js';
import { explain, Refusal, Unreadable } from './errors.js';
import { encode, synchronous } from './json.js';
import { find, type Kind } from './kind.js';
import type { Answer, Decide, Pure, StoredEvent } from './protocol.js';

export function answerPure(kind: Kind<object>, request: Pure): Answer {
  let state: string;
  try {
    state =
      request.op === 'upgrade'
        ? encode(kind.form.read(request.version, request.state), 'the state')
        : apply(kind, request.state, request.events);
  } catch (error) {
    return { id: request.id, stopped: explain(error) };
  }
  try {
    return request.op === 'decide' ? decide(kind, state, request) : { id: request.id, state };
  } catch (error) {
    const { code, reason } = error instanceof Refusal ? error : { code: 'handler_failed', reason: explain(error) };
    return { id: request.id, refusal: { code: String(code), reason: String(reason), unreadable: error instanceof Unreadable } };
  }
}

/** The state goes through its encoding at each event, so that it cannot matter where a snapshot or a call ends. */
function apply(kind: Kind<object>, from: string, events: StoredEvent[] = []): string {
  return events.reduce((text, stored) => {
    const event = find(kind.events, 'event', stored.type);
    const state = JSON.parse(text);
    synchronous(event.apply(state as never, event.form.read(stored.version, stored.data) as never), 'an event');
    return encode(state, 'the state');
  }, from);
}

function decide(kind: Kind<object>, state: string, { id, input, commitment }: Decide): Answer {
  const d = new Decision(kind.name, input);
  if (commitment) {
    find(kind.actions, 'action', commitment.action).decide(d, JSON.parse(state), commitment);
  } else {
    const command = kind.commands.get(input.command ?? '');
    if (!command)
      throw new Unreadable(
        'unknown_command',
        `kind "${kind.name}" has no command "${input.command}"; it has ${[...kind.commands.keys()].join(', ')}`,
      );
    command.decide(d, JSON.parse(state), input.data);
  }
  if (d.decided.opens.length > input.ids.length) return { id, wantsIds: d.decided.opens.length };
  return { id, state: apply(kind, state, d.decided.events), ...d.decided };
}
