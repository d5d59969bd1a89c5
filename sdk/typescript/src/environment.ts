/** Says once, for each variable that the host has withheld, that the app has looked for it. A default may be in use by mistake. */
export function explainWithheldVariables(): void {
  const withheld = new Set<string | symbol>(process.env.TESSEL_WITHHELD?.split(','));
  // Only a name that the environment lacks gets as far as its prototype.
  const explaining = new Proxy(Object.getPrototypeOf(process.env), {
    get(inherited, name) {
      if (withheld.delete(name)) console.error(`${String(name)} is withheld from the app; if it is needed, add it to the host's app_env`);
      return inherited[name];
    },
  });
  Object.setPrototypeOf(process.env, explaining);
}
