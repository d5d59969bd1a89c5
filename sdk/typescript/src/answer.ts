import type { Decision } from './decision.js';
import { synchronous } from './json.js';
import type { Answered } from './protocol.js';

/** How a question ended. After a timeout, the receiver may have run the command, or may yet. */
export type Answer<C, R> = {
  /** What `ask` returned. */
  id: string;
  /** The subject that was asked. */
  asked: string;
  question: C;
} & ({ outcome: 'replied'; reply: R } | { outcome: 'refused'; refusal: { code: string; reason: string } } | { outcome: 'timedOut' });

/** A kind's handler for the answers to commands that take a C, and reply with an R. */
export class AnswerHandler<C, R> {
  /** Only for the type checker. */
  declare readonly handles?: (answer: Answer<C, R>) => void;
  readonly #handle: (d: Decision, state: never, answer: never) => void;

  /** @internal */
  constructor(
    readonly kind: string,
    readonly name: string,
    handle: (d: Decision, state: never, answer: Answer<C, R>) => void,
  ) {
    this.#handle = handle;
  }

  /** @internal */
  decide(d: Decision, state: unknown, { id, asked, reply, refusal, timedOut }: Answered, question = '{}'): void {
    const answer = { id, asked, question: JSON.parse(question) };
    if (timedOut) Object.assign(answer, { outcome: 'timedOut' });
    else if (refusal) Object.assign(answer, { outcome: 'refused', refusal });
    else Object.assign(answer, { outcome: 'replied', reply: reply ? JSON.parse(reply) : undefined });
    synchronous(this.#handle(d, state as never, answer as never), 'a handler');
  }
}
