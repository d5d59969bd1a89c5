// An app that writes wherever its caller says, and has a part for when it is the main program.
import { realpathSync } from 'node:fs';
import { fileURLToPath } from 'node:url';
import { Kind } from '@tessel-freight/sdk';
import { z } from 'zod';

type Tree = { [key: string]: Tree };
const at = (tree: Tree, path: string[]) => path.reduce((part, key) => part?.[key] as Tree, tree);

export const tree = new Kind<Tree>('tree', JSON.parse('{"list":[],"text":""}'));
const grown = tree.event('grown', (state, path: string[]) => {
  for (const [i, key] of path.entries()) at(state, path.slice(0, i))[key] ??= {};
  at(state, path.slice(0, -1))[path.at(-1) ?? ''] = {};
});
tree.command('write', z.string().array(), (d, _, path) => grown.record(d, path));
tree.command('read', z.string().array(), (_, state, path) => typeof at(state, path));

const isMain = realpathSync(process.argv[1] ?? '') === fileURLToPath(import.meta.url);
tree.command('isMain', z.unknown(), () => isMain);
