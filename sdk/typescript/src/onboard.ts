// What a tractor's API asks of a caller: its token, and TLS beyond loopback.
import type http from 'node:http';
import https from 'node:https';

/** Every tractor's certificate has this name, whatever its address. */
const servername = 'tractor.tessel.internal';
/** As a URL spells them. */
const loopback = /^(localhost|127\.\d+\.\d+\.\d+|\[::1?\]|0\.0\.0\.0)$/;

/** Makes TLS connections to the one tractor that has a certificate's key. */
export const tractorAgent = (certificate: string): https.Agent => new https.Agent({ ca: certificate, servername, keepAlive: true });

/** Gives the headers for an address. The token is never sent where others could read it. */
export function bearer(text: string | undefined, knowsTractor: boolean): (url: URL) => http.OutgoingHttpHeaders {
  const token = text?.trim();
  if (token !== undefined && !/^[\w.~+/-]{20,256}=*$/.test(token))
    throw new TypeError("apiToken is not the text of a tractor's file api-token");
  return (url) => (token && (knowsTractor || loopback.test(url.hostname)) ? { authorization: `Bearer ${token}` } : {});
}
