import { type Decision, milliseconds, text } from './decision.js';
import { Form, type History } from './form.js';
import { encode, type Frozen, synchronous } from './json.js';
import type { Commitment } from './protocol.js';

/** What a commitment may have besides its payload. */
export interface Terms {
  /** An idempotency key for the whole site. Of the commitments with one key, only one ever takes effect. */
  key?: string;
  /** Whom the action calls, such as one crane. One that is dead or slow holds up no other. */
  destination?: string;
  /** The commitment is overdue if it is unsettled then. */
  deadline?: Date;
  /** The action starts only once this unsettled commitment of the same subject is fulfilled. An empty id means none. */
  after?: string;
  notBefore?: Date;
  /** The action starts before this, or never. */
  notAfter?: Date;
}

/** A commitment to carry out an action. */
export interface Owed<A> extends Terms {
  id: string;
  payload: A;
}

/** How a commitment's end is known. */
export type Basis = 'REPORT' | 'LOOKUP' | 'RULING' | 'UNSTARTED' | 'KEY_CLOSED' | 'GIVEN_UP' | 'OUTSIDE_REPORT';

/** How a commitment ended. */
export interface Outcome<A> extends Owed<A> {
  /** False if it was cancelled. */
  fulfilled: boolean;
  /** It was cancelled because `notAfter` came, and its action never started. */
  expired: boolean;
  /** An operator cancelled it on finding that its action never started. It has not failed, so the work can be owed again. */
  notStarted: boolean;
  basis: Basis;
  /** The host or operator that said so. */
  by: string;
  reason: string;
  /** What `do` or `check` returned. */
  answer: string;
}

/** A W3C trace context, as OpenTelemetry's `propagation.extract` takes it. */
export interface Trace {
  traceparent: string;
  tracestate?: string;
}

/** What `do`, `check` and `stop` are given. */
export interface Call<A> extends Owed<A> {
  subject: string;
  /** Names the action to the outside system. Give it this, and not the id. */
  idempotencyKey: string;
  /** An outside system can refuse a call below the subject's highest epoch so far. */
  epoch: number;
  /** The action's. Name it in each request, and believe no check's answer that does not state it. `post` does both. */
  system?: string;
  /** What the outside system reports with, if the action has `reportsWithinMs`. */
  token?: string;
  /** That of the request which led to the commitment. `post` passes it on, unless it is given a header traceparent. */
  trace?: Trace;
  /** Aborts when the host stops waiting. */
  signal: AbortSignal;
  /** Throws NotSent unless the action may still start. A `do` that first connects or waits should call it just before it sends. */
  checkLease(): Promise<void>;
}

/** Its protected member keeps any other object from passing for it. */
class Accepted {
  protected readonly accepted = true;
}

/** A long action returns this once the outside system has taken the work on, and has the token to report with. */
export const accepted = new Accepted();

// biome-ignore lint/suspicious/noConfusingVoidType: a function with no return statement must fit.
type Ending = string | typeof accepted | void;
type Performer<A> = (call: Call<A>) => Ending | Promise<Ending>;

