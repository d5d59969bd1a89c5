// How a client's call gets to one of a site's servers, and back.
import http from 'node:http';
import https from 'node:https';
import type { Socket } from 'node:net';
import { setTimeout as sleep } from 'node:timers/promises';
import type { Basis } from './action.js';
import { reset, resettable } from './delivery.js';
import { bearer, tractorAgent } from './onboard.js';
import { GuardedAgent } from './revocations.js';

export interface ClientOptions {
  /** API addresses, as HOST:PORT. The default is TESSEL_SERVER, or else the servers of `tessel dev`. */
  servers?: string[];
  /** The text of a credential's file, which turns TLS on. */
  credential?: string;
  /** The text of the cluster's list of revoked credentials. Servers pass on later ones. */
  revocations?: string;
  /** The text of a tractor's file api-token. It goes beyond loopback only with `apiCertificate`. */
  apiToken?: string;
  /** The text of a tractor's file api.crt, which turns TLS on, to that tractor alone. */
  apiCertificate?: string;
  /** How long a call keeps trying. The default is 30 s. */
  timeoutMs?: number;
  /** Puts the caller's traceparent and tracestate in an object, for each `send`. */
  injectTrace?: (carrier: Record<string, string>) => void;
}

/** The fields that the client reads of any of the API's answers. */
export interface Body {
  status?: string;
  code?: string;
  reason?: string;
  retry_after_ms?: number;
  state?: 'FULFILLED' | 'CANCELLED' | 'OPEN' | 'IN_DOUBT';
  basis?: Basis;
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

interface Question {
  path: string;
  /** Without one it is a GET. */
  request?: object;
  headers?: http.OutgoingHttpHeaders;
  /** How long the servers may wait for settlements, over all attempts. */
  waitMs?: number;
  /** Tells a server's success from what a proxy may say in its place. */
  isAnswer(body: Body): boolean;
}

interface Heard {
  body: Body;
  /** The body as it came. */
  source: string;
}

/** How long a first attempt's server may be silent. Each one that is gives the next twice as long. */
const patienceMs = 3000;
/** A large request has longer, to cross two slow links. */
const slowestBytesPerMs = 25;
const devServers = '127.0.0.1:7411,127.0.0.1:7412,127.0.0.1:7413';

export class Servers {
  readonly #urls: URL[];
  readonly #secure: boolean;
  readonly #agent: http.Agent;
  readonly #timeoutMs: number;
  readonly #headersFor: (url: URL) => http.OutgoingHttpHeaders;
  #current = 0;

  constructor({ servers, credential, revocations, apiToken, apiCertificate, timeoutMs = 30_000 }: ClientOptions) {
    const addresses = servers ?? (process.env.TESSEL_SERVER || devServers).split(',');
    if (addresses.length === 0 || addresses.some((address) => address.includes('/')))
      throw new TypeError('a client needs servers, as HOST:PORT');
    if (credential && apiCertificate)
      throw new TypeError("a client has a credential for servers, or a tractor's certificate, and not both");
    this.#secure = !!(credential || apiCertificate);
    this.#headersFor = bearer(apiToken, !!apiCertificate);
    this.#urls = addresses.map((address) => new URL(`${this.#secure ? 'https' : 'http'}://${address.trim()}`));
    this.#timeoutMs = timeoutMs;
    if (credential) this.#agent = resettable(new GuardedAgent(credential, revocations));
    else this.#agent = apiCertificate ? resettable(tractorAgent(apiCertificate)) : new http.Agent({ keepAlive: true });
  }

