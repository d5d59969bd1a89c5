import { createHash } from 'node:crypto';
import { readFileSync, realpathSync } from 'node:fs';
import { Session } from 'node:inspector';
import { createRequire } from 'node:module';
import { fileURLToPath, pathToFileURL } from 'node:url';
import { Kind } from './kind.js';

/** Imports an app. Its build is a hash of the modules that this loads, other than packages. The host hashes its whole folder besides. */
export async function load(path: string): Promise<{ build: string; kinds: Kind<object>[] }> {
  if (/\.m?ts$/.test(path)) await import('tsx' as string);
  const [session, files] = watchScripts();
  const exported = await import(pathToFileURL(path).href).finally(() => session.disconnect());
  // JSON and addons are no scripts. Node keeps them here, whether they were imported or required.
  for (const file of Object.keys(createRequire(import.meta.url).cache)) files.add(file);
  const kinds = [...new Set(Object.values(exported).flat())].filter((value) => value instanceof Kind);
  if (kinds.length === 0) throw new Error(`${path} exports no Kind, or its package.json lacks "type": "module"`);
  // An app may itself be installed as a package.
  const own = /^.*\/node_modules\/(@[^/]+\/)?[^/]+\//.exec(realpathSync(path))?.[0] ?? '/';
  const hash = createHash('sha256');
  for (const file of [...files].sort())
    if (file.startsWith(own) && !file.includes('/node_modules/', own.length - 1)) hash.update(attempt(() => readFileSync(file)) ?? '');
  return { build: hash.digest('hex').slice(0, 12), kinds };
}

/** Only the debugger lists the scripts that are loaded. */
function watchScripts(): [Session, Set<string>] {
  const [session, files] = [new Session(), new Set<string>()];
  session.connect();
  session.on('Debugger.scriptParsed', ({ params }) => {
    // A comment in a script can change its url.
    for (const name of [params.url, (params as { embedderName?: string }).embedderName ?? ''])
      files.add(attempt(() => fileURLToPath(name)) ?? name);
  });
  session.post('Debugger.enable');
  return [session, files];
}

/** A script may give itself any name. */
function attempt<T>(work: () => T): T | undefined {
  try {
    return work();
  } catch {
    return undefined;
  }
}
