import { once } from 'node:events';
import http from 'node:http';
import https from 'node:https';
import type { Socket } from 'node:net';
import { Duplex } from 'node:stream';
import { delivered, reset, resettable } from './delivery.js';

export interface Posted {
  status: number;
  headers: Record<string, string | string[] | undefined>;
  /** Reading it throws if the reply had over 8 MiB. */
  body: string;
}

const [headerBytes, replyBytes] = [64 << 10, 8 << 20];
/** A body this small leaves together with the headers that the target answers. */
const smallBody = 4 << 10;

/** One POST on a connection of its own. It starts to connect at once, and sends nothing until it is told to. */
export class Exchange {
  readonly #request: http.ClientRequest;
  readonly #secure: boolean;
  #socket!: Socket;
  #unanswered = false;
  #fail!: (why: unknown) => void;
  /** Every wait races this, so none depends on what the target does. */
  readonly #failed = new Promise<never>((_, reject) => {
    this.#fail = reject;
  });

  constructor(url: URL, headers: http.OutgoingHttpHeaders, method = 'POST') {
    this.#failed.catch(() => {});
    this.#secure = url.protocol === 'https:';
    const { Agent, request } = this.#secure ? https : http;
    const agent = resettable(new Agent()) as unknown as { createConnection(options: object): Duplex };
    const connect = agent.createConnection.bind(agent);
    agent.createConnection = (options) => {
      this.#socket = connect({ ...options, allowHalfOpen: true }) as Socket;
      return lend(this.#socket);
    };
    this.#request = request(url, { method, agent: agent as unknown as http.Agent, maxHeaderSize: headerBytes, headers });
    this.#request.on('error', this.#fail).on('upgrade', () => this.#fail(new Error('the target switched protocols')));
  }

  /** Gives up a wait when the exchange ends. */
  during<T>(wait: Promise<T>): Promise<T> {
    return Promise.race([this.#failed, wait]);
  }

  async connected(): Promise<void> {
    await this.during(once(this.#socket, this.#secure ? 'secureConnect' : 'connect'));
  }

  /** A target may answer before it has read the body. If it refuses, the rest is not needed. If it accepts, that counts only once the rest has reached it. */
  async send(body: Buffer): Promise<Posted> {
    this.#unanswered = true;
    const [response] = await this.during(once(this.#request.end(body), 'response'));
    const reply = await this.during(read(response));
    if (reply.status >= 200 && reply.status < 300 && body.length > smallBody)
      await this.during(delivered(this.#socket)).catch((cause) => {
        throw new Error(`the target gave HTTP ${reply.status}, and may not have taken the whole request: ${cause.message}`, { cause });
      });
    this.#unanswered = false;
    return reply;
  }

  end(why?: unknown): void {
    this.#fail(why);
    // Node.js crashes if a socket is reset from within its TLS layer's callback.
    if (this.#unanswered) setImmediate(() => this.#close());
    else this.#close();
  }

  #close(): void {
    if (this.#unanswered) reset(this.#socket);
    this.#request.destroy();
    this.#socket.destroy();
  }
}

/** Gives HTTP a stream that it may close, as it does at the end of a reply, while the socket goes on sending. */
function lend(socket: Socket): Duplex {
  const lent = new Duplex({
    read: () => socket.resume(),
    writev(chunks, done) {
      socket.write(Buffer.concat(chunks.map(({ chunk }) => chunk)));
      done();
    },
  });
  socket.on('data', (chunk) => lent.destroyed || lent.push(chunk) || socket.pause());
  socket.on('end', () => lent.push(null)).on('error', (error) => lent.destroy(error));
  return lent;
}

async function read(response: http.IncomingMessage): Promise<Posted> {
  const head = { status: response.statusCode ?? 0, headers: response.headers };
  const chunks: Buffer[] = [];
  let size = 0;
  for await (const chunk of response) {
    size += chunk.length;
    if (size > replyBytes)
      return {
        ...head,
        get body(): string {
          throw new Error(`the target gave HTTP ${head.status}, with a body of over ${replyBytes} bytes that is not kept`);
        },
      };
    chunks.push(chunk);
  }
  return { ...head, body: new TextDecoder().decode(Buffer.concat(chunks)) };
}
