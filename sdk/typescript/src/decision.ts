import type { Decided, Input } from './protocol.js';
import type { Question } from './question.js';

/** Gathers what a handler decides. It is valid until the handler returns, and is dropped whole if that throws. */
export class Decision {
  /** site/kind/name */
  readonly subject: string;
  /** That of the last entry before this step. */
  readonly position: number;
  /** The site's wall time. Use it in place of `new Date()`. */
  readonly now: Date;
  /** The subject that sent the command, if one did. */
  readonly from?: string;
  /** The timer that sent the command, if one did, and whether it fired well after it was due. */
  readonly timer?: string;
  readonly late: boolean;
  /** Whether the command came by `ask`. */
  readonly asked: boolean;
  /** Whether a tractor is deciding. */
  readonly onBoard: boolean;
  /** Whether `now` may be behind by any amount: the tractor has rebooted, and has had no link since. */
  readonly timeInDoubt: boolean;
  /** @internal */
  readonly decided: Decided = { events: [], opens: [], cancels: [], messages: [], timers: [] };
  /** @internal */
  readonly ids: string[];
  /** @internal */
  questions = 0;
  readonly #kind: string;
  readonly #question: Input['question'];

  /** @internal */
  constructor(kind: string, input: Input) {
    this.#kind = kind;
    this.subject = input.subject;
    this.position = input.position;
    this.now = new Date(input.now);
    this.from = input.from;
    this.timer = input.timer;
    this.late = input.late ?? false;
    this.#question = input.question;
    this.asked = input.question?.part === 'question';
    this.onBoard = input.onBoard ?? false;
    this.timeInDoubt = input.timeInDoubt ?? false;
    this.ids = input.ids;
  }

  /** The first part of the subject's id. */
  get site(): string {
    return this.subject.slice(0, this.subject.indexOf('/'));
  }

  /** The last part of the subject's id. */
  get name(): string {
    return this.subject.slice(`${this.site}/${this.#kind}/`.length);
  }

  /** Asks to cancel a commitment. An action that has started runs on. Either way, `settled` hears how it ended. */
  cancel(commitment: string): void {
    this.decided.cancels.push(text(commitment, "a commitment's id"));
  }

  /** Removes the timer of that name, if there is one. */
  cancelTimer(name: string): void {
    this.decided.timers.push({ name: text(name, "a timer's name") });
  }

  /**
   * Keeps the question open, and the handler's own reply is not sent. The subject cannot retire until it has called the command's
   * `answer` or `refuse` for it, in any handler. It throws unless the command was `asked`.
   */
  answerLater(): Question {
    const q = this.#question;
    if (q?.part !== 'question') throw new TypeError('only a command that another subject has sent with ask can be answered later');
    this.decided.answersLater = true;
    return { id: q.id, from: q.subject, command: q.command, by: q.by ?? 0 };
  }

  /** Stops waiting for the answer to a question, if that is still open. Its handler then never runs, and an answer counts as late. */
  withdraw(question: string): void {
    this.decided.timers.push({ name: text(question, "a question's id") });
  }

  /** Gives the subject a label by which listings find it, in place of any of that name. An empty value removes it. It may have 16. */
  label(name: string, value: string): void {
    this.decided.labels = { ...this.decided.labels, [text(name, "a label's name")]: value === '' ? '' : text(value, "a label's value") };
  }

  /** Says by when the subject should have gone on, and what it waits for. Past that it is listed as late. No handler runs. */
  due(by: Date, reason: string): void {
    this.decided.due = { by: milliseconds(by), reason: reason === '' ? '' : text(reason, "a due time's reason") };
  }

  /** Removes the subject's due time, if it has one. */
  clearDue(): void {
    this.decided.due = {};
  }

  /** Makes this step the subject's last. The decision fails as `wrong_state` if it leaves work pending, or runs on a tractor. */
  retire(): void {
    this.decided.retire = true;
  }

  /** @internal */
  of(kind: string, name: string): Decided {
    if (kind !== this.#kind) throw new TypeError(`"${name}" belongs to kind "${kind}", not "${this.#kind}"`);
    return this.decided;
  }
}

/** UTF-8 has no form for a lone surrogate, so two names that differ only there would become one. */
export const hasHalfCharacter = (value: string) => /\p{Surrogate}/u.test(value);

/** Untyped code may pass anything, and the host would take a line with the wrong type for a broken child. */
export function text(value: string, what: string): string {
  if (typeof value !== 'string' || value === '') throw new TypeError(`${what} must be a string that is not empty`);
  if (hasHalfCharacter(value)) throw new TypeError(`${what} has half of a character: ${JSON.stringify(value)}`);
  return value;
}

export function milliseconds(time: Date): number {
  if (!(time instanceof Date) || Number.isNaN(time.getTime())) throw new TypeError(`${time} is not a valid Date`);
  return time.getTime();
}

export function subjectOf(kind: string, id: string): string {
  if (text(id, "a subject's id").split('/')[1] !== kind) throw new TypeError(`subject "${id}" is not of kind "${kind}"`);
  return id;
}
