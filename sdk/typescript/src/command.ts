import type { StandardSchemaV1 } from '@standard-schema/spec';
import { type Decision, milliseconds, subjectOf, text } from './decision.js';
import { Unreadable } from './errors.js';
import { encode, synchronous } from './json.js';
import type { Timer } from './protocol.js';
import type { Question } from './question.js';

export interface CommandOptions {
  /** Its earlier names. */
  aliases?: string[];
  /** Keeps it for timers and for messages from other subjects. A caller that sends it is refused as `forbidden`. */
  internal?: boolean;
}

/** A request that takes a C, and replies with an R. */
export class Command<C, R> {
  readonly kind: string;
  readonly name: string;
  /** @internal */
  readonly names: string[];
  /** Only for the type checker. */
  declare readonly reply?: R;
  readonly #schema: StandardSchemaV1<C, unknown>;
  readonly #handle: (d: Decision, state: never, command: never) => R | Question;

  /** @internal */
  constructor(
    kind: string,
    name: string,
    schema: StandardSchemaV1<C, unknown>,
    handle: (d: Decision, state: never, command: never) => R | Question,
    aliases: string[] = [],
  ) {
    this.kind = kind;
    this.name = name;
    this.names = [name, ...aliases];
    this.#schema = schema;
    this.#handle = handle;
  }

  /** Adds a message to a decision. Messages between two subjects arrive in order, and each is applied once. */
  tell(d: Decision, to: string, command: C): void {
    d.decided.messages.push({ to: subjectOf(this.kind, to), command: this.name, data: encode(command, this.name) });
  }

  /**
   * Is `tell` for a sender that needs the result, and returns the question's id. The handler that its kind has from `onAnswer` runs exactly
   * once: with the reply, with the refusal, or with a timeout. The sender cannot retire until then.
   */
  ask(d: Decision, to: string, command: C, withinMs: number): string {
    if (!(Number.isFinite(withinMs) && withinMs > 0))
      throw new TypeError(`a question needs some milliseconds for its answer, and not ${withinMs}`);
    const message = { to: subjectOf(this.kind, to), command: this.name, data: encode(command, this.name) };
    // Commitments take their ids from the front.
    const id = d.ids.at(-++d.questions) ?? `lacking-question-${d.questions}`;
    d.decided.messages.push({ ...message, asks: { id, withinMs } });
    return id;
  }

  /** Replies to a question that `answerLater` kept open. The decision fails if that has been answered already. */
  answer(d: Decision, question: Question, reply: R): void {
    this.#answer(d, question, reply === undefined ? '' : encode(reply, 'the reply'));
  }

  /** Is `answer` with a refusal. The rest of the decision stands. */
  refuse(d: Decision, question: Question, code: string, reason: string): void {
    this.#answer(d, question, '', { code: text(code, "a refusal's code"), reason: String(reason) });
  }

  #answer(d: Decision, { id, from, command }: Question, data: string, refusal?: { code: string; reason: string }): void {
    if (!this.names.includes(command)) throw new TypeError(`question "${id}" is for command "${command}", not "${this.name}"`);
    d.of(this.kind, this.name).messages.push({
      to: text(from, "a question's asker"),
      command,
      data,
      answers: { id: text(id, "a question's id"), refusal },
    });
  }

  /** Adds a durable timer: the subject sends itself the command, once, at or after due. It replaces any timer of that name. */
  schedule(d: Decision, timer: string, due: Date, command: C): void {
    this.#schedule(d, timer, due, command);
  }

  /** The same, for a timer that also waits until the site does not hear the tractor of another subject. */
  scheduleWhenSilent(d: Decision, timer: string, tractor: string, due: Date, command: C): void {
    this.#schedule(d, timer, due, command, { subject: text(tractor, "a subject's id"), silent: true });
  }

  /** The same, for a tractor that is linked to its site. */
  scheduleWhenHeard(d: Decision, timer: string, tractor: string, due: Date, command: C): void {
    this.#schedule(d, timer, due, command, { subject: text(tractor, "a subject's id"), silent: false });
  }

  #schedule(d: Decision, name: string, due: Date, command: C, when?: Timer['when']): void {
    const timer = {
      name: text(name, "a timer's name"),
      due: milliseconds(due),
      command: this.name,
      data: encode(command, this.name),
      when,
    };
    d.of(this.kind, this.name).timers.push(timer);
  }

  /** @internal */
  decide(d: Decision, state: unknown, data = '{}'): void {
    const reply = synchronous(this.#handle(d, state as never, this.#decode(data) as never), 'a handler');
    if (reply !== undefined && !d.decided.answersLater) d.decided.reply = encode(reply, 'the reply');
  }

  #decode(data: string): unknown {
    let value: unknown;
    try {
      value = JSON.parse(data);
    } catch (error) {
      throw new Unreadable('invalid', `command "${this.name}": ${error}`);
    }
    const checked = synchronous(this.#schema['~standard'].validate(value), 'a schema');
    if (!checked.issues) return checked.value;
    throw new Unreadable('invalid', `command "${this.name}": ${checked.issues.slice(0, 10).map(inWords).join('; ')}`);
  }
}

function inWords({ path = [], message }: StandardSchemaV1.Issue): string {
  const where = path.map((step) => String(typeof step === 'object' ? step.key : step)).join('.');
  return where ? `${where}: ${message}` : message;
}
