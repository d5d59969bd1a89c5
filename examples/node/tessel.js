// What a generated client needs around it: retries under one id, and a journal that resumes.
import { setTimeout as sleep } from 'node:timers/promises';
import { Code, ConnectError, createClient } from '@connectrpc/connect';
import { createGrpcTransport } from '@connectrpc/connect-node';
import { RefusalSchema } from './gen/tessel/v1/request_pb.js';
import { Subjects } from './gen/tessel/v1/subjects_pb.js';

const attemptMS = 5000;
const patienceMS = 60_000;

/** The server's reason for an error, if the error came from a server. */
export const refusalOf = error => ConnectError.from(error).findDetails(RefusalSchema)[0];

export class Tessel {
  #servers;
  #current = 0;

  /** Takes API addresses, as HOST:PORT. Any server answers any call. */
  constructor(addresses) {
    this.#servers = addresses.map(address => createClient(Subjects, createGrpcTransport({ baseUrl: `http://${address}` })));
  }

  /** Makes a call until it has a final answer. Give `send` a requestId, so that it runs only once. */
  async call(method, request) {
    for (const giveUp = Date.now() + patienceMS; ;) {
      try {
        return await this.#servers[this.#current][method](request, { timeoutMs: attemptMS });
      } catch (error) {
        await this.#moveOn(error, giveUp);
      }
    }
  }

  /** Yields a journal's entries for ever, with no gap or repeat. */
  async *follow(subject) {
    const cursor = { subject };
    for (let giveUp = Date.now() + patienceMS; ;) {
      // A server sends a page each second, so one that is silent for longer is cut off or frozen.
      const stream = new AbortController();
      const silence = setTimeout(() => stream.abort(), attemptMS);
      try {
        for await (const page of this.#servers[this.#current].followJournal(cursor, { signal: stream.signal })) {
          silence.refresh();
          giveUp = Date.now() + patienceMS;
          for (const { entry, hash } of page.entries) {
            Object.assign(cursor, { after: entry.position, afterHash: hash });
            yield entry;
          }
        }
      } catch (error) {
        await this.#moveOn(error, giveUp);
      } finally {
        clearTimeout(silence);
        stream.abort();
      }
    }
  }

  /** Throws an error that is final, and otherwise turns to the next server. */
  async #moveOn(error, giveUp) {
    const refusal = refusalOf(error);
    const final = refusal ? refusal.retryAfterMs === 0 : error.code === Code.ResourceExhausted;
    if (final || Date.now() > giveUp) throw error;
    this.#current = (this.#current + 1) % this.#servers.length;
    await sleep(refusal?.retryAfterMs ?? 100);
  }
}
