// Relays name each other inside their encrypted sessions, where no proxy can
// rewrite the names. A proxy that gives them other addresses serves its own
// copy of this file, with pairs of a relay's own address and the one to use.
export default [];
