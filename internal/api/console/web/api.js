// The public API's HTTP form, and nothing else. Paths are relative, so that a proxy can publish the console under one of its own.
import { parseAnswer } from './json.js';
import { authorization } from './token.js';

const patienceMS = 10_000;

/** A failed call, with the API's code, or 'unreachable' if there was no answer. */
export class Refusal extends Error {
  constructor({ code, reason }) {
    super(reason);
    this.code = code;
  }
}

/** Leaves out the fields that are not set, and repeats those that are lists. */
export const queryOf = fields =>
  new URLSearchParams(Object.entries(fields).flatMap(([name, values]) => [values].flat().filter(Boolean).map(value => [name, value]))).toString();

/** The path of a call about one subject. Slashes are encoded, or a name with '..' in it would be tidied away. */
export const about = (call, subject) => `v1/${call}/${encodeURIComponent(subject)}`;

async function guarded(work) {
  try {
    return await work();
  } catch (error) {
    throw error instanceof Refusal ? error : new Refusal({ code: 'unreachable', reason: 'the server does not answer' });
  }
}

async function open(url, options) {
  const response = await fetch(url, { ...options, headers: authorization() });
  if (response.ok) return response;
  // An answer that is not JSON with a code is a proxy's, and counts as none.
  const refusal = await response.json();
  throw typeof refusal.code === 'string' ? new Refusal(refusal) : new Error('no answer');
}

const call = (url, options) =>
  guarded(async () => parseAnswer(await (await open(url, { ...options, signal: AbortSignal.timeout(patienceMS) })).text()));

export const get = (path, query = {}) => call(`${path}?${queryOf(query)}`);
export const post = (path, body) => call(path, { method: 'POST', body: JSON.stringify(body) });

/** Reads a listing until it has `limit` items or ends, since a page may be short. */
export async function list(path, field, query, limit, token = '') {
  const items = [];
  do {
    const page = await get(path, { ...query, limit: limit - items.length, page_token: token });
    items.push(...(page[field] ?? []));
    token = page.next_page_token;
  } while (token && items.length < limit);
  return { items, next: token };
}

/** Gives each page of a journal to onPage, until the signal aborts or the stream fails or falls silent. */
export function follow(subject, query, signal, onPage) {
  const silence = new AbortController();
  const watch = () => setTimeout(() => silence.abort(), patienceMS / 2);
  let timer = watch();
  return guarded(async () => {
    const response = await open(`${about('follow', subject)}?${queryOf(query)}`, { signal: AbortSignal.any([signal, silence.signal]) });
    const reader = response.body.pipeThrough(new TextDecoderStream()).getReader();
    for (let rest = ''; ;) {
      const { value, done } = await reader.read();
      if (done) throw new Error('the stream ended');
      clearTimeout(timer);
      timer = watch();
      const lines = (rest + value).split('\n');
      rest = lines.pop();
      for (const page of lines.map(parseAnswer)) {
        if (page.error) throw new Refusal(page.error);
        onPage(page);
      }
    }
  }).finally(() => silence.abort());
}
