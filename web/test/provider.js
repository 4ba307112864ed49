// A real OpenID Connect provider for the browser tests: npm's oidc-provider, with its own pages for signing in.
// Its arguments are the life of an ID token in seconds, and the addresses of our pages. It prints its own.
// Any name with any password signs in. The name's part after a + is its group, and PUT /closed/NAME closes an account.

import { generateKeyPairSync } from 'node:crypto';
import { once } from 'node:events';
import { createServer } from 'node:http';

import Provider from 'oidc-provider';

const [life, ...origins] = process.argv.slice(2);
const server = createServer().listen(0, '127.0.0.1');
await once(server, 'listening');
const issuer = `http://127.0.0.1:${server.address().port}`;
const closed = new Set();

const provider = new Provider(issuer, {
  clients: [{
    client_id: 'pages', token_endpoint_auth_method: 'none', grant_types: ['authorization_code', 'refresh_token'],
    redirect_uris: origins.map((origin) => `${origin}/signin`),
  }],
  clientBasedCORS: (_, origin) => origins.includes(origin),
  claims: { email: ['email', 'email_verified'], groups: ['groups'] },
  conformIdTokenClaims: false, // which puts those in the ID token
  features: { revocation: { enabled: true } },
  rotateRefreshToken: true,
  ttl: { IdToken: Number(life), AccessToken: 60, RefreshToken: 3600, Grant: 3600, Session: 3600, Interaction: 600 },
  jwks: { keys: [generateKeyPairSync('rsa', { modulusLength: 2048 }).privateKey.export({ format: 'jwk' })] },
  findAccount: (_, sub) => (closed.has(sub) ? undefined : {
    accountId: sub,
    claims: () => ({ sub, email: `${sub.split('+')[0]}@example.com`, email_verified: true, groups: sub.split('+').slice(1) }),
  }),
});

const serve = provider.callback();
server.on('request', (request, response) => {
  response.setHeader('Content-Security-Policy', "style-src 'unsafe-inline'"); // its pages would fetch a font from elsewhere
  if (request.method !== 'PUT') return serve(request, response);
  closed.add(request.url.replace('/closed/', ''));
  return response.end();
});
console.log(`issuer ${issuer}`);
