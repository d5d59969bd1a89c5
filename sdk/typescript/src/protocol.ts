// The lines between a host and its child; see docs/reference/app-protocol.md. States and payloads are JSON text, and times are Unix milliseconds.

export const protocolVersion = 1;

export interface StoredEvent {
  type: string;
  version: number;
  data: string;
}

export interface Input {
  subject: string;
  position: number;
  now: number;
  ids: string[];
  onBoard?: boolean;
  timeInDoubt?: boolean;
  command?: string;
  data?: string;
  from?: string;
  timer?: string;
  late?: boolean;
  question?: QuestionPart;
}

/** Only the question itself comes with a command. `refusal` is why a reply has returned, if it has. */
export interface QuestionPart {
  part: 'question' | 'answer' | 'timeout' | 'late' | 'returned';
  id: string;
  subject: string;
  command: string;
  by?: number;
  reply?: string;
  refusal?: { code: string; reason: string };
}

export interface AnswerHandlerName {
  part: 'answer' | 'late' | 'returned';
  kind: string;
  command: string;
}

export interface Message {
  to: string;
  command: string;
  data: string;
  asks?: { id: string; withinMs: number };
  answers?: { id: string; refusal?: { code: string; reason: string } };
}

export interface Opening {
  id: string;
  action: string;
  data: string;
  key?: string;
  destination?: string;
  after?: string;
  deadline?: number;
  notBefore?: number;
  notAfter?: number;
}

export interface Commitment extends Opening {
  version: number;
  subject: string;
  idempotencyKey: string;
  epoch: number;
  token?: string;
  trace?: { traceparent: string; tracestate?: string };
  outcome?: { fulfilled: boolean; expired: boolean; notStarted: boolean; basis: string; by: string; reason: string; answer: string };
}

export interface Timer {
  name: string;
  due?: number;
  command?: string;
  data?: string;
  when?: { subject: string; silent: boolean };
}

export interface Decided {
  events: StoredEvent[];
  opens: Opening[];
  cancels: string[];
  messages: Message[];
  timers: Timer[];
  reply?: string;
  retire?: boolean;
  answersLater?: boolean;
  labels?: Record<string, string>;
  due?: { by?: number; reason?: string };
}

export interface Result {
  ending: 'done' | 'accepted' | 'failed' | 'notSent' | 'unknown';
  reason?: string;
  answer?: string;
  retryAfterMs?: number;
  unreadable?: boolean;
}

interface AboutState {
  id: number;
  kind: string;
  state: string;
  events?: StoredEvent[];
  turnMs?: number;
}

export type Decide = AboutState & { op: 'decide'; input: Input; commitment?: Commitment };
export type Pure = Decide | (AboutState & ({ op: 'apply' } | { op: 'upgrade'; version: number }));
export type Perform = { id: number; op: 'do' | 'check' | 'stop'; kind: string; commitment: Commitment };
export type Request = Pure | Perform | { id: number; op: 'ping' | 'abort' } | { id: number; op: 'lease'; denied?: string };

export interface Answer extends Partial<Decided> {
  id: number;
  state?: string;
  left?: number;
  loaded?: Record<string, string>;
  stopped?: string;
  wantsIds?: number;
  refusal?: { code: string; reason: string; unreadable?: boolean };
  wantsLease?: boolean;
  result?: Result;
}
