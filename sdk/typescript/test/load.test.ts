import assert from 'node:assert/strict';
import { execFileSync } from 'node:child_process';
import { mkdirSync, mkdtempSync, rmSync, writeFileSync } from 'node:fs';
import { tmpdir } from 'node:os';
import { join } from 'node:path';
import { test } from 'node:test';

// The compiled SDK runs without tsx, which would make a script of JSON.
const compiled = (file: string) => JSON.stringify(new URL(`../dist/${file}`, import.meta.url));

for (const [way, line] of Object.entries({
  imports: `import './tariff.json' with { type: 'json' };`,
  requires: `(await import('node:module')).createRequire(import.meta.url)('./tariff.json');`,
  'requires late': `import { createRequire } from 'node:module'; export const late = () => createRequire(import.meta.url)('./tariff.json');`,
})) {
  test(`a build covers the JSON that its app ${way}`, { todo: way === 'requires late' }, (t) => {
    const build = (tariff: string, under = '') => {
      const root = mkdtempSync(join(tmpdir(), 'app'));
      t.after(() => rmSync(root, { recursive: true }));
      const folder = join(root, under);
      mkdirSync(folder, { recursive: true });
      writeFileSync(join(folder, 'tariff.json'), tariff);
      writeFileSync(
        join(folder, 'app.mjs'),
        `import { Kind } from ${compiled('kind.js')}; ${line} export const box = new Kind('box', {});`,
      );
      const print = `import { load } from ${compiled('load.js')}; console.log((await load('app.mjs')).build);`;
      writeFileSync(join(folder, 'print.mjs'), print);
      return execFileSync(process.execPath, ['--no-warnings', 'print.mjs'], { cwd: folder, encoding: 'utf8' });
    };
    assert.equal(build('1'), build('1'));
    assert.notEqual(build('1'), build('10'));
    assert.notEqual(build('1', 'node_modules/@port/yard'), build('10', 'node_modules/@port/yard'));
  });
}
