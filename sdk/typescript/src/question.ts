import type { Decision } from './decision.js';
import { Unreadable } from './errors.js';
import { synchronous } from './json.js';
import type { AnswerHandlerName, Input, QuestionPart } from './protocol.js';

/** A question that a subject is to answer in a later step. Record it in an event, and keep it in the state. */
export interface Question {
  readonly id: string;
  /** The subject that asks. */
  readonly from: string;
  readonly command: string;
  /** When it times out for its asker, in Unix milliseconds. It needs an answer or a refusal even after that. */
  readonly by: number;
}

/** A refusal's code is the receiver's own, or is `retired`, `overloaded` or `discarded`. */
export interface Refused {
  code: string;
  reason: string;
}

/** The answer to a question that had timed out, or was withdrawn. `id` is what `ask` returned, and `asked` is the subject that was asked. */
export type LateAnswer<R> = { id: string; asked: string } & ({ ending: 'replied'; reply: R } | { ending: 'refused'; refusal: Refused });

/** How a question ended. After a timeout the receiver may have run the command, or may yet. */
export type Answer<C, R> = { question: C } & (LateAnswer<R> | { id: string; asked: string; ending: 'timedOut' });

/** A reply that its asker did not take. `why` has the code `late`, `retired` or `discarded`. */
export interface Returned<R> {
  id: string;
  asker: string;
  reply: R;
  why: Refused;
}

type Handler = (d: Decision, state: never, answer: never) => unknown;

/** A kind's handlers for answers of all sorts. */
export class AnswerHandlers {
  readonly #handlers = new Map<string, { name: AnswerHandlerName; handle: Handler }>();

  add(part: AnswerHandlerName['part'], kind: string, commands: string[], handle: Handler): void {
    for (const command of commands) {
      const key = `${part}/${kind}/${command}`;
      if (typeof handle !== 'function' || this.#handlers.has(key))
        throw new TypeError(`a kind takes one "${part}" handler for command "${command}" of kind "${kind}"`);
      this.#handlers.set(key, { name: { part, kind, command }, handle });
    }
  }

  describe(): AnswerHandlerName[] {
    return [...this.#handlers.values()].map(({ name }) => name);
  }

  /** A host sends only what the kind has a handler for. */
  decide(d: Decision, state: unknown, input: Input, q: QuestionPart): void {
    const kind = (q.part === 'returned' ? input.subject : q.subject).split('/')[1];
    const handler = this.#handlers.get(`${q.part === 'timeout' ? 'answer' : q.part}/${kind}/${q.command}`);
    if (!handler) throw new Unreadable('unknown_command', `there is no "${q.part}" handler for command "${q.command}" of kind "${kind}"`);
    synchronous(handler.handle(d, state as never, answerOf(input, q) as never), 'a handler');
  }
}

function answerOf(input: Input, q: QuestionPart): Answer<unknown, unknown> | LateAnswer<unknown> | Returned<unknown> {
  const about = { id: q.id, asked: q.subject };
  if (q.part === 'timeout') return { ...about, ending: 'timedOut', question: decode(input.data) };
  const refusal = q.refusal && { code: q.refusal.code, reason: q.refusal.reason };
  if (refusal && q.part === 'returned') return { id: q.id, asker: q.subject, reply: decode(q.reply), why: refusal };
  const late: LateAnswer<unknown> = refusal
    ? { ...about, ending: 'refused', refusal }
    : { ...about, ending: 'replied', reply: decode(q.reply) };
  return q.part === 'late' ? late : { ...late, question: decode(input.data) };
}

function decode(data?: string): unknown {
  try {
    return data ? JSON.parse(data) : undefined;
  } catch (error) {
    throw new Unreadable('invalid', `a question or its reply is not JSON: ${error}`);
  }
}
