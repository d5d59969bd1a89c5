// A state as text. It is JSON, in which a tab follows the brace of each object that has no prototype.
// Such a table must come back as it was, or it would seem to hold the keys that others inherit.
import { randomUUID } from 'node:crypto';

const bareBrace = '{\t';
/** It stands for the tab while a state is parsed. */
const bareKey = randomUUID();

const isObject = (value: unknown): value is object => typeof value === 'object' && value !== null;
const isBare = (value: object) => Object.getPrototypeOf(value) === null;
const holdsBare = (value: unknown): value is object => isObject(value) && (isBare(value) || Object.values(value).some(holdsBare));

/** Takes a value that `copy` has made. */
export function writeState(value: unknown): string {
  if (!holdsBare(value)) return JSON.stringify(value);
  if (Array.isArray(value)) return `[${value.map(writeState)}]`;
  const fields = Object.entries(value).map(([key, field]) => `${JSON.stringify(key)}:${writeState(field)}`);
  return `${isBare(value) ? bareBrace : '{'}${fields}}`;
}

export function readState(text: string): unknown {
  if (!text.includes('\t')) return JSON.parse(text);
  const keyed = text.replaceAll(`${bareBrace}}`, `{"${bareKey}":0}`).replaceAll(bareBrace, `{"${bareKey}":0,`);
  return JSON.parse(keyed, (_, value) => {
    if (isObject(value) && bareKey in value) Reflect.deleteProperty(Object.setPrototypeOf(value, null), bareKey);
    return value;
  });
}
