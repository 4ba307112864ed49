package session

// Prefetcher is a Shell or a Machine that can be told which sessions it will soon be handed datagrams for.
// It then begins to bring their state into the processor's cache, which changes nothing but speed.
type Prefetcher interface {
	Prefetch(ids []ID)
}
