/**
 * Keeps one subject's data from changing what all share. Through a key such as `__proto__` or `constructor`,
 * a write to a state would land on the language's own objects. The first becomes a key like any other, and the rest throw.
 */
export function protectBuiltins(): void {
  if (!Object.isExtensible(Object.prototype)) return;
  Reflect.deleteProperty(Object.prototype, '__proto__');
  const reached = new Set<object>([{}, [], '', 0, true, Object].map((value) => Object.getPrototypeOf(value)));
  for (const shared of reached)
    for (const { value } of Object.values(Object.getOwnPropertyDescriptors(shared))) if (value instanceof Object) reached.add(value);
  for (const prototype of [Object.prototype, Function.prototype]) keepOverridable(prototype);
  for (const shared of reached) Object.freeze(shared);
}

/** An object cannot be assigned a field that its frozen prototype has, unless that is a setter. */
function keepOverridable(prototype: object): void {
  for (const [key, { value: inherited, writable }] of Object.entries(Object.getOwnPropertyDescriptors(prototype))) {
    if (!writable) continue;
    Object.defineProperty(prototype, key, {
      get: () => inherited,
      set(value) {
        Object.defineProperty(this, key, { value, writable: true, enumerable: true, configurable: true });
      },
    });
  }
}
