import type { Again } from './errors.js';

/** How many requests each of the two generations holds. */
const mostUnsure = 1 << 17;

/** The requests that may have run, and whose results were not final. A retry under the id alone is then as safe as one with `again`. */
export class Unsure {
  #recent = new Map<string, Again>();
  #older = new Map<string, Again>();

  add(subject: string, again: Again): void {
    if (this.#recent.size >= mostUnsure) [this.#recent, this.#older] = [new Map(), this.#recent];
    this.#recent.set(keyOf(subject, again.requestId), again);
  }

  get(subject: string, requestId: string): Again | undefined {
    const key = keyOf(subject, requestId);
    return this.#recent.get(key) ?? this.#older.get(key);
  }
}

/** A subject's id has no control character. */
const keyOf = (subject: string, requestId: string) => `${subject}\n${requestId}`;
