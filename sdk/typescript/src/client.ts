import { randomUUID } from 'node:crypto';
import http from 'node:http';
import https from 'node:https';
import { json } from 'node:stream/consumers';
import { setTimeout as sleep } from 'node:timers/promises';
import type { Basis } from './action.js';
import type { Command } from './command.js';
import { subjectOf, text } from './decision.js';
import { OutcomeUnknown, Refusal } from './errors.js';
import { encode } from './json.js';
import type { Kind } from './kind.js';

export interface ClientOptions {
  /** API addresses, as HOST:PORT. The default is TESSEL_SERVER, or else the servers of `tessel dev`. */
  servers?: string[];
  /** The text of a credential's file, which turns TLS on. */
  credential?: string;
  /** The text of the cluster's list of revoked credentials. */
  revocations?: string;
  /** How long a call keeps trying. The default is 30 s. */
  timeoutMs?: number;
}

export interface SendOptions {
  /** A retry with the same id gets the first result, even from another process. The default is a new one. */
  requestId?: string;
  /** When that id was first sent, if it was before. A site that has since lost its record then refuses it. */
  firstSent?: Date;
  /** Lets the request wait in the subject's inbox for so long, if it cannot be handled now. */
  queueSeconds?: number;
  /** Holds the receipt back until each commitment that the step opens is settled, for up to 60,000. */
  awaitSettlementMs?: number;
}

export interface Settlement {
  /** OPEN, IN_DOUBT or none if the wait ran out. */
  state?: 'FULFILLED' | 'CANCELLED' | 'OPEN' | 'IN_DOUBT';
  basis?: Basis;
  reason?: string;
  /** What the outside system answered: its value if that is JSON, or else its text. */
  answer?: unknown;
}

export type Receipt<R> = { requestId: string; position: number; commitments: string[]; settlements: Settlement[] } & (
  | { status: 'SAVED' | 'PROVISIONAL'; reply: R }
  | { status: 'QUEUED'; reply?: undefined }
);

export interface SubjectState<S> {
  state: S;
  position: number;
  /** It is a tractor's own copy, and may be withdrawn. */
  provisional: boolean;
}

/** The fields that the client reads of any of the API's answers. */
interface Body extends Omit<Settlement, 'answer'> {
  status?: string;
  code?: string;
  retry_after_ms?: number;
  position?: string;
  version?: number;
  data?: unknown;
  data_base64?: string;
  provisional?: boolean;
  pending?: boolean;
  cancel_requested?: boolean;
  provisional_run?: string;
  commitments?: string[];
  settlements?: Body[];
}

/** How long a first attempt may go unanswered. Each one that does gives the next twice as long. */
const patienceMs = 3000;
const devServers = '127.0.0.1:7411,127.0.0.1:7412,127.0.0.1:7413';
/** Every server's certificate has this name, whatever its address. */
const servername = 'server.tessel.internal';

/** Calls a site over HTTP. It goes from server to server, and sends a request again only under the same id. */
export class Client {
  readonly #servers: URL[];
  readonly #agent: http.Agent;
  readonly #timeoutMs: number;
  #current = 0;

  constructor({ servers, credential, revocations, timeoutMs = 30_000 }: ClientOptions = {}) {
    const addresses = servers ?? (process.env.TESSEL_SERVER || devServers).split(',');
    if (addresses.length === 0 || addresses.some((address) => address.includes('/')))
      throw new TypeError('a client needs servers, as HOST:PORT');
    this.#servers = addresses.map((address) => new URL(`${credential ? 'https' : 'http'}://${address.trim()}`));
    this.#timeoutMs = timeoutMs;
    this.#agent = credential
      ? new https.Agent({ keepAlive: true, key: credential, cert: credential, ca: credential, crl: revocations, servername })
      : new http.Agent({ keepAlive: true });
  }

  /** Runs a command. It throws a Refusal if the request did not run or its handler refused it, and OutcomeUnknown if it may have run. */
  async send<C, R>(command: Command<C, R>, subject: string, data: NoInfer<C>, options: SendOptions = {}): Promise<Receipt<R>> {
    const requestId = text(options.requestId ?? datedId(), 'a request id');
    const firstSent = options.firstSent ?? (holdsTime.test(requestId) ? undefined : new Date());
    const request = JSON.stringify({
      command: command.name,
      data_base64: Buffer.from(encode(data, command.name)).toString('base64'),
      request_id: requestId,
      first_sent_unix_ms: firstSent?.getTime(),
      queue_seconds: options.queueSeconds,
      await_settlement_ms: options.awaitSettlementMs,
    });
    const path = `/v1/subjects/${encodeURIComponent(subjectOf(command.kind, subject))}`;
    const { body, mayHaveRun } = await this.#call(path, request, options.awaitSettlementMs);
    // Only the journal, or the id's own record, can speak for an earlier attempt.
    const decided = body.position !== undefined || body.code === 'id_conflict';
    if (body.code && !decided && (mayHaveRun || body.code === 'superseded'))
      throw new OutcomeUnknown({ requestId, firstSent }, refusalIn(body));
    if (body.code) throw refusalIn(body);
    return {
      status: body.status,
      requestId,
      position: Number(body.position ?? 0),
      reply: dataIn(body),
      commitments: body.commitments ?? [],
      settlements: (body.settlements ?? []).map((s) => ({ state: s.state, basis: s.basis, reason: s.reason, answer: dataIn(s) })),
    } as Receipt<R>;
  }

