import { once } from 'node:events';
import http from 'node:http';
import https from 'node:https';
import { text } from 'node:stream/consumers';
import type { Call } from './action.js';
import { NotSent, Unformed } from './errors.js';

export interface PostOptions {
  /** Defaults to the call's payload as JSON. */
  body?: string;
  headers?: Record<string, string>;
  /** Defaults to 10 s. A call that was sent is then in doubt. */
  timeoutMs?: number;
}

export interface Posted {
  status: number;
  headers: Record<string, string | string[] | undefined>;
  body: string;
}

const posted = new WeakSet<Call<unknown>>();

/** Once a call has posted anything, a later NotSent proves nothing. */
export const hasPosted = (call: Call<unknown>) => posted.has(call);

/** Percent-encodes all but unreserved characters and slashes, so that a target sees a key as the built-in kind would send it. */
const escaped = (value: string) =>
  value.replace(/[^\w.~/-]+/g, (run) => Buffer.from(run).toString('hex').toUpperCase().replace(/../g, '%$&'));

/**
 * Makes one HTTP POST for an action, with its idempotency key, on a new connection. It never retries or follows a redirect.
 * It checks the lease once it has connected, and throws NotSent if nothing was sent. The caller judges the status.
 */
export async function post(call: Call<unknown>, url: string | URL, options: PostOptions = {}): Promise<Posted> {
  const { request, secure, body } = prepare(call, url, options);
  const { timeoutMs = 10_000 } = options;
  const timer = setTimeout(() => request.destroy(new Error(`no answer within ${timeoutMs} ms`)), timeoutMs);
  const failed = new Promise<never>((_, reject) => request.on('error', reject));
  const ready = async () => {
    const [socket] = await once(request, 'socket');
    await once(socket, secure ? 'secureConnect' : 'connect');
    await call.checkLease();
  };
  try {
    await Promise.race([ready(), failed]).catch((cause) => {
      throw new NotSent(cause.message || cause.code, { cause });
    });
    posted.add(call);
    const [response] = await once(request.end(body), 'response');
    return { status: response.statusCode, headers: response.headers, body: await text(response) };
  } finally {
    clearTimeout(timer);
    request.destroy();
  }
}

/** Starts to connect, and sends nothing. */
function prepare(call: Call<unknown>, url: string | URL, options: PostOptions) {
  try {
    const body = Buffer.from(options.body ?? JSON.stringify(call.payload));
    const secure = new URL(url).protocol === 'https:';
    const request = (secure ? https : http).request(url, {
      method: 'POST',
      agent: false,
      signal: call.signal,
      headers: {
        'Content-Type': 'application/json',
        'Idempotency-Key': escaped(call.idempotencyKey),
        'Tessel-Subject': escaped(call.subject),
        'Tessel-Commitment': call.id,
        'Tessel-Epoch': call.epoch,
        ...(call.token && { 'Tessel-Token': call.token }),
        ...(call.destination && { 'Tessel-Destination': escaped(call.destination) }),
        ...options.headers,
      },
    });
    return { request, secure, body };
  } catch (cause) {
    throw new Unformed(String(cause), { cause });
  }
}
