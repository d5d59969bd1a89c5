import { randomUUID } from 'node:crypto';
import type { Basis } from './action.js';
import { answerOf, inlineAnswers } from './answers.js';
import type { Command } from './command.js';
import { milliseconds, subjectOf, text } from './decision.js';
import { type Again, OutcomeUnknown, Refusal } from './errors.js';
import { copy, encode } from './json.js';
import type { Kind } from './kind.js';
import { type Body, type ClientOptions, Servers } from './servers.js';
import { Unsure } from './unsure.js';

export interface SendOptions {
  /** A retry with the same id gets the first result, even from another process. The default is a new one. */
  requestId?: string;
  /** When that id was first sent. A site that has since lost its record then refuses it. For a day after a loss, an id that is no UUIDv7 or ULID needs this. */
  firstSent?: Date;
  /** From `again`: `firstSent` is only when a client first had the id, and another may have sent it before. */
  datedByClient?: boolean;
  /** Says that the request may have run already, as `firstSent` does too. A refusal of this attempt alone is then an OutcomeUnknown. */
  retry?: boolean;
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
  /** What the outside system answered: its value if that is JSON whose numbers lose nothing, or else its text. */
  answer?: unknown;
  /** The same, always as text. */
  answerText?: string;
}

export type Receipt<R> = { requestId: string; again: Again; position: number; commitments: string[]; settlements: Settlement[] } & (
  | { status: 'SAVED' | 'PROVISIONAL'; reply: R }
  | { status: 'QUEUED'; reply?: undefined }
);

export interface SubjectState<S> {
  state: S;
  position: number;
  /** It is a tractor's own copy, and may be withdrawn. */
  provisional: boolean;
}

export interface Reported {
  /** The commitment's, as it stands. */
  state?: Settlement['state'];
  /** The report is kept, and waits for the subject's holder. It need not be sent again. */
  pending: boolean;
  /** It is only on a tractor's disk so far. */
  provisional: boolean;
  /** The work is no longer wanted. If it can be stopped, stop it and report FAILED. */
  cancelRequested: boolean;
}

const isReceipt = (body: Body) => ['SAVED', 'QUEUED', 'PROVISIONAL'].includes(body.status ?? '');
const isState = (body: Body) => Number(body.position) > 0 && dataIn(body) !== undefined;
const isSettled = (body: Body) => body.state === 'FULFILLED' || body.state === 'CANCELLED';
const isReported = (body: Body) =>
  isSettled(body) || body.state === 'OPEN' || body.state === 'IN_DOUBT' || body.pending === true || body.provisional === true;
const isFinal = (body: Body) =>
  body.code ? !body.retry_after_ms && !body.provisional_run : body.status === 'SAVED' && (body.settlements ?? []).every(isSettled);

/** Every attempt meets these alike. Of other refusals, only one that is in the journal speaks for an earlier attempt. */
const refusedAlike = ['invalid', 'too_large', 'id_conflict', 'retired'];

/** These say that the request may have run in steps that the site has lost. */
const forgotten = ['superseded', 'needs_date'];

/** Calls a site over HTTP. It goes from server to server, and sends a request again only under the same id. */
export class Client {
  readonly #servers: Servers;
  readonly #unsure = new Unsure();
  readonly #injectTrace: ClientOptions['injectTrace'];

  constructor(options: ClientOptions = {}) {
    this.#servers = new Servers(options);
    this.#injectTrace = options.injectTrace;
  }

