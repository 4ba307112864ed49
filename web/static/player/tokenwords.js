// @ts-check
// What an inspector is told of a token. A relay's own words are for whoever makes tokens, and name flags and claims.

const JARGON = /\bJWT\b|\bBearer\b|\bsigned by\b|(^|\s)--\w|"\w{3}"/;
const ASK = 'Ask whoever sent you the link for another.';

/** The page sets this. A person who has signed in knows of no token, and was sent no link. */
export const holder = { signedIn: false };

/**
 * Returns a relay's refusal in an inspector's words. Any that is plain already, or is not about a token, stays as it is.
 * @param {string} refusal
 */
export function plainly(refusal) {
  if (!/\btoken\b/.test(refusal) || !JARGON.test(refusal)) return refusal;
  if (/\bno token;/i.test(refusal)) return 'You are not signed in. Open the link that you were sent.';
  if (refusal.includes('JWT')) return 'The link or token is not whole. Copy all of it again, as it was sent.';
  const [fact] = refusal.split(';');
  if (holder.signedIn && !JARGON.test(fact)) return `${fact.replace(/\b(this|the) token\b/i, 'your sign-in').replace(/^./, (first) => first.toUpperCase())}.`;
  if (holder.signedIn) return 'Your sign-in is not valid here. Ask whoever runs this site.';
  return `${JARGON.test(fact) ? 'This token is not valid here' : fact.replace(/^./, (first) => first.toUpperCase())}. ${ASK}`;
}