export interface ActionOptions<S, A> extends History<A> {
  /**
   * Starts the action. Returning fulfils the commitment, Failed cancels it, and NotSent or TryLater has it tried again.
   * Any other error leaves it in doubt.
   */
  do: Performer<A>;
  /**
   * Asks the outside system about a commitment in doubt. Returning fulfils it. Failed says that it never ran, and is right
   * only if that system will refuse the key from now on. Any other error decides nothing.
   */
  check?: Performer<A>;
  /**
   * Tells the outside system to give up the work of an action with `reportsWithinMs`, once that is cancelled and is accepted or in doubt.
   * It must stop only the work that has the call's token or key, since it may come late, or twice. Returning says that it was heard,
   * and Failed that the work cannot be stopped. After any other error it is called again. It settles nothing, and has 10 s.
   */
  stop?: (call: Call<A>) => unknown;
  /** Runs once, in the step that fulfils or cancels the commitment. */
  settled?(d: Decision, state: Frozen<S>, outcome: Outcome<A>): void;
  /** Runs once if the commitment is unsettled at its deadline. */
  overdue?(d: Decision, state: Frozen<S>, owed: Owed<A>): void;
  /** Has it sent again after an unknown outcome, since the outside system drops repeats of a key, or they do no harm. */
  repeat?: 'deduplicated' | 'harmless';
  /** Required with `repeat: 'deduplicated'`: how long the outside system surely remembers a key. Repeats end after half of that. */
  remembersKeysMs?: number;
  /**
   * The id that the outside system states itself. No other system may close a key of this action, or is sent a repeat.
   * With neither this nor `address`, a doubt after a crash ends only if the work is found done.
   */
  system?: string;
  /** For a system that states no id: the URL or other text from which `do` and `check` take where they go. Only its hash is saved. */
  address?: string;
  /** The one site that may choose its keys, or `'each'` if each has its own. A cluster of several sites takes no `key` without it. */
  keyHome?: string;
  /** Only a tractor may start it. */
  onBoard?: boolean;
  /** A tractor starts it with no link and no lease. It implies `onBoard` and `repeat: 'harmless'`. */
  startsOffline?: boolean;
  /** Makes it a long action, whose accepted work is in doubt if no report comes for so long. */
  reportsWithinMs?: number;
  /** Bounds on each host's calls at once to each destination. */
  minCalls?: number;
  maxCalls?: number;
  /** How long a sound `do` can take. The status names one that takes longer, and nothing ends it. Defaults to 2 minutes. */
  longestCallMs?: number;
}

const optional = <T, U>(value: T | undefined, convert: (value: T) => U) => (value === undefined ? undefined : convert(value));
const date = (unixMs: number) => new Date(unixMs);

/** Something that a subject does in the outside world. */
export class Action<A> {
  readonly name: string;
  /** @internal */
  readonly options: ActionOptions<never, A>;
  readonly #form: Form<A>;
  readonly #kind: string;

  /** @internal */
  constructor(kind: string, name: string, options: ActionOptions<never, A>) {
    if (typeof options.do !== 'function') throw new TypeError(`action "${name}" has no function do`);
    this.#kind = kind;
    this.name = name;
    this.options = options;
    this.#form = new Form(name, options);
  }

  /** Adds a commitment to a decision, and returns its id. The action starts only after the decision is saved. */
  owe(d: Decision, payload: A, terms: Terms = {}): string {
    const { opens } = d.of(this.#kind, this.name);
    // With too few ids, the handler runs on only to count them, and is then run again.
    const id = d.ids[opens.length] ?? `lacking-${opens.length}`;
    opens.push({
      id,
      action: this.name,
      data: encode(payload, this.name),
      key: optional(terms.key, (key) => text(key, 'a key')),
      destination: optional(terms.destination, (name) => text(name, 'a destination')),
      after: terms.after === '' ? undefined : optional(terms.after, (prior) => text(prior, "a commitment's id")),
      deadline: optional(terms.deadline, milliseconds),
      notBefore: optional(terms.notBefore, milliseconds),
      notAfter: optional(terms.notAfter, milliseconds),
    });
    return id;
  }

  /** @internal */
  decode({ id, version, data, key, destination, after, deadline, notBefore, notAfter }: Commitment): Owed<A> {
    const times = { deadline: optional(deadline, date), notBefore: optional(notBefore, date), notAfter: optional(notAfter, date) };
    return { id, payload: this.#form.read(version, JSON.parse(data)), key, destination, after, ...times };
  }

  /** @internal */
  decide(d: Decision, state: unknown, commitment: Commitment): void {
    const owed = this.decode(commitment);
    const result = commitment.outcome
      ? this.options.settled?.(d, state as never, { ...owed, ...commitment.outcome } as Outcome<A>)
      : this.options.overdue?.(d, state as never, owed);
    synchronous(result, 'a handler');
  }

  /** @internal */
  describe() {
    const { reportsWithinMs, repeat, onBoard, startsOffline, minCalls, maxCalls, longestCallMs } = this.options;
    const { check, stop, settled, overdue, system, address, keyHome, remembersKeysMs } = this.options;
    return {
      ...this.#form.describe(),
      repeat,
      remembersKeysMs,
      system,
      address,
      keyHome,
      onBoard,
      startsOffline,
      minCalls,
      maxCalls,
      longestCallMs,
      reportsWithinMs,
      check: !!check,
      stop: !!stop,
      settled: !!settled,
      overdue: !!overdue,
    };
  }
}
