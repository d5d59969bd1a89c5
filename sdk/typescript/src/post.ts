import { isIPv4 } from 'node:net';
import type { Call } from './action.js';
import { PartNotSent, Redirected, Undeclared } from './errors.js';
import { Exchange, type Posted } from './exchange.js';
import { notePost } from './performers.js';
import { Expected } from './system.js';

export interface PostOptions {
  /** Defaults to the call's payload as JSON. */
  body?: string;
  headers?: Record<string, string>;
  /** Bounds the connecting, and then the wait for the whole reply, after which the call is in doubt. Defaults to 60 s. */
  timeoutMs?: number;
  /** Says that this target's 202 is as good as done. Otherwise that throws, unless the action has `reportsWithinMs`. */
  acceptedIsDone?: boolean;
}

/** The statuses after which a target's call is tried again. A proxy gives them too, and knows no system's id. */
const putOff = [400, 401, 403, 404, 405, 407, 421, 426, 429];
const defaultTimeoutMs = 60_000;
/** A longer timer would fire at once. */
const longestMs = 2 ** 31 - 1;

/**
 * Makes one HTTP POST for an action, with its idempotency key, on a new connection. It never retries or follows a redirect.
 * It checks the lease once it has connected, and throws NotSent if nothing was sent, or on a 307 or 308. The caller judges any other status.
 * If the action has a `system`, it sends only to an address that states that, and throws on an answer that lacks it.
 */
export async function post(call: Call<unknown>, url: string | URL, options: PostOptions = {}): Promise<Posted> {
  const expected = call.system ? new Expected(call.system, url) : undefined;
  if (expected && !expected.justStated) await confirm(expected, call, url, options);
  const { exchange, body } = prepare(call, url, options);
  const { timeoutMs = defaultTimeoutMs } = options;
  const giveUpOn = (what: string) =>
    setTimeout(() => exchange.end(new Error(`no ${what} within ${timeoutMs} ms`)), Math.min(timeoutMs, longestMs));
  let timer = giveUpOn('connection');
  const abort = () => exchange.end(new Error('the call was aborted', { cause: call.signal.reason }));
  call.signal.addEventListener('abort', abort);
  try {
    try {
      await exchange.connected();
      await exchange.during(call.checkLease());
    } catch (cause) {
      throw notSent(cause);
    }
    clearTimeout(timer);
    timer = giveUpOn('answer');
    notePost(call.id);
    const reply = await exchange.send(body);
    const stranger = expected?.stranger(reply);
    if (reply.status === 307 || reply.status === 308) throw new Redirected(`HTTP ${reply.status}${destinationOf(reply)}`);
    if (stranger) throw putOff.includes(reply.status) ? new Redirected(stranger) : new Error(stranger);
    if (reply.status === 202 && !call.token && !options.acceptedIsDone)
      throw new Undeclared(
        'HTTP 202 says that the target has taken the work on, and not that it is done; give the action reportsWithinMs, or the post acceptedIsDone',
      );
    return reply;
  } catch (error) {
    expected?.forget();
    throw error;
  } finally {
    clearTimeout(timer);
    call.signal.removeEventListener('abort', abort);
    exchange.end();
  }
}

async function confirm(expected: Expected, call: Call<unknown>, url: string | URL, { headers, timeoutMs = defaultTimeoutMs }: PostOptions) {
  let exchange: Exchange | undefined;
  const limit = AbortSignal.any([call.signal, AbortSignal.timeout(Math.min(timeoutMs, longestMs))]);
  const abort = () => exchange?.end(limit.reason);
  limit.addEventListener('abort', abort);
  try {
    limit.throwIfAborted();
    exchange = new Exchange(refuseExposedPassword(new URL(url)), { 'Tessel-System': call.system, ...headers }, 'OPTIONS');
    await expected.confirm(exchange);
  } catch (cause) {
    throw notSent(cause);
  } finally {
    limit.removeEventListener('abort', abort);
    exchange?.end();
  }
}

/** It leaves out the user and the query, which may hold secrets. */
function destinationOf({ headers: { location } }: Posted): string {
  return location ? ` to ${String(location).replace(/[?#].*|(?<=\/\/)[^/?#]*@/g, '')}` : '';
}

function refuseExposedPassword(to: URL): URL {
  const { protocol, username, password, hostname } = to;
  const loopback = hostname === 'localhost' || hostname === '[::1]' || (isIPv4(hostname) && hostname.startsWith('127.'));
  if (protocol === 'http:' && (username || password) && !loopback)
    throw new Error("the URL's password would go unencrypted, beyond loopback; use https://, or set the Authorization header yourself");
  return to;
}

function notSent(cause: unknown): PartNotSent {
  const { message, code } = cause as NodeJS.ErrnoException;
  return new PartNotSent(message || code, { cause });
}

/** Percent-encodes all but unreserved characters and slashes, so that a target sees a key as the built-in kind would send it. */
const escaped = (value: string) =>
  value.replace(/[^\w.~/-]+/g, (run) => Buffer.from(run).toString('hex').toUpperCase().replace(/../g, '%$&'));

function prepare(call: Call<unknown>, url: string | URL, options: PostOptions) {
  try {
    call.signal.throwIfAborted();
    const body = Buffer.from(options.body ?? JSON.stringify(call.payload));
    const exchange = new Exchange(refuseExposedPassword(new URL(url)), {
      'Content-Type': 'application/json',
      'Idempotency-Key': escaped(call.idempotencyKey),
      'Tessel-Subject': escaped(call.subject),
      'Tessel-Commitment': call.id,
      'Tessel-Epoch': call.epoch,
      ...(call.system && { 'Tessel-System': call.system }),
      ...(call.token && { 'Tessel-Token': call.token }),
      ...(call.destination && { 'Tessel-Destination': escaped(call.destination) }),
      ...(!Object.keys(options.headers ?? {}).some((name) => name.toLowerCase() === 'traceparent') && call.trace),
      ...options.headers,
    });
    return { exchange, body };
  } catch (cause) {
    throw notSent(cause);
  }
}
