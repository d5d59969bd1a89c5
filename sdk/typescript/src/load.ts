import { createHash } from 'node:crypto';
import { readFileSync } from 'node:fs';
import { Session } from 'node:inspector';
import { pathToFileURL } from 'node:url';
import { Kind } from './kind.js';

/** Imports an app. Its build is a hash of the files that it loads, other than packages. */
export async function load(path: string): Promise<{ build: string; kinds: Kind<object>[] }> {
  if (/\.m?ts$/.test(path)) await import('tsx' as string);
  // Only the debugger lists the modules that were loaded.
  const files = new Set<string>();
  const session = new Session();
  session.connect();
  session.on(
    'Debugger.scriptParsed',
    ({ params: { url } }) => url.startsWith('file:') && !url.includes('/node_modules/') && files.add(url),
  );
  session.post('Debugger.enable');
  const exported = await import(pathToFileURL(path).href).finally(() => session.disconnect());

  const kinds = [...new Set(Object.values(exported).flat())].filter((value) => value instanceof Kind);
  if (kinds.length === 0) throw new Error(`${path} exports no Kind, or its package.json lacks "type": "module"`);
  const hash = createHash('sha256');
  for (const url of [...files].sort()) hash.update(readFileSync(new URL(url)));
  return { build: hash.digest('hex').slice(0, 12), kinds };
}
