import { createHash } from 'node:crypto';
import type { Decision } from './decision.js';
import type { Form } from './form.js';
import { encode } from './json.js';

/** A fact that changes a subject's state. */
export class Event<E> {
  readonly name: string;
  /** @internal */
  readonly form: Form<E>;
  /** @internal */
  readonly apply: (state: never, event: never) => void;
  readonly #kind: string;

  /** @internal */
  constructor(kind: string, form: Form<E>, apply: (state: never, event: E) => void) {
    this.#kind = kind;
    this.name = form.name;
    this.form = form;
    this.apply = apply;
  }

  /** Adds the event to a decision. It is applied after the handler returns. */
  record(d: Decision, event: E): void {
    d.of(this.#kind, this.name).events.push({ type: this.name, version: this.form.version, data: encode(event, this.name) });
  }

  /** @internal */
  describe() {
    const source = [this.apply, ...this.form.upgrades].join('\n');
    return { ...this.form.describe(), code: createHash('sha256').update(source).digest('base64url').slice(0, 8) };
  }
}
