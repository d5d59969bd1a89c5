import { once } from 'node:events';
import { createServer, type IncomingHttpHeaders, type ServerResponse } from 'node:http';
import type { AddressInfo } from 'node:net';
import { text } from 'node:stream/consumers';
import type { TestContext } from 'node:test';

type Reply = (response: ServerResponse) => void;

export const hangUp: Reply = (response) => response.destroy();
export const answer =
  (status: number, body: unknown): Reply =>
  (response) =>
    response.writeHead(status).end(JSON.stringify(body));

/** Gives the replies in turn, and then the last for ever. */
export async function serve(t: TestContext, ...replies: Reply[]) {
  const got: { url?: string; headers: IncomingHttpHeaders; body: string }[] = [];
  const server = createServer(async (request, response) => {
    got.push({ url: request.url, headers: request.headers, body: await text(request) });
    replies[Math.min(got.length, replies.length) - 1]?.(response);
  });
  await once(server.listen(0, '127.0.0.1'), 'listening');
  t.after(() => server.close().closeAllConnections());
  return { address: `127.0.0.1:${(server.address() as AddressInfo).port}`, got };
}