  /** Runs a command. It throws a Refusal if the request did not run or its handler refused it, and OutcomeUnknown if it may have run. */
  async send<C, R>(command: Command<C, R>, subject: string, data: NoInfer<C>, options: SendOptions = {}): Promise<Receipt<R>> {
    const requestId = text(options.requestId ?? datedId(), 'a request id');
    const earlier = () => this.#unsure.get(subject, requestId);
    const first = options.firstSent ?? earlier()?.firstSent ?? (holdsTime.test(requestId) ? undefined : new Date());
    const datedByClient = options.firstSent ? options.datedByClient : first && (earlier()?.datedByClient ?? !earlier()?.firstSent);
    const again: Again = { requestId, firstSent: first && new Date(first), ...(datedByClient && { datedByClient }), retry: true };
    const { body, source, mayHaveRun } = await this.#servers.call({
      path: `/v1/subjects/${encodeURIComponent(subjectOf(command.kind, subject))}`,
      request: {
        command: command.name,
        data_base64: Buffer.from(encode(data, command.name)).toString('base64'),
        request_id: requestId,
        first_sent_unix_ms: again.firstSent && milliseconds(again.firstSent),
        queue_seconds: options.queueSeconds,
      },
      headers: { ...this.#trace(), ...(datedByClient && { 'tessel-dated-by-client': 'true' }) },
      waitMs: options.awaitSettlementMs,
      isAnswer: isReceipt,
    });
    const decided = !body.code || body.position !== undefined || refusedAlike.includes(body.code);
    const unknown = !decided && (mayHaveRun || options.retry || options.firstSent || earlier() || forgotten.includes(body.code ?? ''));
    if (unknown || (decided && !isFinal(body))) this.#unsure.add(subject, again);
    if (unknown) throw new OutcomeUnknown(again, refusalIn(body));
    if (body.code) throw refusalIn(body);
    return {
      status: body.status,
      requestId,
      again,
      position: Number(body.position ?? 0),
      reply: dataIn(body),
      commitments: body.commitments ?? [],
      settlements: body.settlements ? settlementsIn(body.settlements, source) : [],
    } as Receipt<R>;
  }

  /** Reads a subject's saved state, or gives undefined if it has no journal. With `provisional`, a tractor gives its own, offline too. */
  async state<S extends object>(kind: Kind<S>, subject: string, { provisional = false } = {}): Promise<SubjectState<S> | undefined> {
    const path = `/v1/state/${encodeURIComponent(subjectOf(kind.name, subject))}?provisional=${provisional}`;
    const { body } = await this.#servers.call({ path, isAnswer: isState });
    if (body.code === 'not_found') return undefined;
    if (body.code) throw refusalIn(body);
    return {
      state: kind.form.read(body.version ?? 0, dataIn(body)),
      position: Number(body.position),
      provisional: body.provisional ?? false,
    };
  }

  /** Reports on accepted work, and says whether that is no longer wanted. It is safe to repeat. */
  async report(
    token: string,
    outcome: 'DONE' | 'FAILED' | 'WORKING',
    details: { reason?: string; data?: unknown } = {},
  ): Promise<Reported> {
    const request = copy({ ...details, token, outcome }, 'the report') as object;
    const { body } = await this.#servers.call({ path: '/v1/commitments/report', request, isAnswer: isReported });
    if (body.code) throw refusalIn(body);
    const { state, pending = false, provisional = false, cancel_requested: cancelRequested = false } = body;
    return { state, pending, provisional, cancelRequested };
  }

  /** Closes its connections. */
  close(): void {
    this.#servers.close();
  }

  /** As headers. A request must not fail for its trace. */
  #trace(): Record<string, string> {
    const carrier: Record<string, string> = {};
    this.#injectTrace?.(carrier);
    return Object.fromEntries(
      Object.entries(carrier).filter(([name, text]) => /^trace(parent|state)$/.test(name) && /^[ -~]+$/.test(text)),
    );
  }
}

function refusalIn(body: Body): Refusal {
  const facts = { retryable: !!body.retry_after_ms, provisional: !!body.provisional_run };
  return Object.assign(new Refusal(body.code ?? '', body.reason ?? ''), facts);
}

function settlementsIn(settlements: Body[], receipt: string): Settlement[] {
  const inline = inlineAnswers(receipt);
  return settlements.map(({ state, basis, reason, data_base64: base64 }, i) => {
    const answerText = base64 === undefined ? inline[i] : Buffer.from(base64, 'base64').toString();
    return { state, basis, reason, answer: answerText && answerOf(answerText), answerText };
  });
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