  /** Reads a subject's saved state, or gives undefined if it has no journal. With `provisional`, a tractor gives its own, offline too. */
  async state<S extends object>(kind: Kind<S>, subject: string, { provisional = false } = {}): Promise<SubjectState<S> | undefined> {
    const { body } = await this.#call(`/v1/state/${encodeURIComponent(subjectOf(kind.name, subject))}?provisional=${provisional}`);
    if (body.code === 'not_found') return undefined;
    if (body.code) throw refusalIn(body);
    const state = kind.form.read(body.version ?? 0, JSON.stringify(dataIn(body)));
    return { state, position: Number(body.position), provisional: body.provisional ?? false };
  }

  /** Reports on accepted work, and says whether that is no longer wanted. It is safe to repeat. */
  async report(
    token: string,
    outcome: 'DONE' | 'FAILED' | 'WORKING',
    details: { reason?: string; data?: unknown } = {},
  ): Promise<{ cancelRequested: boolean }> {
    const { body } = await this.#call('/v1/commitments/report', encode({ ...details, token, outcome }, 'the report'));
    if (body.code) throw refusalIn(body);
    return { cancelRequested: body.cancel_requested ?? false };
  }

  /** Closes its connections. */
  close(): void {
    this.#agent.destroy();
  }

  /** Tries until it has a final answer or no more time, and gives the last one. */
  async #call(path: string, request?: string, waitMs = 0): Promise<{ body: Body; mayHaveRun: boolean }> {
    const end = performance.now() + this.#timeoutMs + waitMs;
    let [mayHaveRun, patience] = [false, patienceMs];
    for (let backoff = 5; ; backoff = Math.min(2 * backoff, 1000)) {
      const at = this.#current;
      const signal = AbortSignal.timeout(Math.ceil(Math.max(Math.min(patience + waitMs, end - performance.now()), 1)));
      const body = await this.#attempt(new URL(path, this.#servers[at]), signal, request);
      mayHaveRun ||= body.code === 'unknown';
      if (!body.retry_after_ms || body.code === 'offline') return { body, mayHaveRun };
      this.#current = (at + 1) % this.#servers.length;
      if (signal.aborted) patience *= 2;
      const pause = Math.max(body.retry_after_ms, backoff * Math.random());
      if (performance.now() + pause >= end) return { body, mayHaveRun };
      await sleep(pause);
    }
  }

  /** Any failure becomes a refusal's body: `unavailable` if it never connected, and otherwise `unknown`. */
  async #attempt(url: URL, signal: AbortSignal, request?: string): Promise<Body> {
    const secure = url.protocol === 'https:';
    let connected = false;
    try {
      const response = await new Promise<http.IncomingMessage>((resolve, reject) => {
        const sent = (secure ? https : http).request(url, { method: request ? 'POST' : 'GET', agent: this.#agent, signal }, resolve);
        sent.on('socket', (socket) => {
          connected = !socket.connecting;
          if (!connected)
            socket.once(secure ? 'secureConnect' : 'connect', () => {
              connected = true;
            });
        });
        sent.on('error', reject).end(request);
      });
      const body = (await json(response)) as Body;
      const ours =
        response.statusCode === 200 || response.statusCode === 202
          ? body.status || body.position || body.state || body.pending || body.provisional
          : typeof body.code === 'string';
      if (!ours) throw new Error(`status ${response.statusCode} is not Tessel's answer`);
      return body;
    } catch (error) {
      return { code: connected ? 'unknown' : 'unavailable', reason: `${url.host}: ${error}`, retry_after_ms: 1 };
    }
  }
}

function refusalIn(body: Body): Refusal {
  const facts = { retryable: !!body.retry_after_ms, provisional: !!body.provisional_run };
  return Object.assign(new Refusal(body.code ?? '', body.reason ?? ''), facts);
}

/** JSON that is nested deeply comes in base64 too. */
function dataIn({ data, data_base64: base64 }: Body): unknown {
  if (data !== undefined || base64 === undefined) return data;
  const decoded = Buffer.from(base64, 'base64').toString();
  try {
    return JSON.parse(decoded);
  } catch {
    return decoded;
  }
}

/** A site reads the time in a UUIDv7 or a ULID, which may be earlier than this process knows. */
const holdsTime = /^([\da-f]{8}-[\da-f]{4}-7[\da-f-]{21}|0[\da-hjkmnp-tv-z]{25})$/i;

/** A UUIDv7. */
function datedId(): string {
  const time = Date.now().toString(16).padStart(12, '0');
  return `${time.slice(0, 8)}-${time.slice(8)}-7${randomUUID().slice(15)}`;
}
