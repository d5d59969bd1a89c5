import { createHash } from 'node:crypto';
import { readFileSync, realpathSync } from 'node:fs';
import { Session } from 'node:inspector';
import { createRequire } from 'node:module';
import { pathToFileURL } from 'node:url';
import { Kind } from './kind.js';

/** Imports an app. Its build is a hash of the files that it loads, other than packages. */
export async function load(path: string): Promise<{ build: string; kinds: Kind<object>[] }> {
  if (/\.m?ts$/.test(path)) await import('tsx' as string);
  // Only the debugger lists the modules that were loaded.
  const files = new Set<string>();
  const session = new Session();
  session.connect();
  // An app may itself be installed as a package.
  const own = /^.*\/node_modules\/(@[^/]+\/)?[^/]+\//.exec(pathToFileURL(realpathSync(path)).href)?.[0] ?? 'file:';
  const note = (url: string) => url.startsWith(own) && !url.includes('/node_modules/', own.length - 1) && files.add(url);
  session.on('Debugger.scriptParsed', ({ params: { url } }) => note(url));
  session.post('Debugger.enable');
  const exported = await import(pathToFileURL(path).href).finally(() => session.disconnect());
  // JSON and addons are no scripts. Node keeps them here, whether they were imported or required.
  for (const file of Object.keys(createRequire(import.meta.url).cache)) note(pathToFileURL(file).href);

  const kinds = [...new Set(Object.values(exported).flat())].filter((value) => value instanceof Kind);
  if (kinds.length === 0) throw new Error(`${path} exports no Kind, or its package.json lacks "type": "module"`);
  const hash = createHash('sha256');
  for (const url of [...files].sort()) hash.update(readFileSync(new URL(url)));
  return { build: hash.digest('hex').slice(0, 12), kinds };
}
