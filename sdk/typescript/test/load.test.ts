import assert from 'node:assert/strict';
import { execFileSync } from 'node:child_process';
import { mkdirSync, mkdtempSync, rmSync, writeFileSync } from 'node:fs';
import { tmpdir } from 'node:os';
import { join } from 'node:path';
import { type TestContext, test } from 'node:test';

// The compiled SDK runs without tsx, which would make a script of JSON.
const compiled = (file: string) => JSON.stringify(new URL(`../dist/${file}`, import.meta.url));

/** Gives the build of an app that has a line. */
function release(t: TestContext, line: string, files: Record<string, string>, under = '') {
  const root = mkdtempSync(join(tmpdir(), 'app'));
  t.after(() => rmSync(root, { recursive: true }));
  const folder = join(root, under);
  mkdirSync(folder, { recursive: true });
  const app = `import { Kind } from ${compiled('kind.js')}; import { createRequire } from 'node:module';
    const require = createRequire(import.meta.url); ${line} export const box = new Kind('box', {});`;
  for (const [name, text] of Object.entries({ ...files, 'app.mjs': app })) writeFileSync(join(folder, name), text);
  const print = `import { load } from ${compiled('load.js')}; console.log((await load('app.mjs')).build);`;
  writeFileSync(join(folder, 'print.mjs'), print);
  return execFileSync(process.execPath, ['--no-warnings', 'print.mjs'], { cwd: folder, encoding: 'utf8' });
}

for (const [way, line] of Object.entries({
  imports: `import './tariff.json' with { type: 'json' };`,
  requires: `require('./tariff.json');`,
})) {
  test(`a build covers the JSON that its app ${way}`, (t) => {
    const build = (tariff: string, under = '') => release(t, line, { 'tariff.json': tariff }, under);
    assert.deepEqual(build('1'), build('1'));
    assert.notDeepEqual(build('1'), build('10'));
    assert.notDeepEqual(build('1', 'node_modules/@port/yard'), build('10', 'node_modules/@port/yard'));
  });
}

test('a build covers a module that gives itself another name', (t) => {
  const build = (n: number) => release(t, `import './rule.mjs';`, { 'rule.mjs': `export default ${n};\n//# sourceURL=other.js` });
  assert.notDeepEqual(build(1), build(10));
});

test('an app may run a script that has no file', (t) => {
  for (const filename of ['/virtual/rule.js', '/', 'file://elsewhere/rule.js'])
    assert.ok(release(t, `require('node:vm').runInThisContext('1', { filename: '${filename}' });`, {}));
});
