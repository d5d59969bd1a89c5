/** A value that may not be changed, at any depth. */
export type Frozen<T> = T extends object ? { readonly [K in keyof T]: Frozen<T[K]> } : T;

/** Encodes a value, and throws if JSON would give back another, as for a Map, a Date or NaN. */
export function encode(value: unknown, what: string): string {
  const flaw = flawIn(value);
  if (flaw) throw new TypeError(`${what}${flaw}, which JSON does not keep`);
  return JSON.stringify(value);
}

/** Returns the path to the first such part, and what it is. */
function flawIn(value: unknown): string | undefined {
  if (value === null || typeof value === 'string' || typeof value === 'boolean' || Number.isFinite(value)) return undefined;
  if (typeof value !== 'object') return ` is ${typeof value === 'number' ? value : `of type ${typeof value}`}`;
  if (Array.isArray(value)) {
    for (let i = 0; i < value.length; i++) {
      const flaw = flawIn(value[i]);
      if (flaw) return `[${i}]${flaw}`;
    }
    return undefined;
  }
  const prototype = Object.getPrototypeOf(value);
  if (prototype !== Object.prototype && prototype !== null) return ` is an instance of ${value.constructor?.name}`;
  for (const [key, field] of Object.entries(value)) {
    const flaw = field === undefined ? undefined : flawIn(field);
    if (flaw) return `.${key}${flaw}`;
  }
  return undefined;
}

/** Throws if a function that must be pure turns out to be async. */
export function synchronous<T>(result: T | Promise<T>, what: string): T {
  if (!(result instanceof Promise)) return result;
  result.catch(() => {});
  throw new TypeError(`${what} must not be async; do I/O in an action`);
}
