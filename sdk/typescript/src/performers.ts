// The calls that reach the outside world.
import { setImmediate } from 'node:timers/promises';
import { accepted, type Call, type Owed } from './action.js';
import { hasHalfCharacter } from './decision.js';
import { explain, Failed, NotSent, PartNotSent, Redirected, TryLater, Undeclared } from './errors.js';
import { find, type Kind } from './kind.js';
import type { Answer, Perform, Result } from './protocol.js';

/** A grant that took longer may have waited out a freeze, and is asked for again. The bound doubles, so that a slow machine gets on. */
const freshGrantMs = 25;

/** The commitments that have calls under way, by their ids, since an app may post with a copy of its call. */
const underWay = new Map<string, { calls: number; posts: number }>();

/** Says that a post for a commitment is about to send. */
export function notePost(commitment: string): void {
  const tally = underWay.get(commitment);
  if (tally) tally.posts++;
}

/** One call of `do`, `check` or `stop`. */
export class Performance {
  #aborter?: AbortController;
  #leasing?: Promise<void>;
  #onLease?: (denied?: string) => void;
  #ended = false;
  /** How often the app's code or a post has been told that it may send. */
  #cleared = 0;

  constructor(
    private readonly request: Perform,
    private readonly send: (answer: Answer) => void,
  ) {}

  async run(kind: Kind<object>): Promise<Result> {
    const { op, commitment } = this.request;
    const action = find(kind.actions, 'action', commitment.action);
    let call: Call<unknown>;
    try {
      call = this.#callOf(action.decode(commitment), action.options.system);
    } catch (error) {
      return { ending: 'notSent', reason: explain(error), unreadable: true };
    }
    const tally = underWay.get(commitment.id) ?? { calls: 0, posts: 0 };
    const earlierPosts = tally.posts;
    underWay.set(commitment.id, tally);
    tally.calls++;
    try {
      if (op === 'do') await this.#checkLease();
      const perform = action.options[op];
      if (!perform) throw new Error(`the action has no ${op}`);
      const answer = await perform(call);
      return op === 'stop' ? { ending: 'done' } : resultOf(answer, this.request);
    } catch (error) {
      // Only then is it known what was sent: no more is granted, and a post that had its grant has used it.
      await this.#end();
      await setImmediate();
      const own = error instanceof Redirected ? 1 : 0;
      return classify(error, tally.posts - earlierPosts > own || (error instanceof PartNotSent && this.#cleared > own));
    } finally {
      await this.#end();
      if (--tally.calls === 0) underWay.delete(commitment.id);
    }
  }

  /** The host takes a question about a call that has ended for a broken child, so this waits for the last one's answer. */
  async #end(): Promise<void> {
    this.#ended = true;
    await this.#leasing?.catch(() => {});
  }

  leased(denied?: string): void {
    this.#onLease?.(denied);
  }

  /** It is made on first use, since it costs more than all else in a call. */
  get aborter(): AbortController {
    this.#aborter ??= new AbortController();
    return this.#aborter;
  }

  #callOf(owed: Owed<unknown>, system?: string): Call<unknown> {
    const { subject, idempotencyKey, epoch, token, trace } = this.request.commitment;
    const signal = () => this.aborter.signal;
    return {
      ...owed,
      subject,
      idempotencyKey,
      epoch,
      token,
      trace,
      system,
      checkLease: async () => {
        await this.#checkLease();
        this.#cleared++;
      },
      get signal() {
        return signal();
      },
    };
  }

  #checkLease(): Promise<void> {
    this.#leasing ??= this.#askForLease().finally(() => {
      this.#leasing = undefined;
    });
    return this.#leasing;
  }

  async #askForLease(): Promise<void> {
    for (let fresh = freshGrantMs; !this.#ended; fresh *= 2) {
      const asked = performance.now();
      const denied = await new Promise<string | undefined>((resolve) => {
        this.#onLease = resolve;
        this.send({ id: this.request.id, wantsLease: true });
      });
      if (denied) throw new PartNotSent(denied);
      if (performance.now() - asked <= fresh && !this.#ended) return;
    }
    throw new PartNotSent('the call has ended');
  }
}

function resultOf(answer: unknown, { op, commitment }: Perform): Result {
  if (answer === accepted) {
    if (!commitment.token) throw new Undeclared('an action that accepts needs reportsWithinMs');
    return { ending: 'accepted' };
  }
  if (answer === undefined) return { ending: 'done' };
  if (typeof answer !== 'string') throw new TypeError(`${op} must return a string, accepted or nothing, and throw if it fails`);
  return { ending: 'done', answer, ...(hasHalfCharacter(answer) && { reason: 'half of a character in the answer is saved as U+FFFD' }) };
}

/** It does not look at an error's causes: that one part was not sent says nothing of the others. */
function classify(error: unknown, mayHaveSent: boolean): Result {
  if (error instanceof Failed) return { ending: 'failed', reason: error.message };
  if (error instanceof NotSent && !mayHaveSent) return { ending: 'notSent', reason: error.message };
  if (error instanceof TryLater) return { ending: 'notSent', reason: error.message, retryAfterMs: wholeWait(error.waitMs) };
  if (error instanceof NotSent) return { ending: 'unknown', reason: `one part may have been sent, and another was not: ${error.message}` };
  if (error instanceof Undeclared) return { ending: 'accepted', reason: error.message };
  return { ending: 'unknown', reason: explain(error) };
}

const wholeWait = (ms: number) => Math.ceil(Math.min(Math.max(ms, 0), 2 ** 31)) || 0;