  /** Tries until it has a final answer or no more time, and gives the last one. */
  async call(question: Question): Promise<Heard & { mayHaveRun: boolean }> {
    let { waitMs } = question;
    const waitEnd = performance.now() + (waitMs ?? 0);
    const end = waitEnd + this.#timeoutMs;
    let [mayHaveRun, patience] = [false, patienceMs];
    // Once a tractor cannot forward it, the call goes round the others alone. That tractor may still take other calls.
    let unforwarded: Heard | undefined;
    let others = [...this.#urls.keys()];
    for (let backoff = 5; ; backoff = Math.min(2 * backoff, 1000)) {
      const at = (unforwarded ? others[0] : undefined) ?? this.#current;
      const { silent, ...heard } = await this.#attempt(new URL(question.path, this.#urls[at]), { ...question, waitMs }, patience, end);
      const { code, retry_after_ms: retryAfter } = heard.body;
      mayHaveRun ||= code === 'unknown';
      others = others.filter((other) => other !== at);
      if (cannotForward(heard.body)) unforwarded = heard;
      if (unforwarded === heard || (unforwarded?.body.code === 'offline' && !heard.source)) {
        if (others.length === 0 || performance.now() >= end) return { ...unforwarded, mayHaveRun };
        waitMs &&= msUntil(waitEnd);
        continue;
      }
      if (!retryAfter || code === 'offline') return { ...heard, mayHaveRun };
      others.push(at);
      if (!unforwarded) this.#current = (at + 1) % this.#urls.length;
      if (silent) patience *= 2;
      const pause = Math.max(retryAfter, backoff * Math.random());
      if (performance.now() + pause >= end) return { ...heard, mayHaveRun };
      await sleep(pause);
      waitMs &&= msUntil(waitEnd);
    }
  }

  close(): void {
    this.#agent.destroy();
  }

  /** Any failure becomes a refusal's body: `unavailable` if it never connected, and otherwise `unknown`. */
  async #attempt(url: URL, question: Question, patience: number, end: number): Promise<Heard & { silent?: boolean }> {
    const { request, headers, waitMs, isAnswer } = question;
    const [protocol, aborter] = [this.#secure ? https : http, new AbortController()];
    const options = { agent: this.#agent, signal: aborter.signal, headers: { ...headers, ...this.#headersFor(url) } };
    const giveUpAfter = (ms: number) => setTimeout(() => aborter.abort(), Math.min(ms, 2 ** 31 - 1));
    const text = request && JSON.stringify({ ...request, await_settlement_ms: waitMs });
    const [silence, deadline] = [giveUpAfter(patience + (text?.length ?? 0) / slowestBytesPerMs), giveUpAfter(msUntil(end))];
    // A server that waits for settlements says nothing, just as a frozen one does.
    const waitEnd = performance.now() + (waitMs ?? 0);
    const probes = setInterval(() => {
      if (performance.now() > waitEnd + patience / 3) return;
      protocol.get(new URL('/healthz', url), options, (alive) => alive.resume() && silence.refresh()).on('error', () => {});
    }, patience / 3);
    if (!waitMs) clearInterval(probes);
    let connected = false;
    let used: Socket | undefined;
    aborter.signal.addEventListener('abort', () => used && reset(used)); // Before the request's own listener closes it.
    try {
      const response = await new Promise<http.IncomingMessage>((resolve, reject) => {
        const sent = protocol.request(url, { ...options, method: request ? 'POST' : 'GET' }, resolve);
        sent.on('socket', (socket) => {
          used = socket;
          connected = !socket.connecting;
          if (!connected)
            socket.once(this.#secure ? 'secureConnect' : 'connect', () => {
              connected = true;
            });
        });
        sent.on('error', reject).end(text);
      });
      if (this.#agent instanceof GuardedAgent) this.#agent.notice(url, response.headers['tessel-revocations']);
      let source = '';
      for await (const part of response.setEncoding('utf8')) {
        source += part;
        silence.refresh();
      }
      return { body: bodyOf(response.statusCode, source, isAnswer), source };
    } catch (error) {
      const body = { code: connected ? 'unknown' : 'unavailable', reason: `${url.host}: ${error}`, retry_after_ms: 1 };
      return { body, source: '', silent: aborter.signal.aborted };
    } finally {
      for (const timer of [silence, deadline, probes]) clearTimeout(timer);
    }
  }
}

const msUntil = (time: number) => Math.max(Math.ceil(time - performance.now()), 1);

/** Only its words tell a tractor's refusal from a server's, which every other server would repeat. */
function cannotForward({ code, reason = '', position }: Body): boolean {
  if (position !== undefined) return false;
  return code === 'offline' ? reason.startsWith('this tractor') : code === 'forbidden' && reason.includes('tractor');
}

/** Throws unless a server gave it. A proxy's error may have a code too, and says nothing of whether the request ran. */
function bodyOf(status: number | undefined, source: string, isAnswer: Question['isAnswer']): Body {
  const body: Body = JSON.parse(source);
  const { code, reason, retry_after_ms: retryAfter, position } = body;
  const refusal = typeof code === 'string' && ((typeof reason === 'string' && typeof retryAfter === 'number') || Number(position) > 0);
  if (status === 200 || status === 202 ? code || !isAnswer(body) : !code || !refusal)
    throw new Error(`status ${status} is not Tessel's answer`);
  // An older release says so of a call that it lacks, whatever subjects and commitments there are.
  if (code === 'not_found' && !position && reason?.startsWith('there is no route'))
    return { code: 'unavailable', reason: `${reason} on this host, which may need an upgrade`, retry_after_ms: 100 };
  return body;
}
