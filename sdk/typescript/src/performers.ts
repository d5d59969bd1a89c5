// The calls that reach the outside world.
import { accepted, type Call, type Owed } from './action.js';
import { explain, Failed, NotSent, TryLater, Unformed } from './errors.js';
import { find, type Kind } from './kind.js';
import { hasPosted } from './post.js';
import type { Answer, Perform, Result } from './protocol.js';

/** A grant that took longer may have waited out a freeze, and is asked for again. The bound doubles, so that a slow machine gets on. */
const freshGrantMs = 25;

/** One call of `do` or `check`. */
export class Performance {
  #aborter?: AbortController;
  #leasing?: Promise<void>;
  #onLease?: (denied?: string) => void;
  #ended = false;

  constructor(
    private readonly request: Perform,
    private readonly send: (answer: Answer) => void,
  ) {}

  async run(kind: Kind<object>): Promise<Result> {
    const { op, commitment } = this.request;
    const action = find(kind.actions, 'action', commitment.action);
    let call: Call<unknown>;
    try {
      call = this.#callOf(action.decode(commitment));
    } catch (error) {
      return { ending: 'notSent', reason: explain(error), unreadable: true };
    }
    try {
      if (op === 'do') await this.#checkLease();
      const perform = action.options[op];
      if (!perform) throw new Error('the action has no check');
      const answer = await perform(call);
      if (answer === accepted) {
        if (!call.token) throw new TypeError('an action that accepts needs reportsWithinMs');
        return { ending: 'accepted' };
      }
      if (answer === undefined) return { ending: 'done' };
      if (typeof answer === 'string') return { ending: 'done', answer };
      throw new TypeError(`${op} must return a string, accepted or nothing, and throw if it fails`);
    } catch (error) {
      return classify(error, hasPosted(call));
    } finally {
      // The host takes a question about a call that has ended for a broken child.
      await this.#leasing?.catch(() => {});
      this.#ended = true;
    }
  }

  leased(denied?: string): void {
    this.#onLease?.(denied);
  }

  /** It is made on first use, since it costs more than all else in a call. */
  get aborter(): AbortController {
    this.#aborter ??= new AbortController();
    return this.#aborter;
  }

  #callOf(owed: Owed<unknown>): Call<unknown> {
    const { subject, idempotencyKey, epoch, token } = this.request.commitment;
    const signal = () => this.aborter.signal;
    return {
      ...owed,
      subject,
      idempotencyKey,
      epoch,
      token,
      checkLease: () => this.#checkLease(),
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
    if (this.#ended) throw new NotSent('the call has ended');
    for (let fresh = freshGrantMs; ; fresh *= 2) {
      const asked = performance.now();
      const denied = await new Promise<string | undefined>((resolve) => {
        this.#onLease = resolve;
        this.send({ id: this.request.id, wantsLease: true });
      });
      if (denied) throw new NotSent(denied);
      if (performance.now() - asked <= fresh) return;
    }
  }
}

/** It does not look at an error's causes: that one part was not sent says nothing of the others. */
function classify(error: unknown, posted: boolean): Result {
  if (error instanceof Failed) return { ending: 'failed', reason: error.message };
  if (error instanceof Unformed && !posted) return { ending: 'notSent', reason: error.message, unreadable: true };
  if (error instanceof NotSent && !posted) return { ending: 'notSent', reason: error.message };
  if (error instanceof TryLater) return { ending: 'notSent', reason: error.message, retryAfterMs: wholeWait(error.waitMs) };
  return { ending: 'unknown', reason: explain(error) };
}

const wholeWait = (ms: number) => Math.ceil(Math.min(Math.max(ms, 0), 2 ** 31)) || 0;
