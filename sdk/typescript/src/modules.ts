// Which files an app's code comes from, other than packages.
import { createHash } from 'node:crypto';
import { readFileSync, realpathSync, statSync } from 'node:fs';
import { Session } from 'node:inspector';
import { createRequire, Module } from 'node:module';
import { dirname, isAbsolute, relative, resolve } from 'node:path';
import { fileURLToPath } from 'node:url';

/** Node lists such an import nowhere. */
const jsonWithQuery = /(?:from|import)[\s(]*['"`](\.\.?\/[^'"`?#\n]+\.json)[?#]/g;

/** A script may give any name, so there may be no such file. */
function contentOf(file: string): Buffer | undefined {
  try {
    return statSync(file).isFile() ? readFileSync(file) : undefined;
  } catch {
    return undefined;
  }
}

export class Modules {
  readonly #folder: string;
  readonly #own: string;
  /** The host has been told of these, by the build or as late. */
  readonly #told = new Set<string>();
  readonly #loaded = new Set<string>();
  /** Where a `require` looked. A file or link that a release puts there would change what it finds. */
  readonly #sought = new Set<string>();

  constructor(app: string) {
    const real = realpathSync(app);
    this.#folder = dirname(real);
    // An app may itself be installed as a package.
    this.#own = /^.*\/node_modules\/(@[^/]+\/)?[^/]+\//.exec(real)?.[0] ?? '/';
  }

  /** Runs the app's import, and gives a hash of the files that it has loaded. */
  async build(importing: () => Promise<unknown>): Promise<string> {
    this.#watchRequire();
    const session = this.#watchScripts();
    await importing().finally(() => session.disconnect());
    this.#noteCache();
    for (const file of this.#loaded)
      for (const [, id = ''] of String(contentOf(file)).matchAll(jsonWithQuery)) this.#note(resolve(dirname(file), id));
    const hash = createHash('sha256');
    for (const file of [...this.#loaded].sort()) {
      hash.update(contentOf(file) ?? '');
      this.#told.add(file);
    }
    this.#loaded.clear();
    this.#sought.clear();
    return hash.digest('hex').slice(0, 12);
  }

  /** What `require` has added since, and the host has not been told: each file's hash, by its path from the app's folder. */
  late(): Record<string, string> | undefined {
    if (this.#loaded.size + this.#sought.size === 0) return undefined;
    this.#watchScripts().disconnect(); // Those modules may have imported others.
    this.#noteCache();
    const files = [...this.#loaded, ...this.#sought].map((file) => {
      this.#told.add(file);
      const content = contentOf(file);
      return [relative(this.#folder, file), content ? createHash('sha256').update(content).digest('hex').slice(0, 16) : ''];
    });
    this.#loaded.clear();
    this.#sought.clear();
    return Object.fromEntries(files);
  }

  #note(file: string, among = this.#loaded): void {
    if (file.startsWith(this.#own) && !file.includes('/node_modules/', this.#own.length - 1) && !this.#told.has(file)) among.add(file);
  }

  /** Only the debugger lists the scripts that were loaded. It begins with the earlier ones. */
  #watchScripts(): Session {
    const session = new Session();
    session.connect();
    session.on('Debugger.scriptParsed', ({ params }) => {
      // A comment in a script can change its url.
      for (const name of [params.url, (params as { embedderName?: string }).embedderName ?? ''])
        this.#note(name.startsWith('file:///') ? pathOf(name) : name);
    });
    session.post('Debugger.enable');
    return session;
  }

  /** JSON and addons are no scripts. Node keeps them here, whether they were imported or required. */
  #noteCache(): void {
    for (const file of Object.keys(createRequire(import.meta.url).cache)) this.#note(file);
  }

  /** A handler is synchronous, so it has no other way to load a module. */
  #watchRequire(): void {
    const [modules, original, seen] = [this, Module.prototype.require, new Set<string>()];
    Module.prototype.require = function (this: Module, id: string) {
      const from = this?.filename;
      if (from && typeof id === 'string' && !seen.has(`${from}\0${id}`)) {
        seen.add(`${from}\0${id}`);
        modules.#noteRequire(from, id);
      }
      return original.call(this, id);
    };
  }

  #noteRequire(from: string, id: string): void {
    if (id.startsWith('.') || isAbsolute(id)) {
      for (const file of ['', '.js', '.json'].map((ending) => resolve(dirname(from), id) + ending)) {
        this.#note(file, this.#sought);
        if (contentOf(file)) break;
      }
    }
    try {
      this.#note(createRequire(from).resolve(id));
    } catch {
      // The app's own call fails too.
    }
  }
}

function pathOf(url: string): string {
  try {
    return fileURLToPath(url);
  } catch {
    return '';
  }
}
