// A system with an id states it in each answer, and nothing is sent to an address that has not just done so.
import type { Exchange, Posted } from './exchange.js';

const statedForMs = 1000;
/** Bounds the table, since an action may have a URL for each call. */
const mostStatements = 1024;

/** When each system last stated its id at each URL. */
const statements = new Map<string, number>();

/** What one post knows of who is at its URL. */
export class Expected {
  readonly #key: string;

  constructor(
    private readonly system: string,
    url: string | URL,
  ) {
    this.#key = `${system} ${url}`;
  }

  get justStated(): boolean {
    return performance.now() - (statements.get(this.#key) ?? Number.NEGATIVE_INFINITY) < statedForMs;
  }

  /** Sends an OPTIONS, which has no effect, and throws unless the answer states the id. */
  async confirm(options: Exchange): Promise<void> {
    await options.connected();
    const stranger = this.stranger(await options.send(Buffer.alloc(0)));
    if (stranger) throw new Error(`asking by OPTIONS which system it is: ${stranger}`);
  }

  forget(): void {
    statements.delete(this.#key);
  }

  /** Notes an answer, and says how it fails to state the id, if it does. */
  stranger({ status, headers }: Posted): string | undefined {
    const stated = headers['tessel-system'];
    if (stated === this.system) {
      if (statements.size === mostStatements) statements.clear();
      statements.set(this.#key, performance.now());
      return undefined;
    }
    this.forget();
    return stated
      ? `HTTP ${status} came from the system "${String(stated).slice(0, 64)}", and not from "${this.system}"`
      : `HTTP ${status} came without the header Tessel-System: ${this.system}`;
  }
}
