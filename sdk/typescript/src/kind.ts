import type { StandardSchemaV1 } from '@standard-schema/spec';
import { Action, type ActionOptions } from './action.js';
import { Command, type CommandOptions } from './command.js';
import { type Decision, text } from './decision.js';
import { Event } from './event.js';
import { Form, type History } from './form.js';
import { copy, type Frozen } from './json.js';
import { type Answer, AnswerHandlers, type LateAnswer, type Question, type Returned } from './question.js';
import { writeState } from './state.js';

export interface KindOptions<S> extends Omit<History<S>, 'aliases'> {
  /** Messages to its retired subjects are counted and dropped. Without this they are parked for an operator. */
  dropsLateMessages?: boolean;
}

/** The behaviour of the subjects whose state is an S. A host runs every kind that its app's file exports. */
export class Kind<S extends object> {
  /** @internal */
  readonly events = new Map<string, Event<unknown>>();
  /** @internal */
  readonly commands = new Map<string, Command<unknown, unknown>>();
  readonly #internal: string[] = [];
  /** @internal */
  readonly actions = new Map<string, Action<unknown>>();
  /** @internal */
  readonly answers = new AnswerHandlers();
  /** @internal */
  readonly form: Form<S>;
  readonly #initial: string;
  readonly #dropsLateMessages?: boolean;

  /** `initial` is the state of a subject with no events. A state must be plain JSON: no Map, Set, Date or class. */
  constructor(
    readonly name: string,
    initial: S,
    options: KindOptions<S> = {},
  ) {
    this.#initial = writeState(copy(initial, 'the initial state'));
    this.form = new Form(name, options);
    this.#dropsLateMessages = options.dropsLateMessages;
  }

  /** The id of the subject of this kind with that name. */
  subject(site: string, name: string): string {
    return `${site}/${this.name}/${name}`;
  }

  /** Defines an event. `apply` changes the state in place. It runs again whenever that is rebuilt, so it must depend on its arguments alone. */
  event<E>(name: string, apply: (state: S, event: E) => undefined, history: History<E> = {}): Event<E> {
    return this.#register(this.events, new Event(this.name, new Form(name, history), apply), history.aliases);
  }

  /**
   * Defines a command. `schema` is from any Standard Schema library, such as Zod, and what it rejects is refused as `invalid`.
   * The handler does no I/O, and may run more than once. It returns the reply or what `d.answerLater()` gave, or throws a Refusal.
   */
  command<C, Checked, R = void>(
    name: string,
    schema: StandardSchemaV1<C, Checked>,
    handle: (d: Decision, state: Frozen<S>, command: Checked) => R | Question,
    options: CommandOptions = {},
  ): Command<C, R> {
    if (!schema?.['~standard'] || typeof handle !== 'function') throw new TypeError(`command "${name}" needs a schema and a handler`);
    if (options.internal) this.#internal.push(name, ...(options.aliases ?? []));
    return this.#register(this.commands, new Command<C, R>(this.name, name, schema, handle, options.aliases), options.aliases);
  }

  /** Lets the kind's subjects `ask` a command. The handler runs in the step that ends each such question. */
  onAnswer<C, R>(command: Command<C, R>, handle: (d: Decision, state: Frozen<S>, answer: Answer<C, R>) => void): void {
    this.answers.add('answer', command.kind, command.names, handle);
  }

  /** The same, for the answers that come after their questions have ended. Without it a late reply goes back to its sender. */
  onLateAnswer<C, R>(command: Command<C, R>, handle: (d: Decision, state: Frozen<S>, late: LateAnswer<R>) => void): void {
    this.answers.add('late', command.kind, command.names, handle);
  }

  /** Defines what the kind does when the reply to one of its own commands comes back, so that it can free what that granted. */
  onReturned<C, R>(command: Command<C, R>, handle: (d: Decision, state: Frozen<S>, returned: Returned<R>) => void): void {
    if (command.kind !== this.name) throw new TypeError(`"${command.name}" belongs to kind "${command.kind}", so its replies return there`);
    this.answers.add('returned', command.kind, command.names, handle);
  }

  /** Defines an action, whose payload is an A. */
  action<A>(name: string, options: ActionOptions<S, A>): Action<A> {
    return this.#register(this.actions, new Action<A>(this.name, name, options), options.aliases);
  }

  #register<T extends { name: string }>(table: Map<string, unknown>, definition: T, aliases: string[] = []): T {
    for (const name of [definition.name, ...aliases]) {
      if (table.has(text(name, 'a name'))) throw new TypeError(`kind "${this.name}" uses the name "${name}" twice`);
      table.set(name, definition);
    }
    return definition;
  }

  /** @internal */
  describe() {
    return {
      ...this.form.describe(),
      initial: this.#initial,
      commands: [...this.commands.keys()],
      internal: this.#internal,
      answers: this.answers.describe(),
      dropsLateMessages: this.#dropsLateMessages,
      events: [...new Set(this.events.values())].map((event) => event.describe()),
      actions: [...new Set(this.actions.values())].map((action) => action.describe()),
    };
  }
}

export function find<T>(table: Map<string, T>, what: string, name: string): T {
  const found = table.get(name);
  if (!found) throw new Error(`there is no ${what} "${name}"`);
  return found;
}
