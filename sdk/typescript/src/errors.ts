import { inspect } from 'node:util';

/** A request was refused. A handler throws one to refuse for good, and callers branch on its code. */
export class Refusal extends Error {
  override readonly name = 'Refusal';
  /** Set by the client: only this attempt did not run, and a later one may. */
  retryable = false;
  /** Set by the client: a tractor's handler refused, and that is not yet saved. */
  provisional = false;

  constructor(
    readonly code: string,
    readonly reason: string,
  ) {
    super(`${code}: ${reason}`);
  }
}

/** Among the options of `send`, this makes it a retry of a request that may have run. It can be kept as JSON, for another process. */
export interface Again {
  requestId: string;
  firstSent?: Date;
  datedByClient?: boolean;
  retry: true;
}

/** The client gave up, and the request may have run. Send it again with `again` among its options, and it runs once at most. */
export class OutcomeUnknown extends Error {
  override readonly name = 'OutcomeUnknown';

  constructor(
    readonly again: Again,
    cause: Refusal,
  ) {
    super(`request ${again.requestId} may have run: ${cause.message}`, { cause });
  }
}

/** Proof that an action had no effect, and never will. */
export class Failed extends Error {
  override readonly name = 'Failed';
}

/** Proof that nothing left this host, such as a refused connection. A timeout is no such proof. The action is tried again. */
export class NotSent extends Error {
  override readonly name = 'NotSent';
}

/** The SDK's own NotSent. It speaks for one post or one look at the lease, and not for the rest of the call. */
export class PartNotSent extends NotSent {}

/** A 307 or 308, or a stranger's refusal. Its post was sent, and the target says that it did nothing. */
export class Redirected extends PartNotSent {}

/** The outside system has accepted work, for an action that awaits no report. */
export class Undeclared extends Error {}

/** The outside system's word that it did nothing, and may do it later. This host leaves its destination alone for waitMs. */
export class TryLater extends Error {
  override readonly name = 'TryLater';

  constructor(
    message: string,
    readonly waitMs = 0,
  ) {
    super(message);
  }
}

/** This code does not know a command or cannot decode it, as other code may. */
export class Unreadable extends Refusal {}

/** Says what was thrown, and for an error also where. */
export function explain(thrown: unknown): string {
  return thrown instanceof Error
    ? (thrown.stack ?? thrown.message)
        .split('\n', 3)
        .map((line) => line.trim())
        .join(' ')
    : inspect(thrown);
}
