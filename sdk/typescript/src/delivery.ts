// Whether what was written to a socket has reached the other machine, and how to take back what has not.
import { readFile } from 'node:fs/promises';
import type http from 'node:http';
import https from 'node:https';
import { connect, type NetConnectOpts, type Socket } from 'node:net';
import { setTimeout as sleep } from 'node:timers/promises';

/** Linux may skip a row while its table changes. A sound socket that is missed this often is on a system that lists none. */
const mostMisses = 3;

/** Resolves once the system has taken all earlier writes, and rejects if the connection is broken. */
const flushed = (socket: Socket) =>
  new Promise<void>((resolve, reject) => socket.write('', (error) => (error ? reject(error) : resolve())));

/** Resolves once the peer's machine has all that was written. Only Linux tells, so elsewhere this is `flushed`. */
export async function delivered(socket: Socket): Promise<void> {
  await flushed(socket);
  for (let pause = 1, misses = 0; misses < mostMisses; pause = Math.min(2 * pause, 100)) {
    const bytes = await undelivered(socket);
    if (bytes === 0) return;
    misses = bytes === undefined ? misses + 1 : 0;
    await sleep(pause);
    await flushed(socket);
  }
}

/** Node.js has no call for this, so it is read from the kernel's table of sockets. */
async function undelivered({ localPort = 0, remotePort = 0, remoteFamily }: Socket): Promise<number | undefined> {
  const table = await readFile(remoteFamily === 'IPv6' ? '/proc/net/tcp6' : '/proc/net/tcp', 'latin1').catch(() => '');
  const hex = (port: number) => port.toString(16).toUpperCase().padStart(4, '0');
  // The states are "established" and "closed by the peer". Sockets of other addresses may have the same two ports.
  const rows = [...table.matchAll(new RegExp(`:${hex(localPort)} \\w+:${hex(remotePort)} 0[18] (\\w+):`, 'g'))];
  return rows.length === 0 ? undefined : Math.max(...rows.map(([, queued]) => Number(`0x${queued}`)));
}

const underTLS = new WeakMap<Socket, Socket>();

/** Lets `reset` work on an agent's connections. Node.js resets no TLS socket, so each is put on a plain one. */
export function resettable<A extends http.Agent>(agent: A): A {
  if (!(agent instanceof https.Agent)) return agent;
  const maker = agent as unknown as { createConnection(options: NetConnectOpts & { socket?: Socket }): Socket };
  const secure = maker.createConnection.bind(agent);
  maker.createConnection = (options) => {
    const plain = connect({ ...options, signal: undefined });
    const socket = secure({ ...options, socket: plain });
    underTLS.set(socket, plain);
    return socket;
  };
  return agent;
}

/** Drops what the system has not delivered. After an orderly close, a call that a cut has held goes out when that ends. */
export function reset(socket: Socket): void {
  const plain = underTLS.get(socket) ?? socket;
  if (!socket.destroyed && !plain.destroyed && !plain.connecting) plain.resetAndDestroy();
}
