import type { StandardSchemaV1 } from '@standard-schema/spec';
import { type Decision, milliseconds, subjectOf, text } from './decision.js';
import { Unreadable } from './errors.js';
import { encode, synchronous } from './json.js';
import type { Timer } from './protocol.js';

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
  /** Only for the type checker. */
  declare readonly reply?: R;
  readonly #schema: StandardSchemaV1<C, unknown>;
  readonly #handle: (d: Decision, state: never, command: never) => R;

  /** @internal */
  constructor(kind: string, name: string, schema: StandardSchemaV1<C, unknown>, handle: (d: Decision, state: never, command: never) => R) {
    this.kind = kind;
    this.name = name;
    this.#schema = schema;
    this.#handle = handle;
  }

  /** Adds a message to a decision. Messages between two subjects arrive in order, and each is applied once. */
  tell(d: Decision, to: string, command: C): void {
    d.decided.messages.push({ to: subjectOf(this.kind, to), command: this.name, data: encode(command, this.name) });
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
    if (reply !== undefined) d.decided.reply = encode(reply, 'the reply');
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
