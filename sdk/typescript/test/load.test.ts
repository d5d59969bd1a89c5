import assert from 'node:assert/strict';
import { execFileSync } from 'node:child_process';
import { mkdirSync, mkdtempSync, rmSync, symlinkSync, writeFileSync } from 'node:fs';
import { tmpdir } from 'node:os';
import { join } from 'node:path';
import { type TestContext, test } from 'node:test';

// The compiled SDK runs without tsx, which would make a script of JSON.
const compiled = (file: string) => JSON.stringify(new URL(`../dist/${file}`, import.meta.url));

/** Loads an app that has a line, and calls its `late`. A file whose text starts with an arrow is a link. */
function release(t: TestContext, line: string, files: Record<string, string>, under = '') {
  const root = mkdtempSync(join(tmpdir(), 'app'));
  t.after(() => rmSync(root, { recursive: true }));
  const folder = join(root, under);
  mkdirSync(folder, { recursive: true });
  const app = `import { Kind } from ${compiled('kind.js')}; import { createRequire } from 'node:module';
    const require = createRequire(import.meta.url); ${line} export const box = new Kind('box', {});`;
  for (const [name, text] of Object.entries({ ...files, 'app.mjs': app })) {
    if (text.startsWith('->')) symlinkSync(text.slice(2), join(folder, name));
    else writeFileSync(join(folder, name), text);
  }
  const print = `import { load } from ${compiled('load.js')}; const { build, modules } = await load('app.mjs');
    const { late } = await import('./app.mjs'); const told = [1, 2].map(() => (late?.(), modules?.late()));
    console.log(JSON.stringify({ build, late: told[0], again: told[1] }));`;
  writeFileSync(join(folder, 'print.mjs'), print);
  const { again, ...told } = JSON.parse(execFileSync(process.execPath, ['--no-warnings', 'print.mjs'], { cwd: folder, encoding: 'utf8' }));
  assert.equal(again, undefined);
  return told;
}

for (const [way, line] of Object.entries({
  imports: `import './tariff.json' with { type: 'json' };`,
  'imports with a query': `import './tariff.json?v=1' with { type: 'json' };`,
  requires: `require('./tariff.json');`,
  'requires and forgets': `require('./tariff.json'); delete require.cache[require.resolve('./tariff.json')];`,
  'requires late': `export const late = () => require('./tariff.json');`,
})) {
  test(`a build covers the JSON that its app ${way}`, (t) => {
    const part = way.includes('late') ? 'late' : 'build';
    const build = (tariff: string, under = '') => release(t, line, { 'tariff.json': tariff }, under)[part];
    assert.deepEqual(build('1'), build('1'));
    assert.notDeepEqual(build('1'), build('10'));
    assert.notDeepEqual(build('1', 'node_modules/@port/yard'), build('10', 'node_modules/@port/yard'));
  });
}

test('a build covers a module that gives itself another name', (t) => {
  const build = (n: number) => release(t, `import './rule.mjs';`, { 'rule.mjs': `export default ${n};\n//# sourceURL=other.js` }).build;
  assert.notDeepEqual(build(1), build(10));
});

test('an app may run a script that has no file', (t) => {
  for (const filename of ['/virtual/rule.js', '/', 'file://elsewhere/rule.js'])
    assert.equal(release(t, `require('node:vm').runInThisContext('1', { filename: '${filename}' });`, {}).late, undefined);
});

test('the host is told of each file that decides what a late require gives', (t) => {
  const late = (id: string, files: Record<string, string>) =>
    release(t, `export const late = () => { try { require('${id}'); } catch {} };`, files).late;
  const one = '6b86b273ff34fce1';
  assert.equal(late('node:os', {}), undefined);
  assert.deepEqual(late('./tariff', { 'tariff.json': '1' }), { tariff: '', 'tariff.js': '', 'tariff.json': one });
  assert.equal(late('./optional.json', {})['optional.json'], '');
  assert.deepEqual(late('./now.json', { 'now.json': '->may.json', 'may.json': '1' }), { 'now.json': one, 'may.json': one });
  assert.equal(late('./a.cjs', { 'a.cjs': `require('./b.cjs');`, 'b.cjs': '1' })['b.cjs'], one);
  if (process.features.require_module) assert.equal(late('./a.mjs', { 'a.mjs': `import './b.mjs';`, 'b.mjs': '1' })['b.mjs'], one);
});
