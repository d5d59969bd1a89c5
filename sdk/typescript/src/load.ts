import { pathToFileURL } from 'node:url';
import { Kind } from './kind.js';
import { Modules } from './modules.js';

/** Imports an app. Its build is a hash of the files that it loads, other than packages. */
export async function load(path: string): Promise<{ build: string; kinds: Kind<object>[]; modules: Modules }> {
  if (/\.m?ts$/.test(path)) await import('tsx' as string);
  const modules = new Modules(path);
  let exported = {};
  const build = await modules.build(async () => {
    exported = await import(pathToFileURL(path).href);
  });
  const kinds = [...new Set(Object.values(exported).flat())].filter((value) => value instanceof Kind);
  if (kinds.length === 0) throw new Error(`${path} exports no Kind, or its package.json lacks "type": "module"`);
  return { build, kinds, modules };
}
