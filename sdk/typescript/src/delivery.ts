// Whether what was written to a socket has reached the other machine.
import { readFile } from 'node:fs/promises';
import type { Socket } from 'node:net';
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
