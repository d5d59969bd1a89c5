/** A value that may not be changed, at any depth. */
export type Frozen<T> = T extends object ? { readonly [K in keyof T]: Frozen<T[K]> } : T;

/** Encodes a value, and throws if JSON would give back another, as for a Map, a Date or NaN. */
export function encode(value: unknown, what: string): string {
  return JSON.stringify(copy(value, what));
}

/** Gives what storing a state and reading it again would, several times as fast. It throws as `encode` does. */
export function copy(value: unknown, what: string): unknown {
  try {
    return copyPart(value);
  } catch (error) {
    throw error instanceof Flaw ? new TypeError(`${what}${error.message}, which JSON does not keep`) : error;
  }
}

/** Its message is the path to a part that JSON does not keep, and what that is. */
class Flaw extends Error {}

const within = (step: string, error: unknown) => (error instanceof Flaw ? new Flaw(step + error.message) : error);

function copyPart(value: unknown): unknown {
  if (value === null || typeof value === 'string' || typeof value === 'boolean') return value;
  if (typeof value === 'object') {
    const [symbol] = Object.getOwnPropertySymbols(value);
    if (symbol) throw new Flaw(` has the key ${String(symbol)}`);
    return Array.isArray(value) ? copyArray(value) : copyObject(value as Record<string, unknown>);
  }
  if (Number.isFinite(value)) return value || 0; // JSON has no -0.
  throw new Flaw(` is ${typeof value === 'number' ? value : `of type ${typeof value}`}`);
}

function copyArray(from: unknown[]): unknown[] {
  if (Object.getPrototypeOf(from) !== Array.prototype) throw new Flaw(` is an instance of ${from.constructor?.name}`);
  const to: unknown[] = [];
  try {
    while (to.length < from.length) to.push(copyPart(from[to.length]));
  } catch (error) {
    throw within(`[${to.length}]`, error);
  }
  // An index such as -1 or 2^32 makes a named property. Counting values is five times as fast as listing keys.
  if (Object.values(from).length > to.length) throw new Flaw(` is an array with the key "${Object.keys(from)[to.length]}"`);
  return to;
}

function copyObject(from: Record<string, unknown>): object {
  const prototype = Object.getPrototypeOf(from);
  if (prototype !== Object.prototype && prototype !== null) throw new Flaw(` is an instance of ${from.constructor?.name}`);
  const to: Record<string, unknown> = prototype ? {} : Object.create(null);
  const [keys, names] = [Object.keys(from), Object.getOwnPropertyNames(from)];
  if (names.length > keys.length) throw new Flaw(` has the hidden key "${names.find((name) => !keys.includes(name))}"`);
  for (const key of keys) {
    const field = from[key];
    if (field === undefined) continue;
    try {
      // Assigning to this key may set the prototype.
      if (key === '__proto__')
        Object.defineProperty(to, key, { value: copyPart(field), writable: true, enumerable: true, configurable: true });
      else to[key] = copyPart(field);
    } catch (error) {
      throw within(`.${key}`, error);
    }
  }
  return to;
}

/** Throws if a function that must be pure turns out to be async. */
export function synchronous<T>(result: T | Promise<T>, what: string): T {
  if (!(result instanceof Promise)) return result;
  result.catch(() => {});
  throw new TypeError(`${what} must not be async; do I/O in an action`);
}
